# X2: One node's credential could destroy the data of unrelated groups, at both sites

**How it showed.** A node began a resync of its own group to the nodes of another group. One chunk at offset 2^62 went into their checkpoints, and they could not start again.
Or it named a volume of the other group and then reported it as deleted. Both nodes freed that volume, and hosts read zeros with no error.

**Cause.** Credentials and group keys decided who may speak about a group, but nothing checked what was said. The store knew a volume by its id alone, so a replica could read, write or
free the volumes of any group on its node. And only a debug assertion kept the store from writing a checkpoint that recovery would refuse.

**Fix.**
- The store names a volume by its group and its id (`ImageId`), and the node adds the group to every change and query of a replica. A volume id from a peer can therefore name only a
  volume of that peer's own group. A table from volumes to groups was the other option. It would have let a thief claim a volume on a node before the rightful group was moved there.
- Every message is validated as it arrives (`crates/protocol/src/wire/validate.rs`): who may send it, ranges, alignment, order, the lengths of lists, and that counters have room to rise.
  That includes the log and the dirty maps inside a seal. An invalid message closes the connection. The matches and patterns name every variant and field, so a new one does not compile without a check.
- Messages are also validated before they are sent, and an invalid one is dropped. Otherwise a thief could raise a counter to its limit, and let two honest nodes close the connection that
  other groups share. The simulator fails if any honest message is invalid.
- The store checks a checkpoint before it writes it, also in a release build.

**Test.** `crates/tools/sim/tests/hostile`. `forgeries.rs` has the attacks, written with the project's own types. In `random.rs` a node, a gateway or a witness runs the real code while its group goes through
cuts, restarts, wiped disks and moves, and its messages are given hostile values on their way. Another group on the same nodes must answer every write within a second, and keep its data through a restart of everything.
`HOSTILE_SEEDS=100..10000` runs more seeds.

**Cost.** The checkpoint's format changes, by one group id for each volume. Each message is validated twice, and each checkpoint once more, in time that is linear in their size. A group has at most 128 shards.

**What remains.** A node is still trusted about its own groups. The manager still adopts the placements in a node's newer layout, because that is how it recovers from an old catalog, so a thief can put copies of its
group on any node. There it can use up disk space, journal bandwidth and the memory of dirty maps, as a host that writes can. It cannot reach the data of other groups.

**Review.** An independent review compared the bounds with what honest senders can produce. It found that [a chunk of zeros could have too many pieces](new-chunk-with-too-many-pieces.md), which is fixed.
In a lab with 12,000 groups and one more of 1,000 volumes, no message was refused through a failover, large trims, a resync, and the loss of the catalog and the witness's disk.
A later review compared the randomised tests with the messages that had been added since. It added contending writes, every change of a session, more failures and optional fields, diverged sets, tail limits and answers to promotions.
