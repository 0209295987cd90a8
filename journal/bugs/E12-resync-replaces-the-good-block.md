# E12: After a rollback or a snapshot in a cut, the resync replaced the only good copy of a block

**Found by** an independent test of a node's storage.

**How it showed.** A block rotted at the survivor, and gave `EIO` at both sites after the resync, although the joiner had had it. Either a rollback had brought the block back from a snapshot, or a host had written one of its sectors before and after a snapshot.

**Cause.** Both defences against spreading rot knew only of volumes. The joiner looked for a lost block's checksum in the volume and not in its snapshots.
The dirty log kept no record of single sectors for a block that was dirty in a snapshot, and forgot all of a deleted snapshot's. It also kept none for any clone once another had been made.

**Fix.** The joiner searches the volume's whole chain, and those of the volumes that it was cloned from. An image's written sectors include those that the joiner lacks in older snapshots, so the others are right in whichever order the layers are staged.
Joined layers are merged by blocks. A snapshot that was [restored during the split](E1-purged-origin-of-a-clone.md) is not erased while the copies lack blocks.

**Test.** The three tests of `last_copies.rs`. The simulator catches `SearchOnlyVolumes` and `ForgetSectorsAtSnapshot`.

**Cost.** A chunk with lost blocks may take one more read for each snapshot. Nothing is added to a write of whole blocks.

**Blocks that were written in part.** A rollback had the whole shard compared, which knows only whole blocks. From version 19, one that comes before the resync has only its own volumes compared, and all snapshots and other volumes keep their written sectors.
What is written after a rollback is [completed from the snapshot](new-clone-in-a-cut-loses-old-sectors.md). `a_rollback_in_a_cut_costs_no_image_the_unwritten_sectors_of_a_rotten_block` tests all three.

**What remains.** Once a resync has begun, the written sectors are relative to its staged layer. A rollback or a lost origin sets that whole layer aside, and the record goes with it. To keep it, a joiner would have to set single volumes aside.
Deleting a snapshot keeps the first 262,144 runs of written sectors of each volume, so that the shard is not held up.
