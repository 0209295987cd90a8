# W4: two tests that had failed, with no cause on record

**Found by** a review of the project's records. Neither failure's output had been kept. Neither test failed again, and neither has been changed.

## A detachment while the sequencer's site cannot hear the manager
**Cause.** On etcd, the test's cut between site a and the witness's site can part the manager from etcd's leader. The manager renewed its lease through one member at a time,
and three of the five were then useless. Trying them in turn could outlast the lease of 4 s, and `volume detach` failed with "this manager is no longer the active one".

**Fix.** `5a301dc8` had already made the manager renew through every member at once, without naming this test. Its test is in `crates/io/etcd/src/tests.rs`.

**Evidence.** On fresh labs with etcd's leader moved to site a, the detachment failed in 6 runs of 14 with that renewal taken out, and in none of 14 with it. That this was the original failure is an inference.

## A burst of large writes
`a_burst_of_large_writes_waits_in_the_sockets` had failed once in 30 runs. [One stall made every client seem slow](../floods-and-limits.md#one-stall-made-every-client-slow), which `3d0f9a25` fixed. No second cause was found.

## Repeats
On a machine of 32 cores with a load of about 30 to 40, the burst passed 254 times of 254. The detachment's three variants each passed 132 times of 132. About half of the runs were on etcd.
