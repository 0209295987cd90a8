# T1: a misplaced write at the start of the journal's ring lost durable records with no report of damage

**How it showed.** `no_fault_in_one_file_gives_wrong_data_or_hides_a_loss` failed in about 3% of its runs, with "0 of 2 records". The test was right.
The last batch and its seal were written one or two sectors before the ring. The batch's header landed in the superblock, and the rest covered the batch before it and that batch's seal.

**Cause.** Recovery tells damage from a torn write by finding the header of a later batch. It searched the ring, but not the superblock at the start of the same file.

**Fix.** The search covers the whole file.

**Test.** `file_faults::a_write_that_lands_across_the_start_of_the_ring_is_damage` is the smallest failing case.

**Cost.** Recovery reads 12 KiB more.

**Review.** An independent review ran that property test, and the storage crate's others, with 25,600 cases each, and none failed.
