# A source forgot the lost sectors that it left out of a chunk, and counted as in sync without them

**How it showed.** In an independent review, a host wrote one sector of a rotten block during a cut. The resync rightly left the joiner the other seven, but the source never fetched them, and called itself whole.

**Cause.** Only sectors that were sent as lost were asked for, and [L2](L2-resync-spreads-loss.md)'s fix does not send these.

**Fix.** The source adds them to its record of what it lacks, so it is not whole until it has asked the joiner for them.

**Test.** `a_source_has_the_lost_sectors_repaired_that_it_left_out`.

**Cost.** One journal record for each chunk that has such sectors.

**Review.** An independent review made these sectors overflow the record, and then cut the resync short. The source wanted a pass of the scrub but did not ask for one, so it stayed unscrubbed until its view or layout changed.
It now asks at once, and `a_source_that_leaves_out_more_than_it_can_list_scrubs_although_the_resync_is_cut_short` tests that.

A second review read every other step that makes a copy want a pass, and found that each leads to a request in the present view or comes before the next one opens.
