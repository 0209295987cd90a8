# A promotion discards a staged block that the promoted image has lost

**How it showed.** By reading, and then in a test. A block had rotted on a copy that was out. Its resync compared the images, and so staged that block. The survivor was then lost, and the copy was promoted.
The block gave errors, although the staged layer had held the same data intact.

**Cause.** A promotion discards the staged layer, because it has writes that are out of order with the image. Nothing is saved from it first, as it is [before a resync or a drop](L2-resync-spreads-loss.md).
A resync by dirty map stages only blocks that were written after the split, which the promotion gives up anyway.

**Fix.** None, and none has been built. Two ways were considered. The copy could record the damage that a comparison finds, and save what is staged of it before it accepts a promotion, but a disk with no room must not hold that promotion up.
Or the promotion could set the layer aside until a scrub has ended, and the member could save what it has of the sectors that are found lost.

**Test.** `known_issue_a_promotion_discards_a_staged_sector_that_the_promoted_image_has_lost`, which is expected to fail.

**Cost.** None.

**What remains.** The block is lost unless the survivor's disk returns. It takes rot, a resync by comparison, and the loss of the survivor during that resync.

**Review.** None.
