# A group was placed on a new node that a peer had ceased to reach

**How it showed.** `a_new_node_that_a_peer_cannot_reach_is_reported_and_gets_no_copy` failed in CI. The test was right. It fails whenever the two nodes meet before the cut, which takes a slow `lab cut`.
`status` also said that the node had never been reached, although it had.

**Cause.** The manager has the paths to an unused node tried, and goes by the number of connections that this node reports. Of two nodes the lower dials, so a new node only accepts.
Those connections had been [made quiet](../quiet-connections.md), and an acceptor tries a quiet connection only after 15 s. A dialler with many takes up to 10 s. The cut was noticed at one end after 1.9 s, and at the other not until the group had been placed.

Each lane learnt an added node's site by itself, and only the first lane tries paths. So to the second lane the node was unknown.

**Fix.** A path that is being tried is attended, so both ends notice a cut within a lease. The lanes share what they know of sites.
No other quiet connection is counted by its acceptor alone: nodes do not count gateways, and a witness counts a node as down once its first lane is, which attends.

| Option | Verdict |
|---|---|
| Go by the dialler's report. | It has a count and no names, so the message would change. It can also be 10 s late. |
| Let the acceptor ask as often as a dialler. | It costs nothing, but is as late. |
| Attend the connection. | Chosen. |

**Test.** `both_ends_of_a_probed_path_notice_its_cut_within_a_lease`, and `a_new_node_that_a_peer_has_ceased_to_reach_is_reported_and_gets_no_copy`, which lets the two meet. Both failed before.
The shared sites have `a_node_that_one_lane_has_reached_is_unknown_to_no_other`.

**Cost.** 20 heartbeats a second on each such path, on one lane, until the node has a copy. That is five paths for each unused node of a large fleet, and at most 31. It was not measured.
