# L12 and L24: A gateway that crashed forgot the writes of its last second

**How it showed.** It was what remained of [L12](L12-survivor-loses-newest-writes.md) and [L24](L24-survivor-and-witness-both-old.md), which an independent search had found. A write was acknowledged, the gateway was killed,
and the disks of both sites went back to before the write. The gateway started again, and a read through it returned the old data. The script `both_sites_lose_their_last_writes` showed that in two runs of two.

**Cause.** The gateway saved its points once a second, and no acknowledgement waited for that.

**The designs.**

| Design | Outlives | Outcome |
|---|---|---|
| A write on the gateway's thread before each batch of acknowledgements | A crash | Not built. Even a write to the page cache can block, and so can a store to a mapped page. That would stop reads and heartbeats too. |
| A write and a sync on other threads, which every acknowledgement waits for | A loss of power | Built, and it failed. With the gateway's syncs hung, every write failed. With its writes and syncs taking 150 ms each, a load of 20,000 writes a second got 3,000, with 49,152 errors and waits of up to 39 s. |
| The same with a limit on the wait, and a wait for the write alone if the sync is late | A loss of power, or a crash if only syncs are slow | Kept. On that slow disk it carried all 20,000 with no error and a p99 of 100 ms. It also carried them on a disk that was hung or full. |

**Fix.** There are three parts.
- The state machine holds each commit until its driver has answered a save that covers it. One save is under way at a time, and names only the shards that have changed.
  A commit is checked again when it is released, [as on its arrival](new-acknowledged-after-a-promotion.md). If the lease that the gateway held on its arrival has ended, the write is sent again under its id.
  If the gateway has seen a newer timeline, the write fails. A write that a fence refuses has no commit, and is never held. Reads do not wait.
- One thread writes the points, and another syncs them. A save waits for the sync, or failing that for the write. Each of the two waits may take 10 ms, and more from a credit of 0.2 s that grows by a tenth of the time that passes.
  So a rare stall is waited for, and a disk that stays slow costs about as much as one that takes 10 ms. After a wait has run out, that step is not waited for until it has completed, and the gateway logs a warning once a minute.
  After an error the whole file is written again, since a sync that fails may drop pages.
- The file `acknowledged-1` is changed in place. Each shard has a slot of 128 bytes, with two copies of its point under checksums, so 12,000 shards take 1.5 MB and a save writes only the pages that have changed.
  A torn write leaves the old point or the new. A slot that is damaged has no point, which stops nothing.

**Test.** `both_sites_lose_their_last_writes_and_the_gateway_crashes` and `a_gateway_whose_syncs_hang_still_remembers_its_writes_after_a_crash` run on real processes, and both fail without the fix.
An independent review found that they are easier than the script: they lose 20 writes, start the gateway first, and allow for a slow disk. So the script's own case is the scenario `one_write_lost_as_gateway_crashes` of the promise check.
It is not in CI. On a busy machine the gateway may stop waiting for its disk, or connect after the log has grown past the one write.
`a_gateway_whose_disk_fails_takes_writes` makes the disk slow, hung, full and read-only. `a_write_is_acknowledged_only_after_a_save_that_began_after_its_commit` and the tests beside it cover the held commits.
`gateway/points/tests.rs` covers a loss of power with 12,000 groups, the limits on the wait, and a file that is torn at each byte. A loss of power was staged only there, on a simulated disk.
The simulator's gateways have no folder, so they hold nothing. With a temporary change that held each save for up to 0.42 s, 600 seeds each of `mixed`, `failovers`, `rollbacks`, `stopped-clocks` and `availability` passed.

**Cost.** Each write waits for a sync at its gateway, after those at the nodes, and under load for the end of the previous one too. These figures are rough. The machine had four times as much work as cores,
the nodes' folders were in memory, and only the gateways' file was on a disk. Old and new ran in turn three times, for 4 s a case, with writes of 4 KiB from both sites.

| Case | Before | After |
|---|---|---|
| A lone write, p50 | 2.1 to 2.5 ms | 3.3 to 4.0 ms |
| A lone write, p99 | 6.4 to 8.5 ms | 9.9 to 11.1 ms |
| Writes a second, 256 at a time | 48,000 to 53,000 | 35,000 to 49,000 |

With that file in memory too, the p50 of a lone write rose by under 0.1 ms. With 1,000 groups that took 10,000 writes a second evenly, one run had a p50 of 11 ms and a p99 of 58 ms. The old code was not run on that case, and 12,000 groups were not run on real processes.
A gateway has two more threads, and its disk takes up to a sync for each write. When that disk hangs, writes stall once for 0.4 s. The time in which a crash makes a host [resend a write that has taken effect](L32-resent-write.md) is longer by the wait.

**What remains.** A gateway reveals nothing while it is not heard, or if its folder is lost or has gone back too: see L24. It also forgets the writes that it acknowledged while its own disk was slow or failing.
It forgets them in a loss of power if its syncs were late, but [no longer in a crash](new-hung-disk-costs-a-gateway-its-points.md). No fix is possible for a disk that hangs or fails, because of these two histories:

1. The gateway's disk hangs, and no host writes. The nodes and the gateway then lose power, and return. The group must serve.
2. The gateway's disk hangs, and a host writes. That is one fault, so the write must be acknowledged. They then lose power, and the nodes return on disks from before the write.

Every disk is the same in both. For a disk that is only slow, the longer wait is the second design above. `known_issue_a_gateway_whose_disk_hangs_forgets_writes_in_a_loss_of_power` shows the case.
Only the gateway's log says that it has stopped waiting, and `status` does not.
A read can return a write before that write's point is saved. If the write is then lost, nothing notices, but it had not been acknowledged.
