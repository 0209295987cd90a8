# E12: After a rollback or a snapshot in a cut, the resync replaced the only good copy of a block

**Found by** an independent test of a node's storage.

**How it showed.** A block rotted at the survivor, and gave `EIO` at both sites after the resync, although the joiner had had it. Either a rollback had brought the block back from a snapshot, or a host had written one of its sectors before and after a snapshot.

**Cause.** Both defences against spreading rot knew only of volumes. The joiner looked for a lost block's checksum in the volume and not in its snapshots.
The dirty log kept no record of single sectors for a block that was dirty in a snapshot, and forgot all of a deleted snapshot's. It also kept none for any clone once another had been made.

**Fix.** The joiner searches the volume's whole chain, and those of the volumes that it was cloned from. An image's written sectors include those that the joiner lacks in older snapshots, so the others are right in whichever order the layers are staged.
Joined layers are merged by blocks. A snapshot that was [restored during the split](E1-purged-origin-of-a-clone.md) is not erased while the copies lack blocks.

**Test.** The three tests of `last_copies.rs`. The simulator catches `SearchOnlyVolumes` and `ForgetSectorsAtSnapshot`.

**Cost.** A chunk with lost blocks may take one more read for each snapshot. Nothing is added to a write of whole blocks.

**What remains.** A rollback has the resync compare, which knows only whole blocks. If a block has also been written in part since, and rot takes the written sector, its other sectors are lost with it, as after any comparison.
Deleting a snapshot keeps the first 262,144 runs of written sectors of each volume, so that the shard is not held up.
