# A replaced copy was dropped with the last good copy of a snapshot's block

**Found by** an independent test of rot and repair.

**How it showed.** A block that only a locked snapshot had rotted, while the other site's node was away and was rebuilt elsewhere. That node returned, saved the volume's newer block in its place, and dropped its copy.

**Cause.** The members report a snapshot's lost sectors as its volume's, and the copy read only the volume.

**Fix.** It saves those sectors from each snapshot that does not share them with the next image. For a clone that it lacks, it reads the volume that was cloned.
Reporting them by image would not do, since the copy may have the block under another image than the members.

**Test.** `a_replaced_copy_saves_a_lost_block_that_only_a_snapshot_has`.

**Cost.** Diverged data may have several versions of a lost sector, but no more than the copy stored.
