# The simulator took a joiner's old image for a copy of a block that had rotted everywhere

**How it showed.** Seed 121201583 of `mixed` on `470afde0` failed with "P9 a false error". A calamity rotted the same block at a survivor and in the staged layer of a joiner.
It struck after the witness had admitted the joiner, and 2 ms before the joiner heard of that. A read of the block then failed as lost.

**Cause.** The error was true, since both copies of that write had rotted. The checker looks for a readable copy among the members whenever a disk is harmed. It read the joiner's old image,
which had the zeros from before the write, and counted those as a copy.

**Fix.** The checker does not count a member's sector if its value is out of date and the member cannot read that sector in its staged layer. It still counts an old image's sector that is current,
so a resync that replaces one with a lost sector still fails. To look again after the admission would have excused that.

**Test.** With that change alone on `470afde0` the seed passes. Later changes reshuffle the seeds, so it is not kept as a test.

**Cost.** None. The product did not change.
