# Diverged data that could not be saved was overwritten once another group had saved its own

**How it showed.** By reading, and then on real processes. A former survivor returned with diverged data in two groups, and could not save that of the first. Its resync overwrote that data all the same.
The only copy was then in the node's memory, and after a restart the group was in sync with nothing to export.

**Cause.** Since the fix of [H15](H15-diverged-data-fills-disk.md), the saver acknowledges the saves of other groups while those of one group fail. The node still took an acknowledgement to cover all earlier saves.
The simulator's saver worked in order, so it could not show this. It now lets one group's saves fail for a while, and takes the groups in any order.
Even so, 3,000 seeds of `aftershocks` passed with this bug put back, so only the tests below guard against it.

**Fix.** An acknowledgement covers only the save that it names.

**Test.** `the_acknowledgement_of_a_later_save_does_not_let_diverged_data_be_overwritten`, and `a_group_that_cannot_save_keeps_what_is_diverged_while_another_saves` on real processes. Both fail without the fix.

**Cost.** None.

**What remains.** Nothing that is known.

**Review.** An independent review saw the first test fail without the fix. It read that every driver acknowledges each save by itself, and that the node's mailbox drops none of those.
