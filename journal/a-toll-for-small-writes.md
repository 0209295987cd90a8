# A toll for small writes

## The problem
A restart saves all that it replays, and that work goes by blocks: a page of the index for each write, and a read and a
rewrite for each block that is only partly written. The journal was limited in bytes. Full of 512-byte writes it held
932,067, and [took 67 s](checkpoints-at-scale.md) to recover. The target is 5.

## Options
The first two were only reasoned about.
- **Serve first, and save afterwards.** Recovery ends with the checkpoint that opens a new run of the journal. Without
  it, replay would have to cross runs, and tell damage from a torn tail in each.
- **Carry the replayed generation over in a file.** It is quick to write, but needs two copies and a bound of its own.
- **Count a write by its work (chosen).** A partly written block takes 12 KiB more of the journal's room, and a write of
  zeros 4 KiB. Nothing is written there, so the format is the same. Whole blocks pay nothing.

The `restart` example, over old blocks with a cold cache, three runs on a busy machine:

| Writes | A full journal holds | Before | Now |
|---|---|---|---|
| 4 KiB | 130,786 | 4.7 s | 3.0, 4.5, 4.7 s |
| 2 KiB | 37,428 | 10.6 s | 1.9, 2.9, 2.3 s |
| 512 bytes | 41,918 | 66.9 s | 1.9, 2.6, 2.4 s |

It also bounds what a generation of small writes takes on disk, which could be more than the reserve.

The price is a checkpoint for every 21,000 writes of 512 bytes, even if they all hit the same few blocks. What that does
to their latency was not measured. The time grows with `journal_bytes`, and loading the map adds 0.5 s for each TB.

## Memory in a checkpoint
A whole map was encoded in memory before it was written. It now goes out 4 MiB at a time. The peak in `store/scale.rs`
fell from 235 to 178 MiB for 1 TB, and from 1,798 to 1,402 MiB for 8 TB. What is left is the old map beside the new.
