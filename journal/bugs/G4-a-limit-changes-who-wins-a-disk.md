# G4: a limit changes who wins a disk

**Found by** an independent test of settings.

**How it showed.** A guest always had a write outstanding, but its group's limit gave it a turn only every 3 s. A second start of that guest took its disk.
And a frozen guest with 64 MiB queued under 10 MiB/s had its successor refused for good.

**Cause.** The log judges a holder by the writes that reach it. A limit or a queue keeps those in the gateway, for any time.

**Fix.** When a newcomer appears, the holder's backlog passes the limit, so the log sees what it would have seen without one (`gateway/hosts/backlog.rs`, from version 19).
A gateway tells the log when a writer's request has waited for 0.3 s. A process waits for such backlogs before its first use, and again at the end of its second of waiting, as does a handover.
The holder's gateway hears of that in the answer to its next report, and lets the requests that have arrived by then go first. A frozen guest then falls silent, and one at work writes again.

The reports only carry word between two gateways, and are not stored.

**Designs that fail.** Counting a waiting write as a write cures the first case and makes the second worse: a gateway gets the same bytes from both guests until it answers them.
Delaying the replies in place of the writes cures only the second. Holding back the writes of a host that leaves replies unread would stop a client that sends its whole queue before it reads.

**Tests.** `fences/backlogs.rs` on a lab, and `hosts/tests/backlogs.rs`.

**Cost.** A write that does not wait costs a few comparisons more. A writer with a backlog adds three small entries a second to the log.
Beside a backlog, a process's first use waits about 0.3 s and the time to write that, or 3 s once if that gateway has died.

**Reviews.** One independent review gave the guest three reads for each write, and it lost its disk. We let its requests pass up to its first write. A second made 30 reads for each write, none of which waited 0.3 s, and it lost the disk again.
No look ahead is long enough, and each made the limit weaker: every process that opened the volume let a queue of the holder's pass free.

**Second fix.** Any wait under a limit is reported. A holder that sends any new request while a newcomer waits is at work, and the log counts that as a write (`BacklogStep::AtWork`).
What passes the limit is a loan. Each later request of that connection also pays for one that passed.
To charge the whole queue at once would have stopped the other volumes of a limited group for as long.
The test is `newcomers_take_neither_the_disk_nor_the_limit_from_a_holder_whose_waits_are_short`.

It costs three entries a second for each writer that a limit slows. A holder that only reads, as fast as its limit lets it, now keeps its disk against a process that makes no claim.

**What remains.** A connection can be one queue ahead of its limit for each newcomer. To allow only one loan at a time [kept a frozen guest's successor out](new-frozen-debtor-keeps-its-successor-out.md).
A backlog that the link itself cannot carry in 3 s still refuses the successor, which is safe. An anonymous writer is reported only under a limit, since reports would add to an overload.
