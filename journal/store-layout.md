# The store's layout: in place, in slots, with a mask

## The problem
Behind the journal something must hold 12,000 thin volumes of up to 1 PiB, with a checksum on
every sector, a staged layer that is admitted at once, and no index entry per block in memory. It
is synced only for a checkpoint, so replay must repair whatever a crash leaves.

## Options
The first two were only reasoned about, not built.

- **A file per volume.** ext4 stops at 16 TiB a file, a checkpoint would sync thousands of files,
  and admitting staged data would need a copy or reflinks.
- **Log-structured.** Sequential writes: this disk took 1.3 GB/s that way. But it needs an entry
  per 4 KiB, 2 GiB per TB at 8 bytes each, or an index on disk, and a cleaner.
- **In place, in slots (chosen).** Each 1 MiB span that holds data has a slot in a few sparse files,
  and a 256-bit mask of its blocks. That is 48 bytes a span, about 50 MiB per TB of dense data.

The price is random I/O. fio, 4 KiB random writes a second, ext4 on a virtual disk that other work
was using too, 2 s each:

| Target | Sync every 64 | Sync every 2,048 | Direct, 64 deep |
|---|---|---|---|
| A written file | 49,400 | 61,300 | 89,000 |
| Holes of a sparse file | 19,000 | 28,400 | 40,400 |
| A file after `fallocate` | | 55,600 | |

The engine, journal included, sustained 42,000 to 55,000 a second over 0.5 to 1 GiB, and 19,000 to
29,000 into a fresh 64 GiB. **The aim was 100,000, and on this disk it is missed**, as it would be
by anything that writes in place. Not yet tried: direct asynchronous flushing, and `fallocate` of a
slot once it is partly full.

## What the mask bought
The first plan kept no mask for the image, wiped slots before reuse, and let a zero checksum mean
a hole. With the mask, the file's contents outside it do not matter. Nothing must be wiped for
correctness, a zero checksum can simply mean "lost", so a wiped or missing file never reads as
zeros, and block status is exact to 4 KiB without touching the disk. Image and staged layer became
one structure, and folding a span is a change of masks.

## Wrong guesses
- **Staging in place.** A block staged before a checkpoint and again after it, by a record that
  the crash then loses, would be torn and still count as staged. So staging writes only to slots
  that no checkpoint mentions.
- **"Ask for a checkpoint early enough and the ring never deadlocks."** That holds only while the
  queue is smaller than half the ring, which nothing guarantees and a small ring breaks at once.
  A spill file takes the batches that a full ring cannot, until the checkpoint has begun.
- **Resuming the journal after recovery.** Sectors of a torn batch could be completed by the next
  run's, and `Damaged` would have to be written over the evidence for it. Recovery instead ends
  with a checkpoint that opens a new run under a new salt.

## Known costs
- Each checkpoint writes the whole map twice. By the encoding, that is about 8 MB per dense TB.
- A lone 4 KiB block costs a whole map entry, and a page of checksums on disk.
- Every start reads the whole ring, to tell damage from a torn tail.
- Rot in the last batch looks like a torn write until the journal is sealed, after 100 ms of quiet.
- Reads that miss the page cache are served one at a time.
