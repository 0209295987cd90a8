# V17: The upgrade from 0.3 keeps guests stopped while groups move between lanes

**Found by.** An independent test of the operator's procedures.

**How it showed.** After the upgrade, `wait in-sync` failed with "8 of 16 group(s) not in sync", while `status` called all 16 in sync. The manual has the guests wait for that command, and three quarters of the data has to move.

**Cause, as read.** `wait in-sync` needs `is_fully_in_sync` (the manager's `rules/health/mod.rs`), which no moving group is.

**Open.** No fix has been tried.

**Test.** `upgrade_step_waits_for_lane_moves` in `checks/known-issues`, expected to fail. Nodes of one lane stand for 0.3, so that it needs no old program.
