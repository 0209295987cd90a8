# `node check` cleared the only current copy after the third site had been rebuilt

**How it showed.** An independent tester of the operator's tools let site a go on alone, stopped both nodes of the group, and started the witness and the manager on empty folders.
`node check` said that no group needed the survivor's disk, and the wipe that follows lost an acknowledged write. `wait in-sync` passed too, while the group was down.

**Cause.** The fix of [L17](L17-only-current-copy-removed.md) took any witness's report as a list of all groups. A witness on an empty folder knows only what running nodes have told it, and one on an old folder only what it knew then.

**Fix.** A witness's report is no longer enough. `node check` and `node remove` accept a node that this manager has not heard only if it has heard every node of the other site, where each group has a copy.
Those nodes may have lost their disks, so the node is also refused if a gateway has a forgotten group on it that is not heard to serve. `wait in-sync`, `wait settled` and `wait witness` follow the same rule.
The tester also suggested believing a witness whose folder is older than the catalog. That was rejected, because both may come from one old backup.

**Test.** `an_empty_witness_does_not_show_that_an_unheard_node_holds_nothing` and `an_unheard_node_is_kept_if_only_a_gateway_remembers_its_group`.
On real processes, `an_empty_witness_is_not_ready_for_the_groups_of_nodes_that_are_down`.

**Cost.** If a manager starts while a node of each site is down, `wait` fails and neither node passes `node check`, until one of them reports or is removed with `--accept-data-loss`. No volume could be created in that state before either.
The loss of one node or one site changes nothing, even if the manager is lost with it.

**What remains.** The catalog and the witness have forgotten the group, its copies at the other site have lost their disks or are on nodes that the catalog has forgotten too, and no gateway that knows it is heard.
Every process that the manager hears is then as it would be if the group had never existed. Only refusing every unheard node would close that, and a node whose disk is dead could then never pass after a manager's restart.
`known_issue_an_unheard_node_is_let_go_if_all_that_are_heard_have_forgotten_its_group` shows the case.

**Review.** An independent tester of this fix found that it had dropped the old rule instead of adding to it: with the other site's disks emptied and a sound witness not yet started, `node check` passed the survivor.
It again needs a witness or all the other nodes as well. `an_unheard_node_is_kept_while_no_witness_has_been_heard` tests that.

**Since 0.4** that remainder is gone: [an unheard node is never spare](../unheard-nodes.md).
