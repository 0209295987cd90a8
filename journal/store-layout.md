# The store: copied on write, not written in place

## The problem
Behind the journal something must hold 12,000 thin volumes, with a checksum on every block, a staged
layer that is admitted at once, and no index entry per block in memory.

The first store wrote in place, and it was the first wall. The floor took 150,000 writes a second and the
mirror 35,000 to 50,000, with the disk busy throughout. fio showed why. This disk serves one request at a
time, at about 12 µs each plus 0.6 µs a KiB, and a journal write waits behind whatever it has been given:

| Beside a journal that syncs 16 KiB 3,000 times a second | Rate | Journal's p50 |
|---|---|---|
| Random 4 KiB into a written file, 4 deep | 30,000/s | 0.26 ms |
| The same, 64 deep | 75,000/s | 1.63 ms |
| Random 4 KiB into holes, 4 deep | 13,000/s | 0.28 ms |
| Sequential 128 KiB | 123,000 blocks/s | 0.28 ms |

## Options
- **In place** (`8207f56`, "Begin flushing long before a checkpoint is due", is its best form). Each 1 MiB span
  had a slot in a sparse file, with checksums in a second file. A cache absorbed rewrites and was flushed in a
  trickle. A block cost a random write, often another for its checksums, and when new an extent in ext4.
- **The journal as the store**, writing data once. Reasoned only. Under skew two blocks in three die young, and
  a cleaner would have to read the log back to do what a cache does for nothing. A growing log also syncs
  slower than a ring that was written in advance: 0.27 ms against 0.18.
- **Log-structured behind the ring (chosen)** (`1389611`). A generation of changes gathers in memory, and each
  checkpoint writes it out sorted, with index pages that hold the blocks' addresses and checksums. There is no
  cleaner. New blocks fill the gaps of the emptiest segments, so the worst case is one random write into a
  written file, which was the best case before.

Both were run in turn, three times, on an idle 32-core machine whose one disk both sites share. 4 KiB writes,
16 volumes, TLS, 8 s each (`scripts/bench-cases`):

| | In place | Copied on write |
|---|---|---|
| Saturation, skewed, writes/s | 52,800, 46,900, 48,900 | **107,500, 95,100, 102,700** |
| Saturation, uniform over 2 GiB that is full | 38,000, 36,600, 32,500 | **65,500, 83,300, 87,400** |
| Saturation, skewed over 1 TiB that is empty | 16,900, 10,800, 16,100 | **97,900, 83,800, 90,300** |
| CPU a write at the first of those, µs | 58, 62, 62 | **39, 43, 41** |
| p99 at 30,000/s, ms (the floor's was 2.9 to 3.4) | 12.3, 8.9, 7.4 | **4.4, 4.9, 4.7** |

It is also simpler. Nothing that a checkpoint refers to is overwritten, so the argument for why replay repairs a
torn store is gone, and reads need no thread that owns the store.

## What it costs
- **Space.** Rewritten blocks stay allocated, up to an eighth of the data, or for a small store as much again
  but at most 2 GiB. The runs above had that much to spare. A store of terabytes has only the eighth, so its
  gaps are short and it will write nearly at random. That has not been measured.
- **Memory.** Up to a ring's worth of data, 512 MiB by default, where the cache held 192.
- **Rot takes more with it:** a block instead of a sector, and with an index page up to 256 blocks and the holes
  between them, within 1 GiB. Another copy repairs either.
- **Locality.** A volume that was written at random is read at random. It is meant for flash.
- Part of a block costs a read of the rest at the next checkpoint. See [checkpoints-at-scale.md](checkpoints-at-scale.md).

## Wrong guesses
- **"Log-structured needs an entry per block in memory, and a cleaner."** That ruled it out at first. Memory
  holds 32 bytes per page of 256 entries, and gaps can be filled where they are.
- **"The flusher only needs better pacing."** Four commits of it brought 30,000 writes a second within reach and
  left the sparse case as it was.
- **Staging in place**, in the first store: a block staged before a checkpoint and again after it, by a record
  that the crash then lost, would be torn and still count as staged.
- **"Ask for a checkpoint early enough and the ring never deadlocks."** That holds only while the queue is smaller
  than half the ring. A spill file takes the batches that a full ring cannot, until the checkpoint has begun.
- **Resuming the journal after recovery.** Sectors of a torn batch could be completed by the next run's.
  Recovery instead ends with a checkpoint that opens a new run under a new salt.

Two costs of the journal remain. Every start reads the whole ring, to tell damage from a torn tail. And rot in
the last batch looks like a torn write until the journal is sealed, after 100 ms of quiet.
