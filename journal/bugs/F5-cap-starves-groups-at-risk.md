# F5: Under a cap, a busy group or a move starves groups at risk

**Found by.** Independent tests of heavy load and of the replication core.

**How it showed.** One group wrote faster than the cap. Ten idle ones had each missed 4 MiB, and were sent nothing in 60 s, while `status` said "about 28s to go". A group that was only getting a second copy held another up likewise.

**Cause, as read.** `node/resync/scheduler.rs` always takes the group with the fewest bytes left for each byte of volume. The rank ignores whether a group is at risk, and one that the cap holds never leaves the queue. The wrong time left was not traced.

**Open.** No fix has been tried.

**Test.** `capped_busy_group_starves_other_resyncs` in `checks/known-issues`, expected to fail. It stages the busy group, and does not judge the time left.
