# One append for all of a gateway's lanes, and what a sync really costs

## The problem
With both sites on one disk, `peak` at 75,000 writes a second had a p99 of 11 to 18 ms. [The gateway's save](steady-checkpoints.md) was what varied.
Each lane kept up to four appends in io_uring, with `RWF_DSYNC`.

## What a durable write is on that disk
A trace of the block layer showed three requests in a row: the data, the block of the file's inode, and a flush. That ext4 has no journal, so it writes the inode's block at each sync if any of
its 16 files has been written. Rings and journals of several lanes shared such blocks. The device has one queue and no FUA.
Under load the three took 0.30, 0.09 and 0.07 ms at the median, which is about half of the whole. The rest was not traced, and must be wake-ups and waits for other syncs.

## Options
A release build on a quiet machine, with a switch for each (`322560a1`). `peak` on 3,000 volumes for 4 s. Each cell is one run, as p50 and p99 in ms.
In the first round the hypervisor took 0.3 of a core on average, and the disk had just been written for four minutes.

| | First round | Second round | The save's p99 there |
|---|---|---|---|
| io_uring with `RWF_DSYNC` | 10.8, 25.4 | 5.8, 16.0 | 8.1 |
| io_uring with a linked `fdatasync` | 12.6, 675 | 5.7, 10.7 | 5.8 |
| A thread for each lane, which joins its saves | 7.5, 24.0 | 6.2, 11.0 | 4.9 |
| **One thread for all lanes (chosen)** | 8.0, 20.8 | 5.9, **10.3** | 4.2 |
| Two threads for all, so that two appends overlap | 7.7, 17.9 | 5.9, 11.2 | 4.5 |
| One thread, and [checkpoints without a break](#checkpoints-without-a-break) | 5.8, 15.8 | 5.9, **9.4** | 3.8 |

With one write in flight, the median was 2.4 ms with io_uring and 2.3 with the thread, over a floor of 1.7. So the two hand-overs, for which [a thread had been refused](the-gateways-ring.md), cost nothing here.
io_uring has as many, to kernel threads. That may differ on a disk with FUA, which was not measured.

One thread also removes io_uring, two unsafe calls and half of the tests' library for queued I/O. A gateway in a container that forbids io_uring now has a ring too.
In memory each lane still appends to a ring of its own, since a shared lock would be held during each write.

| Also considered | Verdict |
|---|---|
| Saving the point while the write crosses the link | Reasoned only. After a crash, a saved point that no node has could mean a loss or a write that never committed. |
| One sync for all of a node's lanes | Reasoned only. No call syncs several files, short of the whole file system. |

The state machine now allows 64 saves under way, where it allowed four, so that none waits there and misses an append.

## The journal's flag was wrong
The journal and the floor opened their files with rustix's `OFlags::DSYNC`, which in version 1.1 has the value of `O_SYNC`. So each write also saved the file's times.
A file system with a journal commits that for it. The benchmarks' disk has none, which hid the cost.

`peak` at 10,000 on new file systems, on a loop device in memory. The machine was busy, each figure is one run of the dev profile, and the second column has the other changes of this page too.

| The stage `journal`, p50 and p99 in ms | `O_SYNC` | `O_DSYNC` |
|---|---|---|
| ext4 with its journal | 8.9, 28 | 1.7, 10 |
| XFS | 3.6, 15 | 0.8, 8.3 |

## Checkpoints without a break
A checkpoint began when the ring was half full, and ended when 70% of the rest was used. So the disk took its writes in 70% of the time, and both sites' came together.
It now begins at 40%, and so ends when the next is due. That also leaves more of the ring for a delay. It joins a little fewer rewrites of a block, which was not measured.
A lane that is written slowly used to write its checkpoint at 100 MB/s, and now takes up to 2 s. These two changes were timed only together, in the first table.
