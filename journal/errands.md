# One write path: errands

## The problem
A folder in memory had a path of its own. A lane wrote its journal by itself, past the watch for hung disks, and each of a gateway's lanes had its own ring.
So the published figures were of code that no deployment ran. On a disk a write changed threads six times.

The obvious cure was to submit and reap each write on its lane. But a stalled disk must not stop a lane's heartbeats.

## Options
| Option | Verdict |
|---|---|
| io_uring on the lane | Measured twice before, [for the journal](threads-or-io-uring.md) and [for the gateway](one-append-for-all-lanes.md), and no faster. The kernel ends a synced write on a thread of its own, and hands every write to tmpfs to one. |
| AIO on the lane | Reasoned only. It would be one path, since tmpfs serves it within the call. But a submission can block: for ext4's journal when the file's time changes, for its extents, and for a frozen file system. The note of the journal's end is a buffered write, which can block too. |
| The journal's thread for every folder | [Measured before](how-many-lanes.md): in memory it carried 243,000 writes a second, against 266,000. |
| The lane blocks whenever the disk has been quick | A disk that hangs would stop its heartbeats, which was [W1](bugs/W1-slow-folder-in-memory.md). |
| **The lane's thread lets go of its lanes, and then blocks (chosen)** | Any call is safe, on any kernel, and the fault tests see it. |

## The design
A lane offers a write to its thread as an **errand**. The thread leaves its runtime to run it, and a watcher that finds it away at two looks, 10 ms apart, starts a successor on the same runtime.
So a disk that hangs holds a thread up for 10 to 20 ms, once for each of its lanes. The errand and the journal's own thread run the same code, and nothing asks what the file system is.

| The disk's usual wait, beyond 1 µs for each KB | Who writes |
|---|---|
| Up to 60 µs, as in memory or on flash with a protected cache | The lane's thread, in the middle of its turn, so that the acknowledgement shares the turn's sends |
| Up to 0.8 ms, if each of the thread's last five gaps between requests was twice as long | The lane's thread, after its turn |
| Any other, and bulk | The journal's thread, or the gateway's ring's |

Under load a slower disk keeps that thread busy, so nothing has to wake it. A gateway's lanes now share one ring everywhere.

## Figures
A release build on a quiet machine of 32 cores, with a switch that declines every errand ("Try remedies for the tail on a shared disk").
`peak` on 200 volumes with one write in flight, on the virtual disk, for 2 s each and in turn. Times are medians in ms, and the floor's were 1.68 and 1.74.

| | Whole | `journal` | `save` |
|---|---|---|---|
| Threads | 2.34, 2.34, 2.38 | 0.31, 0.30, 0.35 | 0.26, 0.24, 0.23 |
| **Errands** | 2.30, 2.37, 2.28 | 0.28, 0.32, 0.28 | 0.22, 0.23, 0.21 |
| Errands, and `save_in_background` | 2.04 | 0.27 | 0.03 |

**The wrong guess** was that the four hand-overs in series cost 0.2 ms. They cost about 0.04, so a lone write takes 1.35 times the floor and misses the target of 1.3. With the switch it takes 1.2 times.
The gateway's save is now one synced write and nothing else, and its 0.22 ms are the disk's.

## In memory, the cost is not settled
The same machine ran `peak` on 3,000 volumes in memory, with the old path and with errands in turn. Each figure is one run of 3 or 4 s, and the hypervisor disturbed some of them.

| | The old path | Errands |
|---|---|---|
| 200,000: p50 and p99, ms | 90 and 2,238 on fresh memory; 2.38 and 4.3; 2.63 and 5.6 | 2.82 and 7.7; 3.12 and 24; 2.82 and 9.5 |
| Its CPU time a write, µs | 106, 92, 93 | 93, 92, 92 |
| Carried of 400,000 | 243,000 and 219,000 | 235,000 and 225,000 |
| 25,000: p50 and p99, ms | 2.45 and 4.0 | 1.97 and 3.5 |

The rate and the CPU time are the same, but **errands had the longer tail at 200,000 in both fair pairs.** Two things could cause that, and neither has been timed by itself.
A journal's write now takes the lock of the disk's watch, which a checkpoint's thread may hold when it loses its core. And a gateway's lanes share one ring.
The trial's commit turns those off, by `TRIAL_BARE` and `TRIAL_RINGS`.

## Errands did not lengthen the tail
A later run on a quiet machine had the same load at 200,000, with switches ("Try remedies for checkpoints' cost and for the tail on a shared disk"). Each figure is the p99 in ms of one run of 4 s.

| Errands, as shipped | With a cheaper state | And no watch of the disk | No errands: the journal's thread | Checkpoints' bursts of 64 KiB | Of up to 1 MiB |
|---|---|---|---|---|---|
| 4.4, 4.4 | 3.9, 4.9 | 3.7 | 10.1 | 6.5 | 4.6 |

So errands have the old path's tail of 4.3 to 5.6, the watch's lock makes no difference that shows, and neither do checkpoints' bursts. The old path itself was not run again.
Four more runs are left out of the table. They came in a row, in a step in which the machine's cores waited 73 s for the hypervisor, and had 90 (1 MiB), 30 (64 KiB), 11.6 (no errands) and 19 (no watch). That is the likely cause of the 7.7 to 24 above too.
