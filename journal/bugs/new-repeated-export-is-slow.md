# Saving a large hole a second time held up all of a node's diverged data

**How it showed.** By reading, and then in a test. A replaced copy that cannot read a sector [saves its whole image again](L4-passing-read-error.md). With a hole of 16 TiB, the second save had not ended after two minutes.
One thread saves for all groups, so every resync that had data to save would have waited.

**Cause.** To learn whether it had a range of zeros already, the writer looked up each of its sectors.

**Fix.** It counts the sectors that it has in the range.

**Test.** `a_large_hole_that_comes_again_is_not_looked_up_sector_by_sector`, which now takes under a second.

**Cost.** None.

**What remains.** Nothing that is known.

**Review.** An independent review read the change, checked that no sector can count both as saved and as lost, and ran the test with the fix.
