# New: a restored catalog never reminded a running witness

**How it showed.** An independent tester of the operator's tools rebuilt the third site as the runbook says: the witness and the manager started on empty folders, and a current backup was restored. A former survivor that had missed a promotion then
served stale reads, and acknowledged a write that was lost when the promoted site returned. In a second case an older image was promoted without `--accept-older-image`.

**Cause.** A manager told a witness its last known states only at that witness's first call, when the catalog was still empty. A restore also ignored the backup's configuration if any copy served, even one in an older timeline,
and its watermarks and tail limits if the group had been reported.

**Fix.** A restore has every witness told again, ahead of any later order, and waits for those in reach. It takes the backup's configuration, watermarks and tail limits if no copy serves.
If copies serve without a promotion that the backup knows of, and a promoted node is silent, the restore is refused: the operator starts that node or stops the serving ones. If those nodes are all heard, they decide.

**Test.** `a_running_witness_is_told_what_a_restored_catalog_knows` and `a_promotion_that_a_serving_copy_has_missed_is_restored_once_that_has_stopped`.

**Cost.** A restore can be refused, and a former survivor that was serving goes on until the operator has acted on that.

**What remains.** Until the restore, the witness and the manager know nothing of the promotion, as in [L24](L24-survivor-and-witness-both-old.md). So restore the catalog before a former survivor starts.
A witness that the manager does not hear is told only once it is heard, and the restore does not fail for that.

**Review.** An independent tester made 1,692 restores into running clusters under faults, with no stale read. It found that the first version, `022a77cc`, stopped a healthy group if the backup had a promotion that had been abandoned since.
`a_restored_promotion_is_ignored_if_its_copy_is_heard_without_it` tests that. It also found the case of the unheard witness, and that [a standby was not told before a promotion](new-standby-promotes-an-older-image.md).
A second tester found that `8de5afa9`, which told the two cases apart by the counts of losses, dropped some live promotions in silence. The counts of two timelines cannot be compared, so the restore no longer guesses.
