# H1: A link that passed heartbeats but not data stopped both sites, and nothing was arbitrated

**How it showed.** No write succeeded at either site for as long as the link dropped full-sized packets, or reset each connection before a view could commit,
or was too slow to carry the opening of a view within 3 s. Every process and the witness were healthy.

**Cause.** A member was suspected only if it stayed disconnected. The data lane timed out, the next connection carried the small messages at once, and that cleared the suspicion.
Nothing measured whether work got done.

**Fix.** One rule, in `protocol/src/pace/`, judges paths and disks by a deficit against a fixed minimum rate. [docs/promises.md](../../docs/dev/availability.md#paths-and-disks-that-do-too-little) gives its figures.
The deficit of a path belongs to the pair of nodes, and outlives connections and views. A member suspects the peer whose path has failed, and the witness's rules decide as they do at a cut.
A copy is not admitted while the path to any member has failed, and such a path is tested with 16 KiB of padding ten times a second.

A timer for each shard, which suspects whoever has not made the log's end durable, was the first idea. It cannot tell a bad path from a slow disk or from a queue
that another group has filled, and entries pass down a tree, so it blames members that are merely behind the bad path. The padding was added when the simulator
showed a copy that was resynced from its own site, admitted, and removed again, because nothing had crossed the bad path meanwhile.

**Test.** The simulator's family `slowness` has a link and single paths that drop large messages, a link that trickles, and a distant link that is reset. It demands service from 10 s
after the fault, and bounds the changes of members. It catches the planted bug `IgnoreDeficit`, which is the old behaviour. The unit tests in `pace/` cover the rate, the restarts and the relapses.

**Cost.** Heartbeats have two more fields, and there is a new message. After such a fault has healed, a copy returns up to 10 s later than after a cut, and up to 320 s later if it keeps coming back.
An idle group also splits if its connections are reset for seconds on end.

**What remains.** Nothing tests a gateway's path but its hosts' requests, so they stall for 3 s each time that it tries a bad path again, at ever longer intervals.
A node still wins if it passes large packets to the witness and to one gateway of its site, since it can then serve that gateway's hosts.

**Review.** An independent review found that [a node with the fault on all its paths could win](new-faulty-node-wins-the-split.md). It also found that a gateway whose own path dropped large packets went back to that node after each reconnection, so that every write
took 3 s. A gateway now ranks such a node last. The test is `a_gateway_keeps_away_from_a_node_to_which_its_path_drops_large_packets`, which counted 20 stalls in a minute before.
