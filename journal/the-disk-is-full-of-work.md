# The disk is full of work

**The targets** for `peak` with both sites on one aged disk are a p99 within twice the floor's at 75,000 writes a second, and then at 100,000. **On 12,000 volumes both are missed.**
At 75,000 the p99 was 2.7 times the floor's, and 100,000 were not carried with default settings. [The earlier runs](the-tail-on-one-disk.md) had 3,000 volumes, and were kinder.

## The method
A release build on a quiet machine of 32 cores, with two lanes a node, on 12,000 volumes with a span of 2 MiB. The commit "Trace the disk under peak" has the script, `exp/first`.
The runs followed one another on one disk, in the order of the table. Each is a single run, and times are p50 and p99 in ms. No run lasted five minutes.

| Store, and remedy | Offered, and for how long | Carried | A write | `journal` | `peer` | `save` |
|---|---|---|---|---|---|---|
| Fresh | 100,000, 15 s | 77,000 | 30, 9,980 | 4.1, 211 | 1.9, 79 | 3.0, 26 |
| After that | 75,000, 8 s | All | 5.5, 11.0 | 1.9, 5.4 | 1.7, 4.0 | 1.4, 4.4 |
| Ageing | 100,000, 35 s | 65,000, with errors | 671, 12,200 | 26, 126 | 5.4, 93 | 8.8, 24 |
| The floor | 75,000, 8 s | All | 2.55, 7.05 | | | |
| **Aged** | **75,000, 8 s** | **All** | **6.9, 19.3** | **2.5, 9.5** | **1.8, 5.0** | **2.0, 7.7** |
| The same with another seed, once the disk had slowed | 75,000, 8 s | 41,000, with errors | 2,210, 10,400 | 38, 176 | 5.6, 121 | 9.3, 30 |
| Checkpoints in the idle class | 75,000, 8 s | 54,000 | 246, 5,780 | 6.3, 392 | 2.4, 113 | 3.3, 20 |
| The same | 100,000, 8 s | 45,000, with errors | 2,250, 11,700 | 19, 379 | 7.7, 349 | 4.8, 22 |
| Fresh, with a journal of 2 GiB | 100,000, 15 s | All | 48, 5,120 | 14, 56 | 2.2, 30 | 4.9, 18 |
| After that | 75,000, 8 s | All | 8.1, 702 | 2.9, 72 | 1.9, 17 | 2.8, 18 |

**The virtual disk slowed after about three minutes.** In a trace just before the sixth row, a request's p99 was 4.5 ms where it had been 0.4 for the same work, and the disk answered nothing for up to 4 ms at a time.
The host is the likely cause, but that was not shown. So the rows below it cannot be compared with those above.

## Where the tail comes from
Two traces of the block layer, of 3 s each, with 100,000 offered. Those that were meant for 75,000 began too early, and show only the filling of the volumes.

| | Fresh, with the large journal | Ageing, and overloaded |
|---|---|---|
| The share of the time with a request in flight | 98% | 100% |
| Written, in GB/s | 1.47 | 1.44 |
| Requests a second: checkpoints' writes, hosts' reads, all | 3,200, 3,700, 16,000 | 11,500, 13,500, 31,000 |
| A journal's sync | 1.3, 3.0 | 7, 17 |
| The medians of its data, its inode and its flush | 0.40, 0.32, 0.22 | 0.68, 0.78, 0.39 |

A flush, which carries nothing, and an inode of 4 KiB wait nearly as long as 300 KiB of data. So each waits for whatever else is queued, and a write joins that queue about nine times:
the journal and the gateway each wait for half of an earlier sync, and then for up to three requests of their own.

At 100,000 the two journals take 0.85 GB/s and the checkpoints about 0.7, which is all that this disk gave. Once checkpoints are late their bursts grow to 4 MiB.
During each of the five slowest syncs of the second trace the disk wrote 17 to 28 MB, mostly in requests that the kernel had split. Each copy of the checkpoint file had then grown to as much as 9 MB, with the uncommitted writes.

## The remedies
| Remedy | What it gained by itself |
|---|---|
| A journal four times as large, so that more rewrites are joined and the state is saved less often | A fresh store carried 100,000 in place of 77,000, and on the slowed disk. The p99 was still 5 s, and the processes took 1.1 GiB more. The default stays. |
| The idle class of I/O for checkpoints | Not shown. It carried 54,000 and 45,000 on the slowed disk, where the run before it carried 41,000. Another program's I/O could also starve a checkpoint, so it did not ship. |

The second had been [refused by reasoning](steady-checkpoints.md) that is wrong for `mq-deadline`, which holds a lower class back while a higher one is in flight.

**Seven more were built, and have no valid figures.** In the commit "Try yielding checkpoints in turns on a shared disk" each is on for three seconds in turn, so that a disk that drifts favours none. `exp/second` runs them in about seven minutes.
Their only run was on a machine with three times as much work as cores, where every variant had a p99 of seconds. None shipped.

- The idle class, but only while the checkpoint is not late.
- Bursts of at most 512 KiB.
- A pace that aims to end sooner, and follows the journal's last second.
- A pause after each burst that has waited half as long again as usual.
- Overwriting the old checkpoint file, since freeing it discards 92 MB a second under overload. To ship, it would have to erase old keys too.
- As much spare space as data, so that an aged store has longer gaps to fill.
- Leaving the last generation for the lane to free, as it did before checkpoints followed one another at once.

None of these takes more than a few percent of the bytes away. Only [writing a payload once](the-tail-on-one-disk.md#what-writing-a-payload-once-would-gain) would, and that is a new store.
A lone write was not measured again. It was 1.32 times the floor's, where the target is 1.3.

## The nodes' time in memory
One profile of that build, offered 200,000 on 12,000 volumes, of which it carried 178,000. The machine's memory had not been touched before.

| Checkpoints' copies into new pages, and clearing those | The rest of the checkpoints | The lanes | The assistant | The journals' threads |
|---|---|---|---|---|
| 28% | 17% | 46% | 5% | 4% |

The first is mostly [the first use of a virtual machine's memory](cheaper-checkpoints.md), so such runs must touch it beforehand. On the lanes, copies had 4%, the cipher 3% and prefetching 1.5%.
No other function of ours had more than about 1%, so nothing was changed.
