# Bulk has two queues

## The problem
[The window](one-way-delay.md) kept one latency, the time to commit, within 0.7 ms of its base. Large writes from both sites filled 76% of 2.5 Gb/s and 50% of 10, and carried 320 MB/s on a disk.
A lane handled its whole window in one turn, so the sender, the link and the receiver worked one after another. That time grew with the window, and so did a journal's batch. Both were taken for a queue.

## The design
- **A turn admits 128 KiB.** The stages then overlap.
- **The link's queue is measured by itself.** A heartbeat goes before each turn's bulk, and its echo already says when it arrived, so no message changes. The shortest delay of a round is kept at 0.7 ms, whoever else writes.
- **The lanes' and journals' queue is kept short only while the lane has small writes.** Nobody else waits in it. Otherwise it may be 20 ms.

## Options
Writes of 1 MiB, 64 in flight at each site, in MiB/s from a and from b. Each is one run of 2 s of a release build on a quiet machine of 32 cores, from the branch `try-bulk-knobs` (`scripts/try-bulk`).
A journal of 2,000 writes a second has its p99 in brackets, in ms. 10 Gb/s is 1,192 MiB/s. **The code that was kept combines two rows, and was not itself run there.**

| | 2.5 Gb/s, beside a journal | 10 Gb/s | 10 Gb/s, beside a journal | One disk | `mixed` on 1,000 volumes: journals' p99 |
|---|---|---|---|---|---|
| As before | 243, 210 [8.5], on another day | 925, 712 | 940, 679 [10] | 225, 177 | 5.6 |
| **Short turns** (kept beside small writes) | **279, 275 [5.2]** | 623, 769 | | | |
| **Short turns, and the link's shortest delay** (kept otherwise) | 274, 273 [7.3] | **1,010, 854** | 826, 777 [17] | **393, 179** | 12.5 |
| The same with every delay, and not the shortest | 281, 280 [5.6] | 872, 809 | | | 5.0 |
| The shortest delay, at 0.35 ms | | 858, 823 | | | |
| The shortest delay, with long turns | | 912, 248 | | | |
| A fixed window of 3 MB, or 8 MB on the disk | | 789, 744 | | 279, 260 | |

So 2.5 Gb/s is 93% full. Short turns alone may cost something on 10 Gb/s, but two runs of the old window there differed by more.

**10 Gb/s is 78% full, and all four lanes are then 96 to 98% busy.** A larger window carries less. Only less CPU time for each byte, or more lanes, can help.

**The disk is now its own limit.** A window of 8 MB carries no more, at three times the latency. fio wrote 1,294 MiB/s to a new file there, so the two sites' 572 each is 88% of their shares.
Against the 2.1 GB/s that fio reached on another day it is 57%. Each byte [is written twice](large-writes-once.md), though some here were overwritten before a checkpoint. The sites' shares of a full disk are uneven.

**Filling one volume** with 1 GiB took `qemu-img convert -W` 11.2 s before and 6.0 with the code that was kept, and `nbdcopy` 10.4 and 5.0. That is one run each of the dev profile, on the disk of a busy machine.

## The journal's thread takes bulk
In memory a lane wrote its own journal, which took a fifth of its time. A batch with more than one part of bulk now goes to the thread, as every batch does on a disk.
These are single runs of 3 s on 10 Gb/s, from the branch `try-path-cuts`. Times are µs for each part of 32 KiB at one node, in turns of 0.2 to 0.4 ms.

| | MiB/s, of 2,384 | Lanes busy | Receive, open | State machine | Journal | Encode | Seal, send |
|---|---|---|---|---|---|---|---|
| The lane writes | 1,525 | 70% | 18.8 | 8.8 | 11.8 | 2.7 | 15.0 |
| **The thread writes,** and naps between batches | 1,758 | 82% | 21.7 | 9.0 | 0.7 | 2.4 | 14.7 |

**That is 74%, so the target of 85% is still missed.** What remains is mostly the kernel's copies and the cipher. A gateway's lanes were about a fifth busy with turns.

One run of 12 s turned five changes on and off every 0.27 s. The thread gave 5% more, its naps 5%, twice the link's queue 3%, turns of 256 KiB -1%, and a mapped journal -9%.
The last makes turns shorter, so differences of that size are noise. Only the thread was kept, for its shorter turns. **It was not timed by itself without the naps.**

With eight lanes the same load carried only 305 MiB/s, on lanes that were mostly idle. All these runs were before a gateway's lanes could borrow from its pool of memory side by side, and this load fills that pool.

## What failed
- **Pacing**, in the model. It took the queue of bulk in both directions from 5.0 ms to 4.8, and would need a fine timer.
- **The shortest delay alone** does not protect small writes: see `mixed`. With bulk both ways the directions take turns, so each queue is empty once in every round. Faster growth made that 10 ms in the model.
- **The ends of an unaligned long write** are small parts, and made every lane think that it had small writes. A write that ends on a multiple of 32 KiB no longer counts.

## What it costs
While lanes without small writes send bulk both ways, other lanes' small writes meet up to 5 ms of queue, where it was 3 (model). One way, it is 1 to 2 ms as before.

## Restarts on a full link
The reads of `rolling_restart_on_a_full_link` waited for three things. Each row has the slowest read of each run of 30 s, on a busy machine.

| | Seconds |
|---|---|
| As before. A new node sent 512 KiB at once, and a waiting one 512 KiB more each 50 ms. Tails reached 1.5 MiB, and crossed the link twice. | 2.3, 2.8 |
| A first window of 128 KiB, and little more while the link has a long queue | 1.3, 0.9 |
| The gateway also waits 50 ms for a near copy after a far one has opened | 0.4 to 3.3 in twelve |
| **It holds bulk for 250 ms after any change of route, and a waiting node sends only its limit again** | None over 0.3 in ten |

At each change of view the far copies' routes close later and open sooner than the near ones. The gateway sent a MiB or more to each in that moment, which no node's window knew of.

## A disk that has become a little slow
The test of a long overload on 100 Mb/s got 12 errors while other programs kept its disk busy. A lane with no small writes aimed for 20 ms above the shortest latency that it had ever seen, and made an exception only above 100 ms.
So syncs of 20 to 100 ms took its window down to 64 KiB. In the model, syncs of 60 ms left 8% of that link used. Such a lane's latency now never takes the window below one batch of 1 MiB, and the model uses over 70%.
That this was the cause of the errors is inferred, since the test recorded no sync times.
