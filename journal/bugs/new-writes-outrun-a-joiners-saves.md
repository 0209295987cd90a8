# A diverged copy was never admitted while hosts kept writing a block that it could not read

**How it showed.** In a staged history, a former survivor returned after a promotion with one unreadable block, which a host wrote 20 times a second. The group was still on one site after 15 minutes.

**Cause.** The joiner queued a read of the old block for every chunk that had it. Each read fails only after 2 s, and a freeze lasts at most 3.2 s, so a freeze with two such chunks timed out.

**Fix.** An export does not queue what it has yet to read for an earlier chunk. The image does not change until admission, and chunks are acknowledged in order. That history now ends after 74 s, most of it [repeats](L4-passing-read-error.md).

**Test.** `a_joiner_is_admitted_while_hosts_keep_writing_a_block_that_it_cannot_read_to_save_it`.

**Cost.** None.

**What remains.** Different unreadable blocks can still fall into different reads of one freeze, which then times out and is tried again. With writes to 32 such blocks, eight staged histories ended within 150 s.

**Review.** It was found and fixed by an independent review of the repeats. A second review saw the test fail without the fix, and read that a chunk whose blocks are all queued is still acknowledged only after they are saved. It has not run on real processes.
