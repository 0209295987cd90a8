# `doctor` said that the witness could be lost while one shard depended on it

**How it showed.** An independent tester of the operator's tools stopped both nodes of one site of a group with two shards, and started one of them. `doctor` passed `losing-witness`. Without the witness, the other shard then took no writes.

**Cause.** The check took every resyncing group to be in touch with the other site. One copy that catches up makes the whole group count as resyncing.

**Fix.** Each shard must have, at each site, a copy that serves or catches up.

**Test.** `a_resyncing_group_needs_the_witness_if_any_shard_has_no_stale_copy_in_reach`.

**Cost.** None.

**A group that needs both sites.** The check also passed every such group. But each of its shards needs a lease from the witness or from its own stale copy, as any survivor does.
The same rule now applies to it. The test is `so_does_a_group_that_has_lost_a_different_shard_in_each_site`.

**What remains.** Nothing is known.
