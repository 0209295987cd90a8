# X4: One node could hang the witness or the manager, across restarts

**How it showed.** A node sent a configuration with a million members. The witness or the manager saved it, and then spent all its time on it, also after a restart. The node needed no copy of any group to do that to the witness.

**Cause.** Nothing bounded a configuration, some of the work on one is quadratic in its copies, and anybody can make up a key and so a group.

**Fix.** A configuration is [validated](X2-node-destroys-other-groups.md) wherever it enters: it has members, in order, each node once, at most 16 to a shard and 1,024 in all.
A witness charges each group to the node that introduced it, and a large group by the square of its copies (`crates/protocol/src/witness/quota.rs`). It ignores what goes beyond a node's quota.
The manager drops a status that is invalid, bounds the memory of all the statuses of one process, and no longer takes quadratic time over a report's list of groups that are gone.

**Test.** `a_witness_does_not_save_a_configuration_of_impossible_size` and `one_node_can_make_a_witness_keep_only_so_many_groups` in `crates/tools/sim/tests/hostile/forgeries.rs`.
`a_configuration_of_impossible_size_is_not_kept` and `calls_with_hostile_values_leave_the_manager_and_other_groups_working` in `crates/roles/manager/tests/manager/hostile.rs`.

**Cost.** One node can introduce at most 131,072 groups to one run of a witness.

**What remains.** Groups that a thief has made up stay in the witness's folder until it is emptied, and the quota starts again when the witness does. The manager does not delete them, because nothing is deleted for being unknown to it.

**Review.** An independent review found that the calls of the randomised test depended on a random key, ids and stamp. Each seed now gives the same calls in every run.
