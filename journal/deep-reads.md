# Deep reads for resync, verify and scrub

**Problem.** One thread in each lane answered the node's own queries, with one read at a time. From a cold disk a node resynced 35 to 39 MB/s, which is
nearly five days for 15 TB. A new copy's data was also read twice, once to hash it and once to send it.

## Options
fio gave these for random direct reads of 4 KiB, in one run of 2 s each on a busy virtual machine. Filling 80% of 2.5 Gb/s takes 61,000 a second.

| | Reads a second | CPU a read |
|---|---|---|
| One at a time | 14,000 | 27 us |
| 32 threads | 62,000 | 49 us |
| io_uring, 32 in flight | 83,000 | 7 us |
| io_uring, four rings of 32 | 122,000 | 15 us |

- **Hints to the page cache, and four threads whose answers are put back in order.** Built, never measured, and dropped: hints do nothing once the store is direct.
  It also looked ahead only within a query. A chunk is a sixteenth of the throttle's window, so beside live writes it has a block or two.
- **A thread for each read.** It needs no `unsafe`, but would take three cores at this rate. It remains for systems that refuse io_uring.
- **One thread that reads for all the queued queries at once (chosen).** The answers stay in order by themselves. The planner knows nothing of the index: it runs the usual lookup on a disk that
  refuses what has not been fetched, reads all that was refused, and repeats. The answers then come from the usual code, so a failed read is retried and judged as before.

Adjacent blocks are read together. That flatters any short test: a lab's backlog comes from a few dozen checkpoints, each of which lies in order on the disk, where three hours make thousands.
So the figures below are from "Try deep reads with no two blocks read together" (`be71d804`), which reads each block by itself, in random order. What joining gains was not measured.

A library that intercepts `pread` does not see a ring's reads. The three that inject faults therefore refuse io_uring, so those tests run on the threads.

## Figures
`scripts/bench-resync --cold --pairs 1 --volumes 8 --bandwidth SPEED`, on a quiet machine of 32 cores, with four lanes and the direct store. Both sites share its one virtual disk.

| | Target | Runs |
|---|---|---|
| Share of an idle link of 2.5 Gb/s | 80% | 93.7, 93.7, 92.8% |
| Bytes on the link, over what changed | 1.1 | 1.008 in all three |
| On 10 Gb/s | 70% of fio | 369, 374, 380 MB/s. fio was not run on that machine. |
| Beside writes on 26% of 2.5 Gb/s: share of what is spare | 80% | **72, 73%** |
| The same: those writes' p99, over that with resync paused | 1.25 | **2.07 in both**: 5.6 to 11.6 ms, and 4.8 to 10.0 |

Those writes were the benchmark's uniform ones, and not `peak`. Their median doubles too, by 3 ms, where the throttle aims at a queue of under 0.5 ms on the link. So the likely cause is the disk, which
here takes the source's reads and also the joiner's journal and checkpoints. That was not confirmed. The guess that 8 reads in flight would be yielding enough was wrong for this machine.
Nothing paces the joiner's writes by the latency of hosts: the resync window only keeps staging within 25 ms. That is the next thing to try, with a disk for each site.

With a cap of 200 Mb/s, groups on one lane got 176 Mb/s and groups on four got 198, in one run each.

## A joiner with no data
While the joiner lists no block, the source waits for its answer and then lists its own blocks from the index, 4,096 a step. No message changes, and a joiner that has only some of a volume gains too.
Two simpler ways were rejected. Marking whole volumes dirty asks the joiner for room for their holes. The map of holes counts a lost range as data, which
[stopped resyncs before](bugs/new-lost-blocks-need-room.md), and would send stored zeros. The gain is one read of everything, and was not timed.

## A rebuild that has no room
The manager knows the sizes of busy groups only, so it cannot tell beforehand whether a copy fits. The resync can, and soon, now that the listing runs ahead of the copying.
A new copy that reports no room starts again on a node that has more free space than the present one, by at least what it is known to need. So it cannot move in a circle.

## Long trims and the dirty map
A trim of 2 MiB replaces a bitmap of up to 256 KiB, but counted as one block towards the next checkpoint. So 65,536 trims left 400 MB of bitmaps to a single checkpoint. They now count by what they can replace.
In [H14's older case](bugs/H14-long-cut-swells-survivor.md), checkpoints wrote 2.0 times the hosts' bytes with 100 million dirty blocks, and now 0.0. The bitmaps are still written once, but as the trims arrive.
That zero says little, since its hosts are too slow to cause a checkpoint. With batches of 400 they reach 14,000 writes a second, and the ratio is 0.4 with that map and without it.

## The long cut as a whole
`scripts/bench-long-cut`, with the disks in memory and one node a site. One run each. No read was wrong, and all copies were identical afterwards.

| | Backlog | Power loss of the survivor | In sync after the heal | Writes' p50 and p99 |
|---|---|---|---|---|
| 100,000 writes a second on 10 Gb/s, for a cut of 15 s and 25 s more, on the quiet machine | 5.6 GB | After the load had ended | 36 s | 3.3 ms, **3.2 s** |
| 8,000 on 1 Gb/s, for 12 s and 45 s more, on a busy one | 0.35 GB | Under load | 12 s | 7 ms, 0.7 s |

The quantiles cover the whole run, with the stall at the cut. In the first, half the backlog was still left 32 s after the heal, all in one group, and the link had averaged 27%. Neither that nor its p99 has been explained.
It was not run at 250,000 a second, or on a disk.

**Projection.** With no live writes, 11 TB takes 8 hours from one such node, and 2.6 hours from four or more that fill 93% of 10 Gb/s. The first run above gives no ground for such a figure under load.

## Filling a volume
On a busy machine and the dev profile, fio filled one volume at 200 to 290 MiB/s, with 16 writes of 1 MiB in flight and the disks in memory. No thread was more than 55% busy.
Of a part's 44 ms, 32 were spent waiting for the node's bulk window, and 6 in the commit. That window aims at 2.5 ms above the quickest commit, and takes the CPU time of the two nodes and the emulated link for a queue.
One volume is also bounded by its lane, which took about 2 ms a MiB there. This was not repeated on a quiet machine, and nothing was changed.

## Beside `peak`, and after a trim
`scripts/bench-cold-resync` measures the target as it is worded. Its first version zeroed 256 GiB during the cut, before the scattered writes, as a new file system does. On the quiet machine the resync then sent 3 MB/s,
and **other groups' p99 rose from 7 ms to 3.9 s**. Each of the zeroed ranges between two writes left the dirty map by itself, and nearly each copied its span's bitmap. One turn did that for thousands.
A chunk's ranges now leave together. On a busy machine, 107 GB of them were left after 3 s before that change, and none after it. The p99 was not measured again.

Those runs used up the time on the quiet machine, where fio read 686 MB/s at random. The 370 MB/s above would be 54% of that. The mended script has run only on a busy machine, on 1 Gb/s with `peak` at 15,000:
88% of the idle link, and a p99 of 27 ms beside 25 while paused. So high a base says nothing of the target. No remedy for the 2.1 times has been built.

The long cut was repeated there at 100,000 a second, with one run each. As it is, half of 2.2 GB took 6.0 s and all of it 11.6, with a p99 of 5 to 14 ms until the power loss.
With lanes side by side and a least target of 0.3 ms, they took 2.2 and 6.2 s, at 9 to 22 ms. The run that was to tell those two changes apart was cut off, so neither was kept.
On the disk of a busy machine, 8,000 writes a second on 1 Gb/s left 0.8 GB after a cut of 26 s. Only half was copied in the 25 s of load after the heal, and all after 36 s, with identical copies.
