# A node that dies just as a standby takes over stops the group

**How it showed.** In 1 of about 11,000 seeds of the simulator's `aftershocks`, with two copies a site. The paths to both witnesses had just healed, and a node died within milliseconds. The other three did not go on, with both witnesses in reach.
On `38b6adc5`, seed 7100996 shows that, and seed 7100652 shows the same with one copy a site.

**Cause.** A witness that some members had turned to starts its term as soon as it hears every member, even if the other is deciding again. A witness that replaces another needs every promise, so it waits for the dead node. The other has lost the promises that it had.
In both seeds the takeover was needless: a member that has turned to a standby never withdraws its report when its own witness decides again.
The three cannot omit the fourth, as they do with no witness. Until the takeover every member had a witness, and the entry that allows an omission must commit at all four.

**Fix.**
- A copy whose own witness decides withdraws its reports from the others. A witness to which no copy reports does not say that it hears every member, so nobody changes to it.
- That was not enough: 2 of 3,200 seeds still failed, with takeovers that had begun before the paths healed. So a term that waits for a member which is gone is now **abandoned**, if it has decided nothing and has
  neither made a proposal nor heard of one. The members go back to their earlier promise, and the first witness goes on in its old term. A promise only protects its own term, and that term will never act.
  A member goes back only if it was trusted when it promised, since an old disk may have forgotten a promise in between.

**Test.** `a_standby_that_was_asked_earlier_does_not_take_over_from_a_witness_that_decides` and `the_first_witness_goes_on_if_a_node_dies_as_a_standby_takes_over`.
The model searches `a_standby_loses_a_member_as_it_takes_over` to the end, and catches the planted bug `AbandonUsedTerm`. `a_report_that_is_no_longer_meant_starts_no_takeover` catches `KeepReportAtStandby`.

**Cost.** One new message and two new fields, so the wire's version is 14.

**What remains.** If the first witness is gone too, or had a change under way, the group waits for the node, as it does whenever a witness and a node fail together.

**Review.** An independent review read the rules, added that last test, and found nothing.
