# The gateway's save as one direct append

*On a disk, the lanes [now share one ring and a thread](one-append-for-all-lanes.md).*

## The problem
A write waits until its gateway has saved its position ([L12](bugs/L12-gateway-forgets-its-last-second.md)). That took three hand-overs between threads, a page written for each shard, and a sync.
One save ran at a time, so under load a commit also waited for the one before. All lanes would have queued for the same two threads.

## The design
Each lane appends its changed points, as one checksummed sector, to a ring of 4 MiB that was written in advance. Up to four saves are under way.

| Where the folder is | The append |
|---|---|
| On a disk | io_uring, with `O_DIRECT` and `RWF_DSYNC`. The lane polls the completion with its sockets. |
| In memory | A plain write, which releases the commits in the same turn. |
| No io_uring or direct I/O | There is no ring, and the lane waits for the table as before. |

A plain write on a disk was refused, because a disk that hangs would stop the lane. A thread for each lane would keep two of the hand-overs.

The table `acknowledged-1` stays, so 0.3's file opens. Each lane folds its points into it every second and after each half of its ring, and reuses a half only once the table has synced it.
A start takes the furthest point of the table and of all rings, whatever their number, and deletes the rings once the table is synced.

**Slow disks.** An append has the patience that a sync had, from the same credit. A ring that is late, fails, is full or has been deleted is given up for at least 30 s, and the saves go through the table:
they wait for its sync, or else for the page cache, or else for nothing. Mending a ring instead would need a record of what it had missed. `doctor` warns for a minute after a save that was not waited for.

**A wrong first design** replayed a ring by taking each shard's furthest point. But a point goes back when a removed node's forged commit is replaced, and the forgery would have returned.
So a ring is replayed in order, and only its last two halves count: the unused end of a half can hold a record older than that.

## Cost
One dependency, two unsafe calls, and 4 MiB for each lane that writes. A point has one copy for up to a second, where the table has two.
The gain on a disk was not measured, because no quiet one was to be had. In the prototype, such an append took 0.5 µs a write in memory, and added 0.6 ms at p50 on a disk.

The ring's faults are tested on a scripted device, and [in real processes](one-disk-path.md).

## The switch for not waiting
On one shared virtual disk the stage `save` took 1.4 ms at the median and 4.9 at p99 ([how-many-lanes](how-many-lanes.md)). With `save_in_background` a save ends at once, and the lane folds its points into the table, with a pause of 0.1 s after each.

| Design | A crash forgets | Outcome |
|---|---|---|
| Append to the ring, and do not wait | The appends under way | Not built. Nothing would bound them, and each lane would still keep a sync in the queue that the nodes' journals may share. |
| Wait for the table's write, and not its sync | Nothing, unless the power fails | Not built. It has two hand-overs between threads, and a page for each shard. |
| Fold into the table in the background | The last 0.1 s, and what the disk takes | Kept. It needs no ring, and makes at most ten syncs a second for each lane. |

A clean stop waits for a last fold, and `doctor` still names a disk that is slow. The state machine cannot tell this from a disk that it has stopped waiting for.
