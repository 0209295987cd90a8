# A copy that was newer than the promoted image, and was replaced while away, saved no diverged data

**How it showed.** The simulator reported that a write which a promotion with `--accept-older-image` had given up was in no diverged data, although a sound copy had it and returned.

**Cause.** The promotion marks such a copy as passed over, in the configuration's list of absent copies. A later rearrangement took the copy off that list, because the layout no longer wanted it.
The copy then took itself for merely behind, and was resynced or dropped.

**Fix.** A copy from an earlier timeline that the configuration does not list at all saves its data too.

**Test.** The two tests in `crates/protocol/tests/histories/passed_over.rs`, for a copy that is dropped and for one that is resynced. Both fail without the fix.

**Cost.** Such a copy may have been merely behind. It then saves an image that nobody needs, and `status` shows diverged data until that is discarded.

**What remains.** Nothing is known.

**Review.** An independent review read this and ran its tests. It found no fault.
A second review staged a neighbouring case, and found that [a member which a promotion had left out](new-left-out-member-dropped-unsaved.md) was still dropped without saving.
