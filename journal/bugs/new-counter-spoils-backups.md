# One node or gateway could make every later backup impossible to restore

**How it showed.** In an independent review, a node reported a fence of its own volume with a counter of 2^64 - 1. `catalog backup` went on succeeding, and `catalog restore` refused the whole backup, with all other
groups in it. A gateway could do the same through an adoption, with the epoch of an attachment, and that host could then not be revoked.

**Cause.** The catalog merged these counters unchecked, while a restore requires that they can rise.

**Fix.** A copy's status is invalid if a counter of a fence has no room to rise. An adoption leaves out an attachment whose epoch is 2^61 or more.

**Test.** `a_fence_that_cannot_rise_stays_out_of_the_backup` and `an_attachment_that_cannot_rise_is_not_adopted` in `crates/roles/manager/tests/manager/hostile.rs`.

**Cost.** None.

**What remains.** A thief that puts such a counter into its own group's log makes the manager ignore the statuses of that group. By reading, so does a member that reports the highest valid
counter, once a command or a takeover has raised it. Backups can still be restored then.

**Review.** An independent review had a gateway offer the highest valid epoch. It was adopted, the next detachment raised it, and the manager then ignored every copy of that group.
The bound for an adoption is now half of that for a status, and `an_adopted_attachment_leaves_room_for_later_detachments` tests it. Nobody else has reviewed that change.
