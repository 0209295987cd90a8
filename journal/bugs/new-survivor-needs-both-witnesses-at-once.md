# A survivor that has restarted needs both witnesses at once

**How it showed.** In seeds 7101984 and 9000236 of the simulator's `aftershocks`, on `38b6adc5`. A survivor restarted while one of two witnesses was away, and heard the other. That one then went away, and the first returned.
The survivor had now heard every [recorder](L12-survivor-loses-newest-writes.md), and went on waiting.

**Cause.** It promises the witness that has returned, which starts a new term. A member that is not yet trusted reports the witness that it last used as unheard while that is out of reach, and the term waits for it (`may_have_missed_a_split`).
An earlier answer does not count, since that witness may since have activated a change that the survivor accepted before it restarted, and that an old disk would not show.

**Fix.** The witness now forgets such an acceptance before it answers, so [the answer counts for the member's whole run](new-restarted-site-waits-for-the-others-witness.md).

**Test.** `a_restarted_survivor_does_not_need_both_witnesses_at_once`. The simulator no longer excuses the wait.

**Cost.** The answer does not rule out a later promotion by that witness. A survivor that runs out of its sight can then serve with the other, which is [L23](L23-promotion-does-not-stop-the-survivor.md).

**Review.** It has had none.
