# `node check` passed a former survivor that had yet to save its diverged data

**How it showed.** By reading, and then in a test. A survivor was lost and the other site was promoted. `node check` then said that no group needed the survivor's disk, so the runbook had it emptied.
It had the only copy of the writes that the promotion gave up.

**Cause.** The [check](L17-only-current-copy-removed.md) knew only of diverged data that had been saved. A copy saves that when it returns, so one that was still down, or whose resync had not begun, had none.

**Fix.** The catalog records the nodes whose copies a promotion has left out, since the configuration forgets a copy that is replaced. `node check` refuses such a node until it has been admitted, or has reported that it has no copy.
`node remove` is as it was, because it leaves the disk alone, and the node can be added again.

**Test.** `a_disk_that_a_promotion_left_out_may_be_emptied_only_after_it_has_returned`, which fails without the fix.

**Cost.** The check also refuses a copy that was merely behind at the promotion, until it has returned. A group's last known state has a new field, which an older catalog may lack.

**What remains.** As under L17, a catalog that is lost or restored may not know of a copy that has been replaced since the promotion, until its node is heard.

**Review.** None yet.
