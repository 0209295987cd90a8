# F10: A `journal_bytes` that did not fit could not be undone

**Found by** an independent test of settings.

**How it showed.** The node filled its disk with journal and waited. With the old size set again, it still did not start.

**Cause.** A recovery grew the journal without a look at the free space, and shortened it only after a checkpoint, which needed space.

**Fix.** A node refuses to start, and says why, if all its journals together cannot grow as far as is asked. A start on a disk with little room first cuts the journal to the size that its checkpoint records, so a folder that 0.4 has filled recovers too.

**Tests.** `journals_do_not_grow_beyond_the_free_space_and_need_none_to_stay_or_shrink` and `a_start_removes_the_unfinished_map_or_journal_that_has_filled_the_disk`.

**Cost.** None.
