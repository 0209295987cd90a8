# An image that a promotion had given up was offered as one from the split

**How it showed.** Site a wrote alone and was lost, and site b was promoted. Site a returned, and site b was lost before the resync had ended. The promotion of site a said only that the volumes go back to the time of the first promotion.
But it brought back the writes that had been given up. One more promotion, of site b, then lost writes from long before the time that it named.

**Cause.** The copies that a promotion leaves out were recorded as a site that leaves at that moment. Their images are not the group's image of that moment.

**Fix.** An image from an earlier timeline, whose copy a promotion left out or passed over, counts as an older image of unknown age. Its promotion needs `--accept-older-image`.

**Test.** `an_image_that_a_promotion_gave_up_is_promoted_only_as_an_older_one`.

**Cost.** To undo a promotion, the operator needs that flag too.

**Review.** An independent review saw the test fail without the fix, and found no wrong statement by reading. The flag is also needed if the earlier promotion happened to lose nothing.
