# A diverged copy was never admitted while hosts kept writing a block that it could not read

**How it showed.** In a staged history, a former survivor returned after a promotion with one unreadable block, which a host wrote 20 times a second. The group was still on one site after 15 minutes.

**Cause.** The joiner queued a read of the old block for every chunk that had it. Each read fails only after 2 s, and a freeze lasts at most 3.2 s, so a freeze with two such chunks timed out.

**Fix.** An export does not queue what it has yet to read for an earlier chunk. The image does not change until admission, and chunks are acknowledged in order. That history now ends after 74 s, most of it [repeats](L4-passing-read-error.md).

**Test.** `a_joiner_is_admitted_while_hosts_keep_writing_a_block_that_it_cannot_read_to_save_it`.

**Cost.** None.

**Several blocks.** That was not enough. An independent tester of the core gave a former survivor one unreadable block in each of three volumes, on real processes, and had hosts write each ten times a second.
The copy was not admitted in five minutes. Every freeze needed three reads of 2 s and timed out, so writes stalled for 3.2 s about every 8 s, and `status` often called the group unavailable. No request failed.
The copy read those blocks again although it was [keeping](L4-passing-read-error.md) them. An export of diverged blocks now leaves out what is kept, which is tried on its own schedule.
The tests are `a_joiner_is_admitted_while_hosts_keep_writing_several_blocks_that_it_keeps`, and `former_survivor_unreadable_hot_blocks` in the promise check.

**What remains.** An unreadable block still takes 2 s until it is kept, so a freeze can time out when hosts write one for the first time.

**Review.** It was found and fixed by an independent review of the repeats. A second review saw the test fail without the fix, and read that a chunk whose blocks are all queued is still acknowledged only after they are saved.
