# A witness whose disk hangs as a moved copy is admitted stops the group

**How it showed.** With real processes, a node was drained just as each write of the witness began to take 0.8 or 1.5 s. In two runs of three the group served nothing for all the 25 s that this lasted.
On a simulated clock, saves of 1.2 to 3.2 s stall the group for up to 9.3 s, and saves of 4.5 s for good.

**Cause.** The members [set the proposal aside](H5-witness-dies-during-a-change.md) only once the joiner has given up its seal. The joiner keeps that while a witness that can decide announces the proposal.
The witness [said that it could not decide](H6-witness-with-a-hung-disk.md) only to the copies whose last announcement it remembered, and it forgot that of an empty copy at each report, so as to send it again.

**Fix.** The witness remembers the announcement, and notes separately that it is to be sent again.

**Test.** `a_witness_whose_disk_hangs_does_not_stop_a_group_whose_copy_is_moved`.

**Cost.** None.

**Saves of 3 to 4 s.** An independent review found that these still stopped the group, for 22 s with saves of 3.5 s. With saves of 3.01 to 3.1 s it served nothing for all the 40 s that we watched.
The members set the admission aside 3 s after its save had begun, but the witness stayed aside only after a save of 4 s. So it announced an admission whose joiner had given up its seal.
The members then stopped until the joiner had been removed, which takes several more such saves.

Now a witness with a slow save among its last twelve does not announce a change that the members have set aside. Their reports already show that: a member that has accepted a proposal gives the end of its log only while it commits nothing.
From 1.5 to 3 s after it has stepped aside it also waits for such reports, so that its announcement does not cross them. It goes on as before if a member has a suspect, asks to leave, has restarted or is not heard,
or if the change cannot be set aside. So a slow witness still arbitrates. This only delays announcements, which the model already allows. No rule of membership and no message has changed.

`saves_of_just_under_four_seconds_do_not_stop_a_group_whose_copy_is_moved` replaces the known issue's test. `a_move_that_was_set_aside_ends_once_the_witnesss_disk_is_quick` has one and two copies a site,
and `a_witness_that_stays_aside_for_a_move_still_arbitrates` adds a cut or a restart. On a simulated clock, with saves of 1.2 to 4.5 s that begin at 20 moments of a move, the longest stall is 5.5 s, and 3.1 s with saves of 2.5 s or more.

The cost is that such a move does not end until twelve saves in a row have taken under a second. With saves of 2.5 to 3 s the joiner now gives up its seal, and is resynced again.

**What remains.** A second fault while the saves are slow is arbitrated late, and later during a move that has been set aside than without one.
An independent tester measured the loss of a site with saves of 1.1 s. Writes stalled for 16 s during such a move, and for 7.4 s without a move. 721f0590 stalls as long.
`known_issue_a_slow_witness_arbitrates_late_during_a_move` shows it. No fix has been tried.

**Review.** An independent review read the fix, and found nothing. Another repeated the drain three times with real processes, and no request failed. It found what remains on a simulated clock. Staying aside has had no review.
