# After a step back to 0.4.0, schedules stopped and locks outlasted their date

**Found by** an independent test of the operator's tools.

**How it showed.** The new manager ran, then 0.4.0's for a time, and then the new one again. All that 0.4.0 had written was kept that much longer. A schedule with `--keep 40` filled its group, and backups and rollbacks failed.

**Cause.** The saved count of time was trusted whenever it was there. 0.4.0 leaves it as it is, but rewrites groups with dates and without counts.

**Fix.** The count is saved with the highest revision of any group. A higher one shows that 0.4.0 has run since, and the count then moves up to the last change.
Comparing revisions with the count's date would need no field, but one wrong clock could then have advanced the count.

**Review.** An independent review had 0.4.0 make that change with a clock that was two days ahead, which ended a lock. The count now waits until both sites are heard, and goes no further than their clocks allow.

**Test.** `the_count_catches_up_only_with_changes_by_a_manager_that_does_not_count`.

**Cost.** An optional field in the catalog, which 0.4.0 ignores.

**What remains.** Nodes of 0.4.0 tell no date. So the count stays behind until a node at each site is upgraded, and the original script, which upgrades only the manager, shows the bug again.
