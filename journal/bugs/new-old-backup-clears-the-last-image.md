# After the restore of an old backup, `node check` cleared a group's last image

**How it showed.** An independent tester of the operator's tools took a backup, moved site b's copy, and stopped its new node. The survivor's disk and the catalog were then lost, and the backup restored.
`node check` and `node remove` passed the new node, which had the only image. `status` said that no node held the group, and `group delete` took it out.

**Cause.** The rules looked at the record's placements and the configuration's members. The record was old, no node with a newer layout reported, and the copy was absent and so no member.

**Fix.** A node that may have a copy which it has not reported is refused while any shard has no copy in sync. The tester suggested counting the configuration's absent copies, but the witness's folder may be as old as the backup.
A group counts as held nowhere only once the nodes of its absent copies have been heard too, and every other node has reported since the manager started, because the witness may have forgotten the move as well.

**Test.** `the_last_image_is_kept_after_the_restore_of_a_backup_from_before_its_move` and `a_group_is_not_held_nowhere_while_a_node_that_it_may_have_moved_to_is_unheard`.

**Cost.** While any group is down, a node that this manager has never heard fails `node check`, and is removed only with `--accept-data-loss`. Until it is heard or removed, a group whose disks are empty cannot be deleted.

**What remains.** If the witness has forgotten the move, and the catalog the new node too, the manager cannot tell the group from one that no node holds. `status` [names both possibilities](new-advice-after-a-restore.md), and `group delete` takes it out of the catalog. That erases nothing, and `catalog restore` or `catalog adopt` brings it back.
