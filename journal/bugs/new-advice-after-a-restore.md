# After a restore, `status` gave advice that was wrong or harmful

**How it showed.** Independent testers of the operator's tools found three cases.
- A restore removed a node that had been added again since the backup, and that had the promoted copy. `status` suggested promoting the stale site, although `node add` would have recovered the data.
- After the restore of a group that had been deleted, `status` called its running nodes "not reporting", and said to bring them back or to mend the path to them.
- `status` said that no node held a group, although it had moved to a node that the catalog had forgotten.

**Cause.** The advice assumed that the catalog lists every node, and that a node which reports no copy is silent.

**Fix.** The advice for a group without a current copy names `node add` before a promotion, and an event names the nodes that a restore has removed.
If no node reports a restored group, its running nodes are said to have no copy, and the advice is to start and add the others. The warning that no node holds a group names the exception.

**Test.** `the_operator_is_told_to_add_a_node_that_a_restore_has_removed_again` and `running_nodes_that_lack_a_restored_group_are_not_called_silent`.

**Cost.** A copy has one more field in the API, `missing`.
