# `node check` passed a former survivor that had yet to save its diverged data

**How it showed.** By reading, and then in a test. A survivor was lost and the other site was promoted. `node check` then said that no group needed the survivor's disk, so the runbook had it emptied.
It had the only copy of the writes that the promotion gave up.

**Cause.** The [check](L17-only-current-copy-removed.md) knew only of diverged data that had been saved. A copy saves that when it returns, so one that was still down, or whose resync had not begun, had none.

**Fix.** The catalog records the nodes whose copies a promotion has left out, since the configuration forgets a copy that is replaced. It adds every other node that has not said that it has no copy, and a restore brings the record back. `node check` refuses such a node until it has been admitted, or has reported that it has no copy.
`node remove` is as it was, because it leaves the disk alone, and the node can be added again.

**Test.** `a_disk_that_a_promotion_left_out_may_be_emptied_only_after_it_has_returned`, which fails without the fix, and the three tests under Review.

**Cost.** The check also refuses a copy that was merely behind at the promotion, and a node that was unheard then, until it has returned. If its disk is dead, it returns on a new one, or is removed. A group's last known state has a new field, which an older catalog may lack.

**What remains.** As under L17, a catalog that is lost, or is from before the promotion, may not know of a copy that has been replaced, until its node is heard.

**Review.** An independent review ran the test without the fix, and found three ways round it. Each has a test that failed, with a real manager and scripted nodes. These fixes have had no independent review.
- A copy that was replaced before the promotion was not recorded: `a_node_that_was_unheard_at_a_promotion_may_be_emptied_only_after_it_has_reported`.
- A restore dropped the backup's record if the group was in service: `a_restore_brings_back_which_nodes_a_promotion_left_out`.
- A group that the catalog lacks was not checked: `a_disk_that_a_promotion_left_out_is_kept_while_the_catalog_lacks_its_group`.

By reading, no refusal is permanent: `node remove` does not use the record, and a node that starts on an empty folder leaves it. The runbook did not say so, and now does.

**Since 0.4** that remainder is gone: [an unheard node is never spare](../unheard-nodes.md).
