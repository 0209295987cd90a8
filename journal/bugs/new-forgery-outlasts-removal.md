# A forged commit stopped a group after its node had been removed

**How it showed.** It was found by reading, and then staged. A node answered one write with the highest timeline, and was removed. The gateway failed every later write of that group until it restarted, and for good once gateways kept their points on disk.
With a forged index, the gateway stopped the honest member when it next connected to it, which could be long after the removal. The [limits](../../docs/limits.md) let a node stop its group only until it is removed.

**Cause.** A gateway kept the furthest commit of each shard, and not who had named it. It refuses commits of [older timelines](new-acknowledged-after-a-promotion.md), and tells members that [their logs are too short](L24-survivor-and-witness-both-old.md).

**Fix.** It keeps the furthest commit of each node, and forgets a node's when it learns of its removal, on disk too. A node that only loses its placement is not forgotten while its commit is the furthest.

**Test.** `crates/tools/sim/tests/hostile/removal.rs`, `the_points_of_a_removed_node_are_taken_off_the_disk` and `a_timeline_is_forgotten_only_with_the_removal_of_the_node_that_named_it`.

**Cost.** From the removal of an honest node until its next write, a gateway cannot reveal that the other copies have lost writes which that node acknowledged.

**What remains.** A forgery that has reached another honest process stays there, and harms the thief's own group. Each of the first three has a known-issue test in the same file.
- A member that has heard the forged index from a gateway stays out of service until it restarts. To take that back, a member would have to be trusted again on a gateway's word, which has not been tried.
- A forged request id in the log fails that gateway's writes to the shard until the gateway restarts.
- A witness and the members keep a forged configuration, and the group waits for a promotion. With the highest term and timeline, by reading, no promotion can follow. No fix is possible while a witness may learn from one member.
  In one history the witness's disk is old, and a lone survivor reports its true configuration before it is lost and removed. In the other a thief reports the same. The other copy must not serve in the first.
- So do [the counters of layouts and fences](new-counter-spoils-backups.md).

The other values that only rise were read. Each belongs to one group or to one connection, except the list of removals, which is signed.

**Review.** None yet.
