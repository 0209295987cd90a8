# A clock that was behind when the count began lengthens later locks

**How it showed.** An independent review of E5's fix made the first group with a clock 300 days behind, and corrected it. A lock of 5 s then held for 300 days. After a restart, a restore of the catalog did the same. 0.4.0 ends those locks.

**Cause, as read.** The count and the manager's start both come from the one wrong reading, and outvote the right clock. The count also bounds a backup's last change.

It had three relatives. A clock that had been ahead since the manager started shortened a new lock, which is a loss. A schedule dated its lock by a clock that was ahead. And a restore lengthened locks by all the time that there had ever been no manager.

**Fix.** All of them asked one clock for the date. Nodes now send theirs with each call, and a lock's length is measured from the median of the manager's and the two sites'. It then runs down on the count alone, and a backup carries what is left of it.
The count is still needed for every erasure, so a step of all the clocks together ends no lock.

**Rejected.** One vote for each node. A review showed that a single slow node then won while it was the only one heard (`the_clocks_of_one_site_never_decide_the_date`).
And the caller's clock. It is one clock too, and a schedule, an adoption or a program that uses the API has none to give.

**Tests.** `a_clock_that_is_wrong_from_the_start_changes_the_length_of_no_lock` and `a_clock_that_is_ahead_does_not_date_a_schedules_lock`.

**Cost.** A header in each call, and a field in the catalog. 0.4.0 ignores both.

**What remains.** Most clocks can be wrong alike, and a node of 0.4.0 sends no date.
