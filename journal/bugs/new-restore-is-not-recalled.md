# New: a restored catalog never reminded a running witness

**How it showed.** An independent tester of the operator's tools rebuilt the third site as the runbook says: the witness and the manager started on empty folders, and a current backup was restored. A former survivor that had missed a promotion then
served stale reads, and acknowledged a write that was lost when the promoted site returned. In a second case an older image was promoted without `--accept-older-image`.

**Cause.** A manager told a witness its last known states only at that witness's first call, when the catalog was still empty. A restore also ignored the backup's configuration if any copy served, even one in an older timeline,
and its watermarks and tail limits if the group had been reported.

**Fix.** A restore has every witness told again, ahead of any later order, and waits for those in reach. It takes the backup's configuration, watermarks and tail limits if no copy serves.
If the backup knows of a promotion that nothing else does, and the group serves or has a member that the backup does not know, the restore is refused while any node is silent. If all are heard, the promotion is left out, and an event says that its writes are lost.

**Test.** `a_running_witness_is_told_what_a_restored_catalog_knows` and `a_promotion_that_a_serving_copy_has_missed_is_restored_once_that_has_stopped`.

**Cost.** A restore can be refused, and a former survivor that was serving goes on until the operator has acted on that.

**What remains.** Until the restore, the witness and the manager know nothing of the promotion, as in [L24](L24-survivor-and-witness-both-old.md). So restore the catalog before a former survivor starts.
A backup with an abandoned promotion that is restored while no copy serves still stops the group, until the operator promotes. If nothing has told the manager of the present members either, and they have moved since, they cannot be promoted. `restore_revives_an_abandoned_promotion` shows the stop.
A promotion is left out wrongly if its copy has moved to a node that is off, and that neither the backup nor the manager's settings list. Nothing that the manager hears then knows of that node. `restore_misses_a_promotion_on_an_unlisted_node` shows it. One group's refusal holds up the whole restore.
A witness that the manager does not hear is told only once it is heard, and the restore does not fail for that.

**Review.** An independent tester made 1,692 restores into running clusters under faults, with no stale read. It found that the first version, `022a77cc`, stopped a healthy group if the backup had a promotion that had been abandoned since.
`a_restored_promotion_is_ignored_if_its_copy_is_heard_without_it` tests that. It also found the case of the unheard witness, and that [a standby was not told before a promotion](new-standby-promotes-an-older-image.md).
A second tester found that `8de5afa9`, which told the two cases apart by the counts of losses, dropped some live promotions in silence. The counts of two timelines cannot be compared, so the restore no longer guesses.
It and a third found that `515bf901` asked only the backup's members, told no witness of a promotion that a node had reported, and could bring back an abandoned one under which the present members could not be promoted.
`a_restored_promotion_is_not_ignored_while_a_node_that_may_have_been_given_it_is_silent` tests the first of those.
A fourth found that `f95f9650` refused a restore because a waiting copy named a member that had left since, and waited for a node that the backup had removed.
`a_promotion_is_restored_although_a_waiting_copy_names_a_member_that_has_left_since` tests the first. Nobody else has tried to break those two corrections.
