# A copy whose log was longer than the witness knew saved nothing after a promotion

**How it showed.** Seed 30470161 of `aftershocks` failed at c0a96ebf with "P2 diverged data was not saved". A copy was removed with 40 entries, of which the witness knew 34.
The survivor then lost its disk, and a damaged copy with 39 entries was promoted with `--accept-older-image`. The first copy had the acknowledged write at 40, and a resync overwrote it without saving it.

**Cause.** The witness marks a copy as passed over if the promoted log ends before the point at which that copy left. That point is only a lower bound, but a copy without the mark took itself for merely behind.

**Fix.** A copy from before a promotion also saves its data if its own log goes beyond that bound.

**Test.** `a_copy_whose_log_is_longer_than_the_witness_knew_saves_its_writes`, which fails without the fix.
The seed's trace with the fix is the same until that resync begins, and the copy then saves the block.

**Cost.** The copy does not know where the promoted log ended. So one that left under load may save old blocks although it was only behind, or its whole image if it is replaced, and `status` shows diverged data until that is discarded.
This happens only after a promotion.

**What remains.** Nothing is known.

**Review.** An independent review found a second way. The promoted copy had left first, with a long tail that the members never had. Its log ended beyond the other copy's bound, so that copy was not marked, and saved nothing.
The witness now counts the promoted log only as far as it is known to have been committed. The test is `a_copy_saves_its_writes_although_the_promoted_log_is_longer`.
