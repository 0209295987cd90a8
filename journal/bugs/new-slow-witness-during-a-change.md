# A witness whose disk hangs as a moved copy is admitted stops the group

**How it showed.** With real processes, a node was drained just as each write of the witness began to take 0.8 or 1.5 s. In two runs of three the group served nothing for all the 25 s that this lasted.
On a simulated clock, saves of 1.2 to 3.2 s stall the group for up to 9.3 s, and saves of 4.5 s for good.

**Cause.** The members [set the proposal aside](H5-witness-dies-during-a-change.md) only once the joiner has given up its seal. The joiner keeps that while a witness that can decide announces the proposal.
The witness [said that it could not decide](H6-witness-with-a-hung-disk.md) only to the copies whose last announcement it remembered, and it forgot that of an empty copy at each report, so as to send it again.

**Fix.** The witness remembers the announcement, and notes separately that it is to be sent again.

**Test.** `a_witness_whose_disk_hangs_does_not_stop_a_group_whose_copy_is_moved`.

**Cost.** None.

**What remains.** Saves that take seconds, but end, still stall a change. With saves of 3.5 s, writes fail for 22 s (`known_issue_saves_of_just_under_four_seconds_stop_a_group_whose_copy_is_moved`).
The likely cause is that the members set the admission aside after 3 s, while the witness stays aside only after a save of 4 s. So it announces the admission, and the joiner has to catch up again through more such saves.
No fix has been tried. To stay aside after a shorter save would also stop a slow witness from arbitrating.

**Review.** An independent review read the fix, and found nothing. Another repeated the drain three times with real processes, and no request failed. It found what remains on a simulated clock.
