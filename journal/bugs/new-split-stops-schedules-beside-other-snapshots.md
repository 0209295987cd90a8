# A split still stops schedules in a group that has many other snapshots

**How it showed.** An independent review of E2's fix cut the link under a group with 58 snapshots and two schedules that keep 2. It reached 64. Under 0.4.0 the schedules go on.

**Cause, as read.** `kept_for_promotion` counts only what the schedules keep.

**Fix.** It counts every snapshot that stays.

**Test.** `what_is_kept_for_an_absent_site_leaves_a_place_for_the_next_snapshot`.

**What remains.** The absent site's newest scheduled snapshot always stays, or E2 would be back. So the schedules of a group that keeps 63 still stop in a split.
