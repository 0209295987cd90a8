# A clone that was made in a cut let the resync lose sectors from before it

**Found by** an independent test of rot during cuts.

**How it showed.** One sector of a block was written during a cut, and rotted at the survivor. After the resync the block's other sectors gave `EIO` at both sites. The block was either of a clone made in the cut, or of any volume if the origin of another clone was purged too.

**Cause.** A new clone is staged as its difference from its origin, so the loss of any origin had the whole shard compared. A comparison knows only whole blocks. A new clone never has a record of single sectors, since the joiner has nothing beneath it until its admission.

**Fix.** From version 19, the loss of an origin changes nothing in a dirty log whose resync has not begun.

**Test.** `a_clone_that_loses_its_origin_before_the_resync_costs_no_volume_its_written_sectors`.

While a copy is absent, each member records which sectors of a clone or a rolled-back volume have been written since (`dirty/restores.rs`). A source reads the other sectors of a lost block in the snapshot, and sends them as data (`node/resync/origin_sectors.rs`).
It is then repaired from the joiner. The record is apart from the dirty logs, so it outlasts comparisons. Checkpoints save it from version 19.
To have the joiner complete the block would have needed its store to put a snapshot beneath a staged layer, and a message that says which. To infer the written sectors from the rotten bytes is unsound, since a disk that drops a write leaves an older block there.

`a_clone_that_is_made_in_a_cut_keeps_the_unwritten_sectors_of_a_rotten_block` tests that.

**Cost.** A volume that is restored during a split has a second map of its written blocks until the split ends.

**What remains.** A member that is admitted during the split gets no such record. Nor does the record help once the snapshot has been erased.

**Review.** An independent review found that the source was not repaired until a host read those sectors, so the loss of the other site then cost them. The source now notes that it lacks them.
