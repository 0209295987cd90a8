# A witness with a slow disk never announced an admission that it had saved

**How it showed.** With real processes, each write of the witness began to take 1.5 s just as a site's resync ended. Neither site was served for all the 25 s that this lasted, in two runs of two.

**Cause.** The members accepted the admission and stopped committing, and the witness saved it in 4.5 s. The group was now current at both sites and the last save had taken over 4 s, so the witness
[only said that it could not decide](H6-witness-with-a-hung-disk.md), and did so by repeating its last announcement, which was from before the admission.

**Fix.** The return of a site is always announced once its save has ended. The witness then says that it cannot decide, as before. No rule of membership has changed, and the model already lets a witness announce at any time.

A first attempt announced every saved change, and stopped a group during a drain. The members had set that admission aside, so its joiner had to catch up again, which needs the witness.

**Test.** `a_witness_whose_saves_take_seconds_still_announces_an_admission`. The first attempt fails `a_witness_whose_saves_take_seconds_does_not_stop_a_group_whose_copy_is_moved`.

**Cost.** None.

**What remains.** The group still waits for the saves. If each takes 3 s or more, that can be over 10 s (18 s in one run with real processes), and requests fail meanwhile. If they never end, it is the open case of [H5](H5-witness-dies-during-a-change.md).
`known_issue_the_admission_of_a_site_waits_for_a_slow_witness` shows it. The members cannot go on meanwhile, for the reasons given there.

**Review.** An independent review saw the test fail without the fix, and read that nothing is announced while a save of the group is under way. It found no fault, and ran no real processes.

**Why they must wait.** A save that has begun may end at any time, and the admission is then active. A member cannot tell a witness that is still saving from one that has saved and told the returning site.
If it wrote on, that site would count as current without those writes, and could be promoted as losing nothing. The witness cannot take the admission back without another save on the same disk. Rules that would let a group of one shard go on are not ruled out, and have not been built.
