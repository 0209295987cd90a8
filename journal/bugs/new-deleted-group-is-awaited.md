# New: after the deletion of a group that no node held, `wait` fails while one of its nodes is down

**How it showed.** An independent tester of the manager's fixes emptied both disks of a group and deleted it. Later a site was lost and the manager restarted. `wait witness` then failed, and named a node that "may hold a group that the catalog and the witness have forgotten".
No data is lost, and no host is affected.

**Cause.** Such a deletion leaves no tombstone, so that nothing is erased if a disk turns up. The gateways and the witness keep the group. Since [another fix](new-empty-witness-clears-a-node.md), a gateway's listing counts as a sign of a forgotten group on each unheard node.

**Fix.** None yet. That fix stays, because the bug that it ended lost data. The catalog could record such a deletion with a mark that orders no erasure. That has not been tried.

**Test.** `known_issue_a_group_that_was_deleted_without_a_tombstone_is_awaited`.
