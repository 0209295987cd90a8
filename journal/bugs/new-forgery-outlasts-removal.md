# A forged commit stopped a group after its node had been removed

**How it showed.** It was found by reading, and then staged. A node answered one write with the highest timeline, and was removed. The gateway failed every later write of that group until it restarted, and for good once gateways kept their points on disk.
With a forged index, the gateway stopped the honest member when it next connected to it, which could be long after the removal. The [limits](../../docs/dev/limits.md) let a node stop its group only until it is removed.

**Cause.** A gateway kept the furthest commit of each shard, and not who had named it. It refuses commits of [older timelines](new-acknowledged-after-a-promotion.md), and tells members that [their logs are too short](L24-survivor-and-witness-both-old.md).

**Fix.** It keeps the furthest commit of each node, apart from the others. That of a removed node fails no write, and the shard's next commit replaces it, on disk too. Until then the gateway still repeats it to the members.

**Test.** `crates/tools/sim/tests/hostile/removal.rs`, `the_point_of_a_removed_node_stays_on_the_disk_until_the_next_commit`, `a_write_is_remembered_after_the_removal_of_the_node_that_acknowledged_it` and `a_timeline_is_forgotten_only_with_the_removal_of_the_node_that_named_it`.

**Cost.** A node id for each saved point.

**What remains.** A forgery that has reached another honest process stays there, and harms the thief's own group. Each of the first four has known-issue tests in the same file.
- A gateway that has made no write to the shard since the removal still tells the forged point to each member that it connects to.
  The group then waits for a promotion, and no promotion outranks the highest timeline. The gateway must be started without its file `acknowledged-1`, and the members restarted. The gateway cannot tell this from an honest node's
  removal followed by a rollback of the other copies, which must not serve.
- A member that has heard the forged index from a gateway stays out of service until it restarts. To take that back, a member would have to be trusted again on a gateway's word, which has not been tried.
- A forged request id in the log fails that gateway's writes to the shard until the gateway restarts.
- A witness and the members keep a forged configuration, and the group waits for a promotion. With the highest term and timeline, by reading, no promotion can follow. No fix is possible while a witness may learn from one member.
  In one history the witness's disk is old, and a lone survivor reports its true configuration before it is lost and removed. In the other a thief reports the same. The other copy must not serve in the first.
- So do [the counters of layouts and fences](new-counter-spoils-backups.md).

The other values that only rise were read. Each belongs to one group or to one connection, except the list of removals, which is signed.

**Review.** The first fix forgot a node's commits at its removal. An independent review showed that this lost acknowledged writes in silence, if an honest node was removed and the other copy and the witness then went back.
It kept them until the next commit instead. That brings back the first outage above, which is the lesser harm. The loss was staged on real processes, once with and once without this change.
The forgeries were staged only on the state machines.
A second review read the change, saw its test fail without it, and found no further loss. Two tests that passed are now expected to fail, and the one of the saved points demands less. They show just the outage that came back.
