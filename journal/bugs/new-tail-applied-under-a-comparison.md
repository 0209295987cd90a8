# A replaced copy changed the image on which a comparison rested

**How it showed.** An independent review suspected it from the code, and a staged history then left two members with different data.
A copy that was merely behind at a promotion began a resync by comparison, with writes in the tail of its log. A move replaced it, and the configuration forgot it. It applied its tail in order to save its whole image.
It got its placement back before it was dropped, from a source that had missed the layout without it. That source resumed the layer, and never sent the blocks that had been equal before the tail was applied.

**Cause.** A layer is relative to the joiner's store, but the export of a whole image changed the store and left the layer resumable.

**Fix.** When the export applies a tail, it sets the layer aside and begins one with an id that no source knows. A joiner whose image has come to count as unique does the same before it resumes a layer, so no tail is applied under a running attempt.

**Test.** `a_comparison_is_not_resumed_once_a_replaced_copy_has_applied_its_tail` fails without the first part, and `a_replaced_copy_does_not_apply_its_tail_under_a_running_comparison` without the second. It has not been run on real processes.

**Cost.** Such a copy begins its comparison again, once.

**What remains.** Nothing is known.
