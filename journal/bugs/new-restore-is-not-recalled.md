# New: a restored catalog never reminded a running witness

**How it showed.** An independent tester of the operator's tools rebuilt the third site as the runbook says: the witness and the manager started on empty folders, and a current backup was restored. A former survivor that had missed a promotion then
served stale reads, and acknowledged a write that was lost when the promoted site returned. In a second case an older image was promoted without `--accept-older-image`.

**Cause.** A manager told a witness its last known states only at that witness's first call, when the catalog was still empty. A restore also ignored the backup's configuration if any copy served, even one in an older timeline,
and its watermarks and tail limits if the group had been reported.

**Fix.** A restore has every witness told again, ahead of any later order, and waits for those in reach. It takes the backup's configuration, watermarks and tail limits if no copy serves.
If the backup knows of a promotion that nothing else does, the promotion stands, and the witness stops a former survivor that is serving. The command says so, and fails if that copy still serves after 10 s. There are three exceptions:
- A copy at the promoted site has been admitted to the old timeline since the promotion. The catalog keeps the admissions that the promotion inherited, so it can tell. If the backup lacks those, because its manager did not see the promotion or a later one followed, a serving group counts as rebuilt if its absent site has any admission that the backup does not.
- The group serves at both sites, or serves while the node of every promoted member has been removed or reports a copy without the promotion. An empty node is not enough, since its copy may have moved.
- The backup does not know the present members, so that they could not be promoted if the promoted copies are lost.

In those the restore is refused while any node is silent. If all are heard, the promotion is left out, and an event says that its writes are lost.

**Test.** In the manager's `failures.rs`, the tests from `a_running_witness_is_told_what_a_restored_catalog_knows` to `a_restored_promotion_is_not_ignored_while_a_node_that_may_have_been_given_it_is_silent`.
On real processes, `a_former_survivor_that_a_restore_has_stopped_gets_the_promoted_sites_data` and `a_former_survivor_that_a_restore_has_stopped_can_be_promoted`.

**Cost.** A restore can be refused. If the promoted site is gone for good, a restore stops the former survivor until the operator promotes it with `--accept-older-image`. The catalog's record of a promoted group has one more field, which older records may lack.

**What remains.** Until the restore, a former survivor serves old data. `former_survivor_serves_before_the_restore` shows it. No fix is possible, because every running process sees the same in these two histories:
1. Site b is down. The survivor restarts, and the witness and the manager start on empty folders. The group [must serve](../../docs/dev/availability.md#what-costs-availability), and the manager may not be on the path of recovery.
2. The same, but site b was promoted, and went down again, while the survivor was off.

In the three exceptions a former survivor goes on until the operator acts on the refusal. There is no refusal if the promoted copy has moved to a node that is off, and that neither the backup nor the manager's settings list, or that only the backup lists, as removed.
`restore_misses_a_promotion_on_an_unlisted_node` shows it. The manager then hears just what it does if the promoted site was destroyed, and in that history a restore must not stop a healthy group.

A backup with an abandoned promotion still stops the group until the operator promotes, if the manager has heard nothing of the rebuilding. That looks like any restore while the nodes are down. `restore_revives_an_abandoned_promotion` shows it.
If the present members have moved since, they cannot be promoted. The rebuilding also goes unnoticed while no copy serves if the backup's manager did not see the promotion happen, or a later promotion followed.

If the promoted copy has moved to a node that the backup has as removed, and no process that is heard knows of its return, the restore stops the former survivor and removes that node again. The group waits until `node add` is repeated, as [`status` and an event say](new-advice-after-a-restore.md).
One group's refusal holds up the whole restore, as `known_issue_the_refusal_of_one_group_holds_up_the_whole_restore` shows. A witness that the manager does not hear is told only once it is heard. The restore fails for that only if a former survivor is heard to serve.

**Review.** An independent tester made 1,692 restores into running clusters under faults, with no stale read. It found that the first version, `022a77cc`, stopped a healthy group if the backup had a promotion that had been abandoned since.
`a_restored_promotion_is_ignored_if_its_copy_is_heard_without_it` tests that. It also found the case of the unheard witness, and that [a standby was not told before a promotion](new-standby-promotes-an-older-image.md).
A second tester found that `8de5afa9`, which told the two cases apart by the counts of losses, dropped some live promotions in silence. The counts of two timelines cannot be compared, so the restore no longer guesses.
It and a third found that `515bf901` asked only the backup's members, told no witness of a promotion that a node had reported, and could bring back an abandoned one under which the present members could not be promoted.
`a_restored_promotion_is_not_ignored_while_a_node_that_may_have_been_given_it_is_silent` tests the first of those.
A fourth found that `f95f9650` refused a restore because a waiting copy named a member that had left since, and waited for a node that the backup had removed.
`a_promotion_is_restored_although_a_waiting_copy_names_a_member_that_has_left_since` tests the first.
A fifth found a regression in each of those two corrections, `a484854f`. A node that had been added again since the backup was not waited for, so a live promotion was left out. That correction has been undone.
And a promotion was brought back over members that only the witness had reported, and that could then not be promoted. Each shard must now have a member that the backup knows.
A sixth found that a restore stopped a rebuilt group that was serving at one site, if the backup lacked the inherited admissions and the manager had restarted since the other site went down.
`a_restore_does_not_stop_a_rebuilt_group_if_the_backup_lacks_the_fork_from_its_timeline` tests that. With such a backup, a former survivor is taken for a rebuilt group too, if a copy at the promoted site has been admitted again since the promotion.
`known_issue_a_backup_without_the_fork_takes_a_former_survivor_for_a_rebuilt_group` shows that.

**Later.** In 0.4 [a witness waits when it is unsure](../waiting-when-unsure.md). That entry says what still remains.
Copies that have moved since can now be promoted. The witness offers a copy that the configuration does not list, as an image of unknown age, if the site or the shard has no other. The manager takes the layout from it.
