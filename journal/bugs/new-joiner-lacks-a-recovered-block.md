# A joiner was admitted without a block that its source could read again

**How it showed.** In seed 11194764 of the simulator's `decay`, on `0949e7ec`. The only member could not read a block, and sent it to a joiner as lost. It could read the block 11 ms later, and the joiner was still admitted without it.

**Cause.** A block that has been sent as lost is not read again before the seal. We have not traced why it became readable, or whether the joiner fetches it after its admission.

**Fix.** None has been tried.

**Test.** `known_issue_a_joiner_is_admitted_without_a_block_that_can_be_read_again`, which replays the seed. The simulator does not excuse it.

**What remains.** All of it. It has had no review.
