# L13: A node in a paused virtual machine served stale reads

**How it showed.** A node's machine was paused, and its clock did not count the pause. The other site went on and wrote. After the resume the node answered reads with the old data for 0.6 s.

**Cause.** A read needed only a lease that had not run out by the node's own clock. A node cannot tell "no time has passed" from "the clock stood still" without a message.

**Fix.** A read waits for a **lease check** that began after it arrived, as with Raft's ReadIndex. The node sends a number in a heartbeat to each peer whose lease it needs, and they echo it at once. At most one check is unanswered on a connection, and it
serves the reads of every group. Writes need none, since they commit only with every member, or with a [recorder](L12-survivor-loses-newest-writes.md).

We did not take the cheaper rule, which asks for one check for each new connection of a gateway. It fails when the gateway is paused along with the node.

**Test.** The simulator's P5 now requires that a shard which needs both sites answers nothing that is issued after a cut, and catches the planted bug `ReadOnLease`. That allows no use of an old lease at all. Its scenario `stopped-clocks` also stops the clocks of nodes, gateways and witnesses, and found [a refusal that rested on a lease](new-out-of-range-on-an-old-lease.md).

**Cost.** Every read takes one or two round trips over the link longer, 1.5 to 3 ms at 40 km. At a survivor those are round trips to the witness, unless the stale copy is nearer. Heartbeats have two more fields.
[Measured](../performance-results.md#what-the-fixes-of-03-cost), a lone read went from 0.16 to 1.8 ms, and to 10.6 ms at a survivor.

**What remains.** Writes rested on the clock in two ways. A write that had failed [could land late](L13-failed-write-lands-late.md).
A node that was removed while its clock stood still also [put late writes into its log](L13-late-write-is-promoted.md).

**Review.** An independent review read the lease checks for echoes that are early, deferred or from an old connection, and reran the script. It found nothing. The checks had left the wait for an omitted member's leases with no test, so it added `three_members_wait_out_the_leases_that_they_gave_to_the_fourth`.
Without that wait the omitted member answers no read, since its checks fail, but it still says that it serves. The simulator's P5 now forbids that, as it does for a removed copy, and catches the planted bug `OmitWithoutLeaseWait` again.
