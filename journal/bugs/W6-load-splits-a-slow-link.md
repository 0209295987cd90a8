# W6: Load alone splits a group on a link above the minimum rate

**Found by.** An independent test of the replication core.

**How it showed.** Four hosts each kept one write of 256 KiB in flight on a link of 4 Mb/s, and the group split after about 10 s. It also did at 5 Mb/s, but not at 8 or with one lane.

**Cause, as read.** Each lane's connection has its own deficit, and must earn the whole minimum rate (`pace/path.rs`).

**Fix.** A lane also counts what the node's other lanes have had from that peer. It does so only as far as it gets half of an even share itself, so a single connection that carries next to nothing still fails.

**Cost.** Beside busy lanes, one slow connection of four now fails below 32 KiB/s, and not below 256.

**Test.** `the_lanes_of_a_path_earn_its_minimum_together`.
