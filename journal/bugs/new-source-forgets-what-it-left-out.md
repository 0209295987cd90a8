# A source forgot the lost sectors that it left out of a chunk, and counted as in sync without them

**How it showed.** In an independent review, a host wrote one sector of a rotten block during a cut. The resync rightly left the joiner the other seven, but the source never fetched them, and called itself whole.

**Cause.** Only sectors that were sent as lost were asked for, and [L2](L2-resync-spreads-loss.md)'s fix does not send these.

**Fix.** The source adds them to its record of what it lacks, so it is not whole until it has asked the joiner for them.

**Test.** `a_source_has_the_lost_sectors_repaired_that_it_left_out`.

**Cost.** One journal record for each chunk that has such sectors.
