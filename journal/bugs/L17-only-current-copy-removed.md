# L17: `node remove`, and the runbook's check before a wipe, accepted the node that had the only current copy

**How it showed.** A group ran on one site, and the manager lost its path to the serving node. Once that node was listed as lost, `node remove` succeeded, and the wipe that follows lost acknowledged writes.
Separately, the runbook allowed a doubtful disk to be emptied if no group was `unavailable`. A survivor that still runs passes that check, and so does one that stopped a second ago.

**Cause.** `node remove` skipped every check for a lost node. The runbook asked whether the groups serve, and not whether they serve without that node.

**Fix.** `rules/spare.rs` has one rule for both: every shard of which the node has a copy must be in sync on another node, and the node must keep no diverged data. It covers groups that the catalog has forgotten, and
an old copy that a promotion would need. `node remove` applies it, unless a lost node's data is given up with `--accept-data-loss`. The new `node check` applies it to a stopped node, using only reports that were gathered
a lease after the command began. The runbook and its drill use that command, and the runbook keeps the old folder until the new copy has been verified.

**Test.** `a_lost_node_with_the_only_current_copy_is_removed_only_if_the_loss_is_accepted` and `a_disk_may_be_emptied_only_if_its_node_is_stopped_and_its_groups_serve_without_it`.
The reproduction of the runbook's fault has the old check written into it, so unmodified it still loses 100 of 100 writes. An adapted version, which stops the node and runs `node check`, is stopped by that check and loses none.

**Cost.** One new command, route and flag. The lost nodes of a group that does not serve are removed only with the flag.

**Review.** An independent review found two cases in which `node check` passed wrongly, and `node remove` shared the rule. The members had lost blocks that the absent node might have, which `status` itself said.
Or the catalog was empty, and the manager had heard nobody who could say what the node holds. Both are now refused, and are tested by `an_absent_copy_is_kept_while_the_members_have_lost_blocks` and
`a_manager_that_cannot_know_what_a_node_holds_does_not_let_it_go`. As a cost, a shard with blocks that are lost at every copy fails the check until they have been written again.

A manager that had not heard a node since it started knew neither of its diverged data nor of a copy that had been replaced, and let it go. The catalog now records which nodes keep diverged data, and `group diverged` does not call
the set complete without them. A node that has not been heard is also kept while any group has lost blocks, whether or not it ever had a copy. The tests are `a_new_manager_knows_of_the_diverged_data_of_a_node_that_it_has_not_heard` and
`a_node_that_a_new_manager_has_not_heard_is_kept_while_any_members_have_lost_blocks`.

**What remains.** If the catalog is also older than a node's diverged data, nothing that the manager can reach knows of that data until the node is heard. No fix is possible: a history in which the node
saved nothing gives the manager the same catalog and the same reports. `known_issue_an_old_catalog_does_not_know_of_the_diverged_data_of_an_unheard_node` shows it.

**Review of the rules for unheard nodes.** An independent review saw both tests fail without them, and found no fault. `node remove --accept-data-loss` still removes such a node once it counts as lost.

**Since 0.4** that remainder is gone: [an unheard node is never spare](../unheard-nodes.md).
