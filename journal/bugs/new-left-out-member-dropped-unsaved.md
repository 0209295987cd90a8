# A member that a promotion had left out saved nothing if it was replaced

**How it showed.** In an independent review of [a related fix](new-replaced-copy-forgets-it-was-passed-over.md). A disk that had gone back unnoticed was promoted, and the other site's copy was replaced while it was away.
It returned with the only copy of an acknowledged write, and was dropped without saving it.

**Cause.** Such a member saved its data before a resync. The test before a drop was written separately, and left it out.

**Fix.** Both use one test.

**Test.** `a_member_that_a_promotion_left_out_saves_its_writes_before_it_is_dropped`, which fails without the fix.

**Cost.** Such a copy saves its whole image even if it was no newer, and `status` shows diverged data until that is discarded.

**What remains.** Nothing is known.

**Review.** An independent review read this and ran its test. It found no fault.
