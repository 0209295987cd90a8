# New: a restored catalog never reminded a running witness

**How it showed.** An independent tester of the operator's tools rebuilt the third site as the runbook says: the witness and the manager started on empty folders, and a current backup was restored. A former survivor that had missed a promotion then
served stale reads, and acknowledged a write that was lost when the promoted site returned. In a second case an older image was promoted without `--accept-older-image`.

**Cause.** A manager told a witness its last known states only at that witness's first call, when the catalog was still empty. A restore also ignored the backup's configuration if any copy served, even one in an older timeline,
and its watermarks and tail limits if the group had been reported.

**Fix.** A restore has every witness told again, ahead of any later order, and waits for those in reach. It takes the backup's configuration, watermarks and tail limits if no copy serves, or only a survivor that the promoted copies have not joined since.

**Test.** `a_running_witness_is_told_what_a_restored_catalog_knows` and `a_restored_promotion_outranks_a_serving_copy_that_has_missed_it`.

**Cost.** A restore can stop a former survivor that was serving, until the promoted site returns or the operator promotes again.

**What remains.** Until the restore, the witness and the manager know nothing of the promotion, as in [L24](L24-survivor-and-witness-both-old.md). So restore the catalog before a former survivor starts.
A witness that the manager does not hear is told only once it is heard, and the restore does not fail for that.

**Review.** An independent tester made 1,692 restores into running clusters under faults, with no stale read. It found that the first version, `022a77cc`, stopped a healthy group if the backup had a promotion that had been abandoned since.
`a_restored_promotion_is_ignored_if_its_copy_has_joined_the_survivor_since` tests that. It also found the case of the unheard witness, and that [a standby was not told before a promotion](new-standby-promotes-an-older-image.md).
