# A witness whose disk hangs as a moved copy is admitted stops the group

**How it showed.** With real processes, a node was drained just as each write of the witness began to take 0.8 or 1.5 s. In two runs of three the group served nothing for all the 25 s that this lasted.
On a simulated clock, saves of 1.2 to 3.2 s stall the group for up to 9.3 s, and saves of 4.5 s for good.

**Cause.** The members [set the proposal aside](H5-witness-dies-during-a-change.md) only once the joiner has given up its seal. The joiner keeps that while a witness announces the proposal,
even one that has [said that it cannot decide](H6-witness-with-a-hung-disk.md).

**Fix.** None yet.

**Test.** `known_issue_a_witness_whose_disk_hangs_stops_a_group_whose_copy_is_moved`.

**What remains.** All of it. To stop the witness ends the outage.
