# `status` and `doctor` passed while an idle gateway could not reach its own site's node

**How it showed.** [The experiment](../testing-the-claims.md) cut a gateway that had no hosts from the node of its site. Both commands passed, and its hosts would have had nothing after the loss of the other site.

**Cause.** A gateway dialled a node only for a host, so it had no failed connection to report.

**Fix.** A gateway stays connected to the nodes of its own site that hold an attached volume, or any volume if it serves unattached ones. It cannot know
which hosts with certificates will come, even on loopback, so a volume counts whoever it is attached to. The status lists a gateway that has lacked such a connection for 2 s, and both commands use that.

**Test.** `an_idle_gateway_that_cannot_reach_its_own_node_is_reported`, `no_false_claim_is_made_while_an_idle_gateway_is_cut_off` and `a_gateway_for_hosts_with_certificates_reports_a_broken_path_before_one_comes`.

**Cost.** An idle gateway has heartbeats with those nodes, as a busy one has. So every gateway needs the address of, and a path to, every such node of its site.

**What remains.** Nothing is known.

**Review.** An independent review found that the first fix left out the volumes of hosts with certificates, and added them. It saw each test fail without its fix. A second review read that addition and found no fault: it only opens connections to the nodes of the gateway's own site, and admits no host that was refused before.
