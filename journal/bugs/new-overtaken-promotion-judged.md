# The simulator called an image old after a promotion that never served

**How it showed.** On `c0a96ebf`, seed 30470423 of `aftershocks` failed with "P2 an older image was promoted unannounced". Nodes 0 and 2 left together with site a, and site b then lost both disks.
The operator promoted site a through one witness, which took node 0 alone. The operator saw no result, and asked the other witness, which took nodes 0 and 2.
Node 0 accepted the first promotion, but promised the second witness before it heard that the first was active. Both promotions became active, and the copies came under the second alone.

**Cause.** The checker was wrong, and no write was lost that the first promotion had not announced. It took node 2 to have missed the writes of the first promotion. There were none, and there could be none later.
A copy accepts a proposal only while it has the proposer's active configuration, so node 0 would have refused the second promotion once it had come under the first. After it has accepted the second, news of the first leaves it stale.

**Fix.** The checker judges a copy without a promotion that was overtaken: no member has come under it, and each of its shards has a member in the new promotion. The copy is still held against every earlier configuration.

**Test.** `a_copy_misses_nothing_in_a_promotion_that_was_overtaken` stages the history. `a_copy_that_may_have_missed_writes_is_older_after_any_promotion` shows that the check still fails if the first promotion has served or still could, or if the copy left before it.
`a_copy_that_accepts_a_later_promotion_is_no_member_of_the_earlier` tests the acceptor. With this change alone on `c0a96ebf`, the seed passes.

**Cost.** None. The protocol and the seeds are unchanged.

**What remains.** The checker still objects if a member hears of the first promotion after it has accepted the second, or if the two have no member in common, even where nothing was written. No seed has shown either.

**Review.** An independent review found that the old check was wrong, but that the new one passed a promotion of both sites' copies after an overtaken one. Such a promotion is again judged against the whole history,
which `a_promotion_of_both_sites_is_older_after_one_that_was_overtaken` tests.
Another review read that change, and found that a promotion of both sites is judged exactly as it was before the fix.
