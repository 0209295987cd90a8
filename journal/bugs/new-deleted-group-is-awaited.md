# New: after the deletion of a group that no node held, `wait` failed while one of its nodes was down

**How it showed.** An independent tester of the manager's fixes emptied both disks of a group and deleted it. Later a site was lost and the manager restarted. `wait witness` then failed, and named a node that "may hold a group that the catalog and the witness have forgotten".
No data is lost, and no host is affected.

**Cause.** Such a deletion leaves no tombstone, so that nothing is erased if a disk turns up. The gateways and the witness keep the group. Since [another fix](new-empty-witness-clears-a-node.md), a gateway's listing counts as a sign of a forgotten group on each unheard node.

**Fix.** The catalog records such a deletion with a mark that orders nothing. Neither a gateway's listing nor a witness's record of a marked group makes the manager wait for a node.
The mark goes if a node reports one of the group's volumes, or if the group is restored or adopted.

**Test.** `a_group_that_was_deleted_without_a_tombstone_is_not_awaited`, and the two tests that follow it.

**Cost.** The catalog has one more kind of record, which an earlier manager cannot read. Older catalogs and the format of backups are unaffected.

**What remains.** A backup has no marks, since the group may have turned up by the time of the restore. A manager that has lost its catalog therefore waits for those nodes again, as it does for any group that it may have forgotten.
