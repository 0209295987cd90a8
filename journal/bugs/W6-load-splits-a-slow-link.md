# W6: Load alone splits a group on a link above the minimum rate

**Found by.** An independent test of the replication core.

**How it showed.** Four hosts each kept one write of 256 KiB in flight on a link of 4 Mb/s, and the group split after about 10 s. It also did at 5 Mb/s, but not at 8 or with one lane.

**Cause, as read.** Each lane's connection has its own deficit, and must earn the whole minimum rate (`pace/path.rs`).

**Open.** No fix has been tried.

**Test.** `load_splits_a_link_above_the_minimum_rate` in `checks/known-issues`, expected to fail.
