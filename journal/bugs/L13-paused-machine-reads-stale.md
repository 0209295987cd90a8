# L13: A node in a paused virtual machine served stale reads

**How it showed.** A node's machine was paused, and its clock did not count the pause. The other site went on and wrote. After the resume the node answered reads with the old data for 0.6 s.

**Cause.** A read needed only a lease that had not run out by the node's own clock. A node cannot tell "no time has passed" from "the clock stood still" without a message.

**Fix.** A read waits for a **lease check** that began after it arrived, as with Raft's ReadIndex. The node sends a number in a heartbeat to each peer whose lease it needs, and they echo it at once. At most one check is unanswered on a connection, and it
serves the reads of every group. Writes need none, since they commit only with every member, or with a [recorder](L12-survivor-loses-newest-writes.md).

We did not take the cheaper rule, which asks for one check for each new connection of a gateway. It fails when the gateway is paused along with the node.

**Test.** The simulator's P5 now requires that a shard which needs both sites answers nothing that is issued after a cut, and catches the planted bug `ReadOnLease`. That allows no use of an old lease at all. Its scenario `stopped-clocks` also stops the clocks of nodes, gateways and witnesses, and found [a refusal that rested on a lease](new-out-of-range-on-an-old-lease.md).

**Cost.** Every read takes one or two round trips over the link longer, 1.5 to 3 ms at 40 km. At a survivor those are round trips to the witness, unless the stale copy is nearer. Heartbeats have two more fields.
[Measured](../../docs/performance.md#what-the-fixes-of-03-cost), a lone read went from 0.16 to 1.8 ms, and to 10.6 ms at a survivor.

**What remains.** The expiry of a write that its gateway has given up on still rests on the clocks of that gateway and of the node.
`known_issue_a_write_that_has_failed_lands_at_a_node_whose_clock_stood_still` shows such a write landing last. The log refuses it after a new connection's first write, and after a write that the same gateway has sent with nothing older unanswered.
So the later write has to come from a running connection of another gateway. We built none of these designs, of which only the last would be a fix:

| Design | Why not |
|---|---|
| Report the error only when the log has recorded that the write is void | The error is needed exactly when the log cannot be reached, and is promised within 10 s. |
| Ask the gateway, before each write is admitted, whether it still wants it | The clock can stop just after the answer, while the write waits in a queue or is on its way to the sequencer. |
| Notice the pause from the peers, which will have closed their connections | A pause of less than a lease closes none, and is enough for a write that was already late. Peers can also be paused together. |
| Change the volume's stamp before the error is reported | That needs the log too. A change that is made afterwards races with the write, as the gateway's next write does already. |
| Give each write its place in the log first, then ask its gateway whether it is still wanted, and void it if not | A write that is issued after the error then always has a later place. But every write takes a round trip more, across the link for half of them, and a silent gateway holds up all the writes behind its own for 1.5 s. |

A node that was removed while its clock stood still also [puts late writes into its log](L13-late-write-is-promoted.md).

**Review.** An independent review read the lease checks for echoes that are early, deferred or from an old connection, and reran the script. It found nothing. The checks had left the wait for an omitted member's leases with no test, so it added `three_members_wait_out_the_leases_that_they_gave_to_the_fourth`.
Without that wait the omitted member answers no read, since its checks fail, but it still says that it serves. The simulator's P5 now forbids that, as it does for a removed copy, and catches the planted bug `OmitWithoutLeaseWait` again.

A second review looked for a fix of the late write, and added the last two designs. So that bug is not impossible to fix, only costly, and it stays open.
