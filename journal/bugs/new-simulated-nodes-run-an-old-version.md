# The simulator's nodes run at version 17

**Found by.** Tracing the seeds in which a resync replaced the last good copy.

**Cause.** Without `--upgrade`, nothing tells the simulator's nodes which version is in force. So those runs say nothing of a node's rules of version 19.

**Attempt.** Giving each new node `NodeInput::InForce` in `world/drive.rs` ends that, and changes every seed. 9,600 seeds in 16 settings then showed no loss, and one needless split: 7410000069 of `hot-blocks`, with two slow disks. But three tests fail, so it is not included.

| Test | Cause |
|---|---|
| `every_group_that_fits_returns_to_sync` | A bug in `resync/room.rs`. Two groups both get the room that a third has freed, probably from lanes that have not heard each other. |
| `a_busy_lane_gets_the_part_of_the_cap_that_the_others_leave` | A freeze passes the cap by 4 MiB a shard. Five of eight seeds fail at version 17 too. |
| `the_backlogs_of_a_busy_lane_share_one_short_queue` | Not found. Six seeds give 14.7 to 24.3 ms, against 15.5 to 19.8. |

| Seed of `--scenario restores --lanes 2` | Cause |
|---|---|
| 7300007366 | The rule for rollbacks from before version 19 |
| 7202001358 | The same, with repeated rollbacks and an erased snapshot, which is a known issue |
| 7202001989 | The joiner applied a write 1 ms before the cut, which the survivor counted as missed. A fix needs a new stored record. |
| 7202000177, 7300003219, 7300005958 | A promoted copy had erased a clone's origin, and repaired the clone from its sibling. Nothing was lost. |
