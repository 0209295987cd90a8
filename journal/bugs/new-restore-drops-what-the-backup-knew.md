# New: a restore left out the backup's fences, and which nodes keep diverged data

**How it showed.** An independent review found both by reading, and staged them in the manager's tests.
- A host was detached while one site ran alone. That site was lost, the catalog went back to before the detachment, and the newest backup was restored. After the promotion the host was attached again and could write, which breaks P10.
- The catalog was lost, and a backup was restored while a node with diverged data was down. `node check` said that its disk could be emptied, although the backup knew of that data.

**Cause.** A restore took nothing but the name for a volume that the catalog already listed. It dropped a group's last known state if the group was listed or in service.

**Fix.** The backup's fences are merged into every listed volume. The merge neither makes an exclusive volume shared nor repeats an `unfence`. A change of access takes its epoch from [the number of promotions and the clock](new-epochs-rest-on-the-clock.md), so it outranks those that a promotion has given up. Its keepers of diverged data are added, except those that have since reported none.

Four relatives were fixed with it. A listed group with no copy in service now takes the backup's members and writes at risk if those are newer; `status` had shown nothing at risk.
A keeper that had reported before the restore or adoption is now recorded. `group diverged --discard` succeeded without discarding anything if the manager had not heard the keeper since it started, and is now refused.
And a node stayed on record as a keeper after its data was gone, until its copy next changed.

**Test.** `a_backup_s_detachments_are_added_to_those_of_an_old_catalog`, `a_backup_tells_an_old_catalog_of_a_split_that_nobody_else_remembers`, `a_keeper_of_diverged_data_that_reported_before_a_restore_is_recorded`, `a_restore_brings_back_which_nodes_keep_diverged_data` and `a_new_manager_knows_of_the_diverged_data_of_a_node_that_it_has_not_heard`.

**Cost.** An old backup can name a keeper whose data has been discarded since. Until that node is heard or removed, `node check` and `--discard` are refused.
A volume that the catalog has as exclusive stays so, even if the backup knows that it was shared later, unless the manager has heard that from a member. Share it again. Once a volume's access has changed, a write's token is up to five bytes longer.

**What remains.** A fence that neither the backup nor any remaining node knows of is lost, as [the limits of fencing](../../docs/dev/fencing.md#the-limits-of-fencing) say.

**Review.** An independent review saw the first, fourth and fifth of those tests fail without the fix. It found that the merge was not always safe: a backup from a timeline that had been given up made a volume shared that the operator had since made exclusive.
The first remedy held only for a listed volume with a serving copy in the manager's hearing. A second review found two more holes, both because epochs were counted from the catalog's: a restore to an empty catalog
lifted the later fence, and a gateway that knew the given-up epoch went on treating the volume as shared after `volume set --access exclusive` had succeeded. It did so too for a volume that the promotion had left exclusive, so such a volume now gets an epoch above any that a gateway reports.
The tests from `give_up_changes` on in `crates/roles/manager/tests/manager/fences.rs` cover these. A third review staged them on real processes, and found that they [failed with a wrong clock](new-epochs-rest-on-the-clock.md).
