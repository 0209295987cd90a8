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
