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

**What remains.** A manager knows of a node's diverged data only if it has heard that node since it started.
