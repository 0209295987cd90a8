# A promotion discards a staged block that the promoted image has lost

**How it showed.** By reading, and then in a test. A block had rotted on a copy that was out. Its resync compared the images, and so staged that block. The survivor was then lost, and the copy was promoted.
The block gave errors, although the staged layer had held the same data intact.

**Cause.** A promotion discarded the staged layer, because it has writes that are out of order with the image. Nothing was saved from it first, as it is [before a resync or a drop](L2-resync-spreads-loss.md).

**Fix.** The promotion sets the layer aside, and no source can resume it. The copy then reads the layer, and its image wherever the layer has data (`node/resync/abandoned.rs`).
It saves as diverged data what the layer has of sectors that the image cannot read, and frees the layer once that is durable. The promotion waits for none of this, and a restart begins the search again.
If the copy is resynced or dropped before the search has ended, the layer is treated like any other that was set aside.
A staged sector may be newer than the promoted moment, so the image is repaired only from a staged block that has the checksum of the lost one. The repair leaves out what hosts have written since the image was read.

Two other ways were considered. Saving before the promotion would let a full disk hold it up, and waiting for a scrub would keep the layer until the whole image had been read.

**Test.** `a_promotion_saves_the_staged_sectors_that_the_promoted_image_has_lost` was the known issue. The three tests after it in `lost_sectors/moves.rs` cover a sound image, a save that waits through a restart, and a resync before the search has ended. `a_promoted_copy_saves_the_staged_block_that_its_image_has_lost` runs real processes.
`a_promotion_repairs_the_image_from_the_staged_blocks_that_have_its_checksums_and_no_others` and `that_repair_spares_a_write_that_lands_while_the_image_is_read` cover the repair.

**Cost.** After a promotion the copy reads what was staged, and as much of its image, 1 MiB at a time. The layer keeps its space until then, and for as long as the node has no room to save a sector that it has found.
A sector that a sibling can still supply, or that is repaired, is saved too. The journal has a new record, and the checkpoint has changed.

**What remains.** If the staged block differs from the lost one, or the image has [lost the checksum too](L2-resync-spreads-loss.md), hosts get errors for the sector until the operator writes it back. A staged sector that the disk still fails to read after 20 more tries in all is kept and saved later, [as in a resync](L4-passing-read-error.md).

**Review.** An independent review found no fault. It ran the `lost_sectors` tests, and restarted the promoted copy in each of the 60 ms after the layer was set aside. In 55 runs the layer was freed, the lost sectors were saved, and the staged writes that it checked were not in the image.
The other five stop between the record that frees the layer and its change to the store. The test cluster does not replay such changes, as recovery does, so that step was only read.
The review also only read a second promotion, a drop or a deleted volume during the search, failed reads of the layer, and the real store's handling of the layer. It ran no simulator seeds.
