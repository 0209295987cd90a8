# Schedules filled their group with the snapshots that they spared

**Found by** an independent review of the fixes for E2 and E10, which had caused it.

**How it showed.** During a cut, four schedules that keep 15 each kept one more for the absent site. At 64 all of them stopped, and `backup update` failed. So did a restored schedule that keeps 36.

**Cause.** The limit of 60 on what schedules keep counted neither kind of spared snapshot.

**Fix.** A group keeps one for the absent site for each schedule only as far as it has places, the newest first. It always keeps the newest.

**Test.** `schedules_that_keep_the_most_go_on_during_a_split`.

**Cost.** In so crowded a group, a promotion may leave fewer than one snapshot for each schedule.

**What remains.** A restored schedule still stops at 64, since it could go on only by deleting on an old catalog's word, or sooner than its rule says. Its warning says so.
The test is `known_issue_a_restored_schedule_fills_its_group_and_stops`.
