# A node that ran for a moment in every 0.8 s stayed in while writes failed

**Found by** [a history](../slow-or-dead.md#a-node-that-hardly-runs), which was not kept as a test.

**How it showed.** With 15 or 30 ms in every 0.75 to 0.9 s, the node was removed after 9 to 15 s, and up to 8 writes failed.

**Cause.** Only its peers judged it, and it answered just often enough to clear their suspicion.

**Fix.** The node knows its own pauses. Once four or more of over 0.6 s have filled 4 s, and it has not run for a lease between any two, it asks to be removed as one with a slow disk does.
That needs other members that are quick. One that has paused twice within 4 s no longer says that it is, so nodes that starve together remove nobody. The node now leaves after 4 to 7 s.

**Tests.** `a_node_that_runs_just_often_enough_not_to_be_suspected_leaves_before_a_write_fails`, `a_node_that_hardly_runs_leaves_although_its_peer_is_patient` and `of_two_nodes_that_hardly_run_neither_leaves`.

**Cost.** A node that runs for 0.1 s in every 0.8 could carry a very light load, and now leaves. A slow disk stays in while the other members keep pausing.

**Left.** With pauses of 2 or 3 s, the fourth comes too late if the peer has been starved too, and so is patient. Fewer would remove a node whose sudden starvation passes.
The test is `known_issue_a_patient_peer_waits_too_long_for_a_node_that_runs_every_few_seconds`.

**Review.** An independent review had a node leave that paused for 0.63 s and ran for 0.7 s, although 0.4.0 failed no write there. The time that a node runs now counts too: `a_node_that_runs_for_a_good_part_of_the_time_does_not_ask_to_leave`.
It also had a slow disk stay in, and 15 writes fail, because the other node paused for 0.45 s in every 2 and so said that it was slow too. A node now says that only after two lapses of one spell.
