# After a step back to 0.4.0, schedules stopped and locks outlasted their date

**Found by** an independent test of the operator's tools.

**How it showed.** The new manager ran, then 0.4.0's for a time, and then the new one again. All that 0.4.0 had written was kept that much longer. A schedule with `--keep 40` filled its group, and backups and rollbacks failed.

**Cause.** The saved count of time was trusted whenever it was there. 0.4.0 leaves it as it is, but rewrites groups with dates and without counts.

**Fix.** The count is saved with the highest revision of any group. A higher one shows that 0.4.0 has run since, and the count then moves up to the last change.
Comparing revisions with the count's date would need no field, but one wrong clock could then have advanced the count.

**Review.** An independent review had 0.4.0 make that change with a clock that was two days ahead, which ended a lock. The count now waits until both sites are heard, and goes no further than their clocks allow.

**Test.** `the_count_catches_up_only_with_changes_by_a_manager_that_does_not_count`.

**Cost.** An optional field in the catalog, which 0.4.0 ignores.

**Second review.** Nodes of 0.4.0 tell no date, so that wait brought the bug back. A schedule now measures the snapshots that 0.4.0 recorded against 0.4.0's last change, without waiting.
They still need `--keep` newer ones, which is all that 0.4.0 asks. The test is `after_a_step_back_a_schedule_prunes_as_far_as_version_18_had_come`.

**What remains.** Locks wait for a date from each site, since one clock cannot tell time that has passed from a jump (`known_issue_after_a_step_back_a_lock_waits_for_the_dates_of_both_sites`).
A schedule that such locks keep from pruning pauses at 61 (`locks_that_outlast_their_date_stay_but_leave_the_last_places_free`).
