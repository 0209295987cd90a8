# A disk within its limit carried too little of a queue of large writes

**Found** while [W2](W2-queue-times-out-before-the-copy-leaves.md) and [W4](W4-two-tests-that-failed-once.md) were fixed.

**How it showed.** With syncs of 0.12 s a disk stayed in and carried 5 to 8 MiB/s, so queued writes failed. `a_burst_of_large_writes_waits_in_the_sockets` failed if every sync was 50 ms slower.

**Causes.** Neither was the node's window.
- A write waits for two syncs, which took up all of the 0.3 s that a gateway's window aims for. So that stayed at 2 MiB.
- A journal's batch could pass 1 MiB only behind a full one that was still queued. A window of 5 MiB seldom leaves one there.

**Fix, in part.** Up to 8 MiB, a gateway's window aims for three of the longest syncs that a disk is allowed, which is 0.45 s. After a sync of over 10 ms, any batch may have 3 MiB.

| On a busy machine | Before | After |
|---|---|---|
| Of 128 writes of 1 MiB, those that fail with syncs of 0.12 s and a journal of 16 MiB | 83, in both runs | None in five runs, since that disk now leaves |
| The time for them with a journal of 128 MiB | 18.4 s | 10.5 s |
| Of 192 from four hosts, those that fail with one of 64 MiB | 134 and 148 | 0, 13 and 117 |
| The burst, with every sync 50 ms slower | It failed, as W4 records. | It passed three runs of three. It fails with 70 ms. |

**What failed.** The gateway's window alone gained a tenth. An aim of 0.6 s gained no more than 0.45, and comes too near to the 0.7 s that the last request to be admitted has left.

**Tests.** `bulk_grows_to_a_nodes_window_although_each_write_waits_for_two_slow_syncs` and `so_is_whatever_has_waited_for_a_slow_sync`.

**Cost.** On a link of under 200 Mb/s, a gateway has up to half as much again of large writes in flight. On a slow disk, a small write may share its batch with 3 MiB and not 1.

**Left.** Such a disk carries about 17 MiB/s between checkpoints. Each of those stalls it for several syncs, and the windows take 1.5 s to open. A longer queue than that clears still gets errors,
as `disk_within_its_limit_fails_large_writes` shows with 384 MiB. To remove the disk for the age of that queue would let load alone remove it.
