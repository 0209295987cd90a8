# A survivor that has restarted needs both witnesses at once

**How it showed.** In seeds 7101984 and 9000236 of the simulator's `aftershocks`, on `38b6adc5`. A survivor restarted while one of two witnesses was away, and heard the other. That one then went away, and the first returned.
The survivor had now heard every [recorder](L12-survivor-loses-newest-writes.md), and went on waiting.

**Cause.** It promises the witness that has returned, which starts a new term. A member that is not yet trusted reports the witness that it last used as unheard while that is out of reach, and the term waits for it (`may_have_missed_a_split`).
An earlier answer does not count, since that witness may since have activated a change that the survivor accepted before it restarted, and that an old disk would not show.

**Fix.** None has been tried. The return of the other witness ends the wait. No data is lost.

**Test.** `known_issue_a_restarted_survivor_needs_both_witnesses_at_once`, in `crates/protocol/tests/histories/survivor.rs`. The simulator excuses the wait unless it is run with `--strict`.

**Cost.** None.

**What remains.** The wait. The earlier answer could count if it also said that the witness had no change under way.

**Review.** It has had none.
