# A survivor that has restarted needs both witnesses at once

**How it showed.** In seeds 7101984 and 9000236 of the simulator's `aftershocks`, on `38b6adc5`. A survivor restarted while one of two witnesses was away, and heard the other. That one then went away, and the first returned.
The survivor had now heard every [recorder](L12-survivor-loses-newest-writes.md), and went on waiting.

**Cause.** It promises the witness that has returned, which starts a new term. A member that is not yet trusted reports the witness that it last used as unheard while that is out of reach, and the term waits for it (`may_have_missed_a_split`).
An earlier answer does not count, since that witness may since have activated a change that the survivor accepted before it restarted, and that an old disk would not show.

**Fix.** None is possible without a wrong answer. We let the earlier answer count for the member's whole run, and undid that. In one history the first witness stops after its answer. In the other it is only cut off,
and the operator, who cannot reach the survivor either, promotes the other site through it. The survivor and the second witness see the same in both, and in the second both sites would serve.

**Test.** `known_issue_a_restarted_survivor_needs_both_witnesses_at_once` and `it_does_not_serve_on_an_answer_from_before_a_promotion` play the two histories. The simulator excuses the wait unless it is run with `--strict`.

**Cost.** None.

**What remains.** The wait. The return of the other witness ends it, and no data is lost.

**Review.** An independent review staged the second history on real nodes, saw both sites serve, and undid the fix.
