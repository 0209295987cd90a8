# A replaced copy saved nothing if a promotion came while it was kept

**How it showed.** By reading, and then in a test. Site a wrote alone with two copies. One was replaced, returned, and [waited for its replacement](new-replaced-copy-dropped-early.md).
Its sibling was then lost, and site b was promoted. The replaced copy had the only copy of acknowledged writes, and was dropped without saving them.

**Cause.** A replaced copy decided once, when it could first have been dropped, whether its whole image had to be saved. It kept that answer for as long as it waited, which can be a whole rebuild.

**Fix.** It decides again whenever the group's timeline has changed. That replaces a special case for shards that have started again.

**Test.** `a_replaced_copy_saves_its_writes_after_a_promotion_that_comes_while_it_is_kept`, which fails without the fix. A copy now waits for its replacement as a vacating one, which decides nothing, so the test keeps it by a failed read.

**Cost.** A second promotion makes a copy that is saving its whole image read it again from the start.

**What remains.** Nothing is known.

**Review.** An independent review saw the test fail without the fix, after copies had begun to wait as vacating ones, so the fix is still needed. It read the paths that begin, repeat and discard the export, and found no fault. It staged no new history.
