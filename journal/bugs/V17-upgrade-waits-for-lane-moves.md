# V17: The upgrade from 0.3 keeps guests stopped while groups move between lanes

**Found by.** An independent test of the operator's procedures.

**How it showed.** After the upgrade, `wait in-sync` failed with "8 of 16 group(s) not in sync", while `status` called all 16 in sync. The manual has the guests wait for that command, and three quarters of the data has to move.

**Cause.** `wait in-sync` needed `is_fully_in_sync` (the manager's `rules/health/mod.rs`), which no moving group is.

**Fix.** It does not wait for a move between the lanes of a node, if fresh reports show every copy in sync. It still waits for moves between nodes, since scripts use it after `node drain`. `wait settled` waits for both.

**Test.** `busy_groups_move_to_the_lanes_that_their_nodes_have_gained_even_if_one_dies_meanwhile`.
