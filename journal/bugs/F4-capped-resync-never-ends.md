# F4: Under a cap well above a group's writes, its resync or drain never ends

**Found by.** An independent test of the replication core.

**How it showed.** Under a cap of 24 MiB/s, the drain of a volume that took 4 MiB/s ran at 2. After a cut, a cap of 10 MiB/s kept a group that took 5.5 out of sync.

**Cause, as read.** The manager's `state/resync.rs` gives each sending lane an equal part of the cap, whatever it uses. A lane that copies within a site does not count as sending, so it gets an idle lane's part.

**Fix.** The cap is counted for a node. Its lanes tell each other what they have sent (`node/lane_news.rs`), and so use one token bucket (`node/resync/cap.rs`), which needs no manager.
Between nodes, the manager passes on what a sender that has caught up does not use (`state/cap_shares.rs`). Copying within a site has the cap while nothing crosses the link.
Until version 19 is in force the lanes do not pool their parts, since an older manager's parts would add up to more than the cap. The new manager then treats each lane as a sender.

**Tried and undone.** Groups on different nodes that each write more than an equal share took turns with the whole cap. An independent review showed that one burst gave a drain the turn for all its length, and left a group at risk 1/32 of the cap.
Any long resync could have done the same. So such groups still never end side by side, which is a known issue.

**Cost.** Each lane takes one lock in each tick. A move under a cap now copies at up to the cap, and not at a small part of it.

**Tests.** `a_busy_lane_gets_the_part_of_the_cap_that_the_others_leave` in the simulator's `race/limits.rs`, and those of `state/cap_shares.rs`.

**Since then** [the witness gives the turns](../one-turn-for-each-group.md), and the code and the known issues above have changed with that.
