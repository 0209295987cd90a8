# New: the last image could not be promoted after the restore of a backup from before its move

**How it showed.** An independent tester of the operator's tools took a backup of a group with an exclusive volume, and moved one copy. That copy dropped out, and then all the others and the catalog were lost.
After the restore, `group promote` always said that the nodes had yet to hear which hosts are fenced, although the node ran and reached the manager.

**Cause.** No layout is sent from a restored record until a node has reported its own, and a promotion waits for the layout, which holds the fences.
The manager took layouts only from the record's nodes, the members and the fallbacks. This node was none of those.

**Fix.** While a record is restored, the manager also takes the layout of any copy that the configuration lists as absent. A newer layout still replaces it later.

**Test.** `the_last_image_gets_its_fences_after_the_restore_of_a_backup_from_before_its_move`.

**Cost.** None is known.

**What remains.** A node that neither the record nor the configuration lists is still not believed.
