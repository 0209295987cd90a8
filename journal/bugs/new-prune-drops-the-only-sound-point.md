# A prune erased the only point that could be restored

**How it showed.** An independent test of the operator's tools rotted a whole copy in the oldest point to be kept. The prune dropped the sound point before it.

**Cause.** It read only the images that it had to merge.

**Fix.** It verifies the whole of that point before it drops any.

**Test.** `a_prune_drops_nothing_unless_the_oldest_point_that_stays_is_sound`.

**Cost.** A prune reads that point once more.
