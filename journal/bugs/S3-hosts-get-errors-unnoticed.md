# S3: `status` and `doctor` passed while hosts got errors

**How it showed.** One gateway's settings lacked two newer nodes. After the old ones were drained, every request through it failed, while health was OK and `doctor` said that every connection was up.
The same held for a slow link or disk.

**Cause.** A peer whose site was unknown was counted nowhere, and no rule of health looked at the gateways' errors.

**Fix.** A process reports that it has been dialling an unknown node for 3 s. A gateway counts the requests that no copy served in time, which leaves out those that were fenced, out of range or short of space.
If that count rises twice within 12 s while every group serves at both sites, the manager lists the gateway in the new `faults` of its status. Either fault gives advice, so health is not OK, and fails the new check `hosts` of `doctor`.

**Test.** `a_gateway_is_failing_while_errors_recur_that_no_group_explains`, and the end-to-end test `a_gateway_that_lacks_its_nodes_addresses_is_reported`.

**Cost.** A process's metrics have two more fields. While a gateway fails requests, the manager looks at every group once a second for it.

**What remains.** An idle gateway [stays connected](new-idle-gateway-with-a-broken-path.md) only to its own site's nodes. It dials the others when a host needs them,
so a fault on that path goes unnoticed until then. While some group is out of service at either site, errors are put down to that.

**Review.** An independent review read the fix, and saw its tests fail without it. On a lab with an overloaded link, `status` named both gateways, and was OK again about 12 s after the last error.
