# W4: two tests that had failed, with no cause on record

**Found by** a review of the project's records. Neither failure's output had been kept. Neither test has been changed.

## A detachment while the sequencer's site cannot hear the manager
**Cause.** On etcd, the test's cut between site a and the witness's site can part the manager from etcd's leader. The manager renewed its lease through one member at a time,
and three of the five were then useless. Trying them in turn could outlast the lease of 4 s, and `volume detach` failed with "this manager is no longer the active one".

**Fix.** `5a301dc8` had already made the manager renew through every member at once, without naming this test. Its test is in `crates/io/etcd/src/tests.rs`.

**Evidence.** On fresh labs with etcd's leader moved to site a, the detachment failed in 6 runs of 14 with that renewal taken out, and in none of 14 with it. That this was the original failure is an inference.

## A burst of large writes
`a_burst_of_large_writes_waits_in_the_sockets` had failed once in 30 runs. [One stall made every client seem slow](../floods-and-limits.md#one-stall-made-every-client-slow), which `3d0f9a25` fixed.

It then failed again, beside other tests on a busy disk.

**Cause.** The link was half idle. A node's window for large writes took the disks' sync time for a queue. It grew by 6 KiB a round trip, and never beyond 1 MiB.

**Fix.** While the disks and not the link delay it, that window grows quickly, up to 64 MiB/s or 5 MiB. Three smaller limits came next. A gateway's window for large writes aims for 0.35 s and not 0.15,
a gateway reads the next large write while one commits, and a journal's batch that waits behind a full one may have 3 MiB.

| Each sync is slower by | 0 ms | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Writes of 36 that failed before | 0 | 18 | 26 | 30 | | |
| After | 0 | 0 | 8 | 12 | 17 | 21 |

Each is one run on a busy machine. The first row's runs of 0, 10 and 30 ms had journals of 16 MiB, and the others of 64. The test allows 17, so a disk that is slow enough can still fail it. It has [since passed](new-disk-within-its-limit.md) with 50 ms.

**Cost.** On disks that are slow to sync, bursts of large writes may queue on a narrow link for about as long as a sync takes, and small writes wait behind them.

**Tests.** `disks_that_are_slow_to_sync_do_not_leave_the_link_unused`, `a_large_write_is_admitted_beside_another_unless_each_takes_long`, `a_backlog_is_written_in_longer_batches`.

## A regression: the window stayed large
**Found by** an independent review of that fix and W5's. After a disk had stalled for 2 s, small writes beside large ones took 33 ms and not 9, for good. On a link of 50 Mb/s with jitter, a writer got 1.5 a second and not 22.

**Cause.** Once the link's buffer is full, large writes wait in their sockets, where heartbeats pass them. The window took that delay for the disks', and grew. On a narrow link its own queue also outlasts a drain, which it took for other lanes' writes.

**Fix.** Both rules are bounded. No delay is put down to the disks while the link has a standing queue of 10 ms, counting one that has become part of the heartbeats' round trip. None is put down to other lanes if it is 25 ms above that round trip.

**What failed.** Only subtracting the lasting queue from the disks' delay: it is no longer than the link's buffer. Growing more gently beside other lanes: large writes got errors again.

**Cost.** If a route becomes 10 ms longer than the quickest write that a lane has seen, its window grows on slow disks only as it does beside other lanes.

**Tests.** `the_queue_is_short_again_after_a_disk_has_stalled` and the two after it, in `bulk_window/tests.rs`.

**Figures.** Small writes recover within 2 s of the stall, and get 21 a second on the narrow link. With syncs slower by 10, 20 and 30 ms, 0, 3 and 13 writes of the burst failed.

**Left.** After a stall on that narrow link, small writes stay at about 80 ms and not 40. The link's queue then never empties, so heartbeats take it for the distance.

## Repeats
On a machine of 32 cores with a load of about 30 to 40, the burst passed 254 times of 254. The detachment's three variants each passed 132 times of 132. About half of the runs were on etcd.
