# One checkpoint folds all the trims that a resync has staged

**How it showed.** By reading, and then in a test. With a budget of 50 entries and 1,000 staged trims, the first checkpoint after the admission wrote 828 blocks.

**Cause.** A checkpoint folds a bounded number of index entries into the layer below, but it took all the runs of zeros before the next entry, and each of those can have a page of that layer rewritten.
An `fstrim` of a fragmented file system during a cut stages very many runs and no entries. One checkpoint could then rewrite the volume's whole index, which is about 6 GB for each TB.
The journal gets no room back until a checkpoint ends, so the node's writes would stall.

**Fix.** A checkpoint folds at most as many runs of zeros as it may fold entries. Trims of an upper layer raise the budget as writes do, so folding still outruns them.

**Test.** `the_trims_that_a_resync_has_staged_are_folded_a_few_at_a_time`, and `folding_outruns_the_trims_of_the_layer_that_it_empties` for the second half.

**Cost.** The space of those trims comes back over several checkpoints.

**What remains.** Each checkpoint saves all the runs that are still to be folded, at a few bytes each.

**Review.** An independent review found that runs got only the budget that entries had left. Writes that split a staged trim then added runs faster than they were folded, and no trim was folded before the last entry.
That is fixed, and `folding_outruns_the_writes_that_split_a_staged_trim` fails without the fix. A second review saw that too, and found no fault by reading. The stall was not measured on a real disk.
