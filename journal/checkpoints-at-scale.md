# Checkpoints of a large store

## The problem
The store had been measured with a few GiB, whose index is always in the page cache and whose map
is tiny. A node at Halden holds terabytes. All figures are from one busy machine and its virtual disk.

## The map: append what has changed
Each checkpoint wrote the whole map twice: the leaves and the free blocks. `store/scale.rs` makes up
a store that has long been written at random, and changes it as 60,000 writes do.

| Stored | Whole map, each copy | Time for both | Changes, each copy | Time for both | Making the next map | Loading |
|---|---|---|---|---|---|---|
| 1 TB | 72 MB | 0.9 to 1.0 s | 1.8 MB | 0.05 s | 0.15 s | 0.4 s; 1.0 s at its longest |
| 8 TB | 576 MB | 6.3 to 9.8 s | 2.2 MB | 0.3 s | 0.8 to 1.1 s | 2.7 to 3.2 s |

Memory is 81 and 622 MiB at rest, and 235 and 1,798 MiB at the peak, with two maps and one being
encoded. A run of twenty changes peaked at 266 MiB for 1 TB. Generations come on top of that.

The first two options were only reasoned about.
- **The map in pages, copied on write.** Random writes touch most of those pages every time.
- **Appending to the checkpoint's own files.** Rot in the last append would look like a crash, and
  recovery would go back to a checkpoint whose blocks have been reused.
- **A chain in files of its own (chosen).** The checkpoint is still replaced atomically, and holds
  the chain's length and checksum. A small map stays inside the checkpoint.

## Reads: side by side
A checkpoint read its index pages one at a time. The `restart` example recovers from a full journal
with a cold cache, where each write has a page to itself. One run each:

| Writes | To new blocks, before and after | Over old ones, one at a time | 32 at a time |
|---|---|---|---|
| 129,055 of 4 KiB | 2.7 s, 3.2 s | 17.6 s | 4.7 s |
| 254,200 of 2 KiB | 3.8 s, 4.1 s | 61.3 s | 10.6 s |
| 932,067 of 512 bytes, beside other disk work | after: 16.4 s | not run | 66.9 s |

## Space: refuse writes while there is some
Copying on write needs space in order to free any. With both nodes on 3 GiB of ext4, one volume
filled them together. Every group became unavailable, deleting the volume was refused, and freeing
100 MB did not help. A node now keeps a reserve. In the same run writes got `ENOSPC` with 549 MB
left, both sites went on serving, and the deletion gave 1.7 GB back. The price is that a node which
is nearly full by itself refuses its own site's writes, where it used to drop out.

## Known costs
- Making the next map still copies it, so a checkpoint's CPU time grows with the store.
- When a chain has grown by half, one checkpoint writes the whole map, and a busy journal fills meanwhile.
- The ledger, with its dirty maps, is still written whole.
- A generation of 512-byte writes to different blocks takes eight times its size on disk. That can
  be more than the reserve.
