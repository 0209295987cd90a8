# A repeated `backup restore` took another point

**Found by.** An independent test of the operator's tools. 0.4.0 has it too.

**How it showed.** A restore without `--point` was interrupted, and the regular update then added a point of the bad data. The same command succeeded, with that point's data, and named no point.

**Cause.** Each run chose the newest point, and looked only for that one's drafts.

**Fix.** Without `--point`, a draft of the same restore from another point makes it refuse, and name both points. Going on unasked would be as wrong if the draft had been abandoned. The result names its point, which is all that is done once the first has been pruned.

**Test.** `a_repeated_restore_does_not_take_a_point_that_was_added_meanwhile`.
