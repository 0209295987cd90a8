# Large writes once: built, measured and set aside

## The problem
A write's data goes to the journal and then to the store, so a stream gets at most half of the disk, and wears it twice as fast.

## Options
| Option | Verdict |
|---|---|
| A store that is a log | [It loses](an-aged-store.md) at 80% full. |
| Sharing extents between the two files | Reasoned only. ext4 cannot, and on XFS the ring's next lap would have to allocate. |
| The journal borrows empty segments of the store | Built, in `35315d3b`, and reverted. |

A batch with 256 KiB of aligned writes of 16 KiB or more wrote their data to borrowed segments, synced that, and kept only the addresses in the ring.
The checkpoint adopted those blocks, which it knew by their place in memory. No loan was saved: recovery kept clear of the segments that it had read.

## Figures
On the simulated disk, a stream in batches of 512 KiB wrote under 1.13 bytes for each byte, and 750 crashes lost nothing.

A whole lab on one virtual disk that fio writes at 2.1 GB/s, with writes of 1 MiB from both sites beside 2,000 small ones a second. A release build on a quiet machine, two runs of 7 s each.

| | Twice | Once |
|---|---|---|
| Large writes, MB/s | 315, 320 | 281, 303 |
| Small writes' p99, ms | 6.9, 7.4 | 8.3, 8.2 |
| Written to the disk, GB | 9.6, 9.6 | 8.2, 8.4 |

**It gained no speed, and saved 3 to 8% of the bytes for each byte carried.** The wrong guess was that the disk is the limit. It was writing at 60% of fio's rate. The likely limit is the window for large writes,
which keeps queues short for the sake of small ones, so that few batches were long enough. A lower threshold was not measured. It would give most batches a second sync, and in a growing file a commit of the file system.

## It also costs safety
Until the next checkpoint a data file holds part of the journal. Rot there then ends the journal, where it used to take one block, and a bad sector keeps the node from starting.
With it on, 43 of 1,800 seeds of the simulator's `decay` failed in those ways, and 3 of `bad-files`. Replay could pass such blocks on as lost, but a write that is not committed yet would then carry the loss to the other site.

It is worth another look only on a disk that is slower than twice the link, or where wear decides.
