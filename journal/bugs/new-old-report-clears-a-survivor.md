# `node check` passed a former survivor on a report from before it had its copy

**How it showed.** An independent tester of recent fixes moved a copy to a node whose reports had just stopped reaching the manager. The node was admitted, went on alone, took a write and died, and the other site was promoted.
`node check` said that no group needed its disk, which had the only copy of that write.

**Cause.** A node stopped counting as left out by a promotion if its latest report listed no copy, however old that report was.

**Fix.** A report shows that a node has no copy of a group only if it is fresh, or if the node had by then applied the manager's latest order about that group. A node gets a copy only by such an order.
The tester suggested freshness alone. That would also keep every node that was merely down at a promotion, and never had anything to do with the group.
The same rule now decides whether a silent node may have a replaced copy with blocks that the members have lost. A node is released as soon as it reports again, or drops its copy.

**Test.** `a_report_from_before_a_node_had_its_copy_does_not_show_that_it_has_nothing_to_save`.

**Cost.** A node that was sent a group's layout after its last report fails `node check` after a promotion of that group, or while that group has lost blocks, until it reports again.

**What remains.** Nothing that is known.
