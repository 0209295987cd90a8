# A kill is a power loss

## The problem
`twinsite lab power-loss` must really drop unsynced data, without root. SIGKILL alone does not:
whatever the process gave to the kernel survives it, so a missing sync would pass every test.

## Options
The first two were only reasoned about.

- **A device or file system that drops writes** (dm-flakey, FUSE). It needs root or a mount.
- **A test mode that buffers writes.** The tests would then not run the code that ships.
- **Never leave unsynced data with the kernel (chosen).** The journal is written with
  `O_DIRECT | O_DSYNC`. The store's writes gather in the process, and a flusher writes them sorted
  and joined, in short batches, each followed at once by `fdatasync`. A kill in the middle of a
  batch leaves it written, which a power loss may do too.

A kill does not tear a sector from its neighbours, reorder a batch or undo a rename. `SimDisk`
does, under the same journal, store and recovery.

The cache was wanted anyway: it decides when the store's writes compete with the journal's.

## Numbers
Open-loop 4 KiB random writes into the engine, from submission to `Synced`, 5 s each. Other work
shared the disk, and at times made the same run a hundred times slower, so these are from its
quieter moments and rank nothing finely.

| Load | Flush batch | p50 | p99 |
|---|---|---|---|
| 1,000/s | 64 pages and up | 0.28 ms | 0.83 ms |
| 20,000/s, written blocks | about 256 pages | 0.28 ms | 3.5 ms |
| 20,000/s, holes | about 256 pages | 0.50 ms | 14 ms |

The p99 is about what one flush batch takes, so batches now start at 32 pages and grow only when
the backlog passes 48 MiB. The 32 is reasoned: the comparison of 16 with 64 drowned in noise.

## What failed
The journal holds back while the backlog is over 192 MiB, and at first the backlog fell by bytes
written. A checksum patch is 32 bytes but dirties a page, so while a checkpoint flushed them the
backlog hardly moved, and under overload the journal stood still: a p99 of **7.8 s**. The checkpoint
also waited for one whole generation per file. Now a generation's weight is paid off evenly over its
pages and one generation serves all files. The same overload gave 0.5 to 0.7 s.

## Since then
The cache and its flusher have gone with [the store that they served](store-layout.md). Changes now stay in the
process until a checkpoint, so a kill still drops all that the journal lacks. A checkpoint's blocks may outlive a
kill unsynced, but nothing refers to them until it has synced them. That it does is tested on `SimDisk`, and by
real losses of power on [separate machines](separate-machines.md).
