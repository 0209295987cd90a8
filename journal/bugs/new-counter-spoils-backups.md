# One node or gateway could make every later backup impossible to restore

**How it showed.** In an independent review, a node reported a fence of its own volume with a counter of 2^64 - 1. `catalog backup` went on succeeding, and `catalog restore` refused the whole backup, with all other
groups in it. A gateway could do the same through an adoption, with the epoch of an attachment, and that host could then not be revoked.

**Cause.** The catalog merged these counters unchecked, while a restore requires that they can rise.

**Fix.** The manager ignores a fence with a counter that has no room to rise. It keeps the rest of the status, or one such entry in a log would hide every honest copy of the group for good. An adoption leaves out an attachment whose epoch is 2^61 or more.

**Test.** `a_fence_that_cannot_rise_stays_out_of_the_backup`, `a_fence_that_cannot_rise_does_not_hide_its_group` and `an_attachment_that_cannot_rise_is_not_adopted` in `crates/roles/manager/tests/manager/hostile.rs`.

**Cost.** None.

**What remains.** A member can still give a counter of its own group the highest valid value. The manager then cannot confirm a later change of that volume's fences, or of that group if the counter is the layout's revision.
That is corruption of the thief's own group, which the [limits](../../docs/dev/limits.md) allow. Backups can still be restored.
It outlasts the removal, so it is a known issue: `known_issue_a_forged_counter_keeps_a_volumes_fences_from_being_changed`. No fix has been tried.

**Review.** An independent review had a gateway offer the highest valid epoch. It was adopted, the next detachment raised it, and the manager then ignored every copy of that group.
The bound for an adoption is now half of that for a status, and `an_adopted_attachment_leaves_room_for_later_detachments` tests it. Nobody else has reviewed that change.
