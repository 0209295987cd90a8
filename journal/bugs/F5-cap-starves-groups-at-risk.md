# F5: Under a cap, a busy group or a move starves groups at risk

**Found by.** Independent tests of heavy load and of the replication core.

**How it showed.** One group wrote faster than the cap. Ten idle ones had each missed 4 MiB, and were sent nothing in 60 s, while `status` said "about 28s to go". A group that was only getting a second copy held another up likewise.

**Cause, as read.** `node/resync/scheduler.rs` always takes the group with the fewest bytes left for each byte of volume. The rank ignores whether a group is at risk, and one that the cap holds never leaves the queue. What is left of a journal that is rewritten rises and falls, and each fall was taken for progress of all the groups.

**Fix.** Groups at risk rank before moves. A group that has had the cap for 5 s and has gained nothing, over all the node's lanes, goes behind all others for a while (`node/resync/setbacks.rs`).
Time left is shown only after 15 s without such a window, and a total only if every running group has one.

**Rejected.** To keep such a group last for good would leave it behind a move of hours after one burst. To judge each lane alone would set back a group whose busy lane only waits for its others.

**Cost.** Priority no longer puts a move before a group at risk, or keeps a group first that cannot end.

**Tests.** `a_group_that_outwrites_the_cap_lets_the_others_pass` in the simulator's `race/limits.rs`, `a_group_at_risk_goes_before_a_move_of_any_priority`, `a_remainder_that_rises_and_falls_has_no_time_left`, and `queued_groups_add_to_the_time_that_a_direction_needs`.

**Since then** [the witness gives the turns](../one-turn-for-each-group.md), and the code and the known issues above have changed with that.
