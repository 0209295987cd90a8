# G4: a limit changes who wins a disk

**Found by** an independent test of settings.

**How it showed.** A guest always had a write outstanding, but its group's limit gave it a turn only every 3 s. A second start of that guest took its disk.
And a frozen guest with 64 MiB queued under 10 MiB/s had its successor refused for good.

**Cause.** The log judges a holder by the writes that reach it. A limit or a queue keeps those in the gateway, for any time.

**Fix.** When a newcomer appears, the holder's backlog passes the limit, so the log sees what it would have seen without one (`gateway/hosts/backlog.rs`, from version 19).
A gateway tells the log when a writer's request has waited for 0.3 s. A process waits for such backlogs before its first use, and again at the end of its second of waiting, as does a handover.
The holder's gateway hears of that in the answer to its next report, and lets the requests that have arrived by then go first. A frozen guest then falls silent, and one at work writes again.

The rules for seats are unchanged. The reports only carry word between two gateways, and are not stored.

**Designs that fail.** Counting a waiting write as a write cures the first case and makes the second worse: a gateway gets the same bytes from both guests until it answers them.
Delaying the replies in place of the writes cures only the second. Holding back the writes of a host that leaves replies unread would stop a client that sends its whole queue before it reads.

**Tests.** `fences/backlogs.rs` on a lab, and `hosts/tests/backlogs.rs`.

**Cost.** A write that does not wait costs a few comparisons more. A writer with a backlog adds three small entries a second to the log.
Beside a backlog, a process's first use waits about 0.3 s and the time to write that, or 3 s once if that gateway has died. Each such process lets one queue of the holder's pass the limit free.

**Review.** An independent review gave the guest three reads for each write. Only the queued read passed the limit, and the guest lost its disk. Its requests now pass up to its first write, for a second at most.
A holder that only reads thus delays its successor by up to 2 s more.

**What remains.** A second review made 30 reads of 128 KiB for each write, under 1 MiB/s. No single request waits 0.3 s, so nothing is reported, and the guest loses its disk.
A backlog that the link itself cannot carry in 3 s still refuses the successor, which is safe. An anonymous writer is reported only under a limit, since reports would add to an overload.
