# `status` and `doctor` passed while an idle gateway could not reach its own site's node

**How it showed.** [The experiment](../testing-the-claims.md) cut a gateway that had no hosts from the node of its site. Both commands passed, and its hosts would have had nothing after the loss of the other site.

**Cause.** A gateway dialled a node only for a host, so it had no failed connection to report.

**Fix.** A gateway stays connected to the nodes of its own site that hold a volume which is attached to it, or any volume if it serves unattached ones. One that requires TLS or listens beyond loopback cannot know
which hosts will come, so it does the same for every attached volume. The status lists a gateway that has lacked such a connection for 2 s, and both commands use that.

**Test.** `an_idle_gateway_that_cannot_reach_its_own_node_is_reported`, `no_false_claim_is_made_while_an_idle_gateway_is_cut_off` and `a_gateway_for_hosts_with_certificates_reports_a_broken_path_before_one_comes`.

**Cost.** An idle gateway has heartbeats with those nodes, as a busy one has.

**What remains.** A gateway on loopback that only offers TLS does not dial for a volume that is attached to a host's certificate and not to the gateway, until that host comes.

**Review.** An independent review found that the first fix left out the volumes of hosts with certificates, and added them. It saw each test fail without its fix. A second review read that addition and found no fault: it only opens connections to the nodes of the gateway's own site, and admits no host that was refused before.
