# `status` or `doctor` said that a site could be lost, in ten cases in which it could not

**How it showed.** [An experiment](../../crates/twinsite/tests/end_to_end/claims/mod.rs) sets up random lasting faults, destroys a site whenever either command allows it, and follows the advice otherwise. Writing and running it showed these:
1. A gateway with no hosts could not reach its own site's node. Both commands passed, and its hosts would have had nothing after the loss of the other site.
2. With hosts on that gateway, or with another path broken that no group's state showed, `doctor` failed but `status` said OK.
3. A gateway was down when the manager started, and `status` did not miss it.
4. A volume was attached at one site only, and `status` said OK.
5. A node refused writes for lack of space, and `doctor` only warned.
6. The nodes held a group that the catalog had forgotten, and `doctor` passed.
7. A member's disk was too slow, and it could not leave because the other site had lost the witness. `doctor` said that its site would carry on, and it did not.
8. Every node's disk was slow, so none left, or an idle node's disk had hung. Both commands passed, and the other site did not take over in time.
9. Each of the witness's saves took less than the 3 s at which it was shown as too slow. A takeover waits for about a dozen, and took 6 s with a disk that needed 50 ms a call.
10. No metric or alert followed most of these.

**Cause.** The two commands had each a list of their own of what to look at, and a gateway dialled a node only for a host.

**Fix.** A gateway stays connected to the nodes of its own site that hold a volume which is attached to it, or any volume if it serves unattached ones. The status lists a process that has lacked a connection for 2 s, a site without a gateway,
the volumes that are attached at one site, whether the catalog is incomplete, and whether a copy is too slow. A node times a small durable write every second, and reports its disk if that hangs for 4 s, or if three in a row fail or take half a second. A witness reports its disk once saves of over half a second have taken 3 s in a row.
Both commands use those. The gauge `advice` counts what `status` advises, and `TwinsiteStatusNotOk` follows it.

**Test.** `a_site_can_be_lost_whenever_they_say_so_and_their_advice_works`, `an_idle_gateway_that_cannot_reach_its_own_node_is_reported`, `status_names_a_broken_path_that_nothing_else_explains`,
`status_misses_a_gateway_that_was_down_before_the_manager_started`, `a_volume_that_is_attached_at_one_site_only_is_named`, `an_idle_witness_reports_its_disk_for_as_long_as_that_is_too_slow`, `an_idle_disk_that_has_hung_is_reported`, `doctor_fails_while_a_node_refuses_writes`, `doctor_fails_until_a_forgotten_group_is_adopted`
and `a_site_whose_member_is_too_slow_is_not_counted_on`.

**Cost.** An idle gateway has heartbeats with the nodes of its site, as a busy one has. An idle node syncs its disk once a second, and its report has one more field. The status has two more fields, and a copy one more.

**What remains.** A node whose file system has no `O_TMPFILE` makes no test writes, and says so in its log. The experiment does not hold a site to the 10 s if the machine that runs it has stalled since the claim. It still demands that the advice then recovers every write.

**Review.** None yet.
