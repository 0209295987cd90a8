# Just after `node remove`, `status` blamed a gateway's network and `doctor` failed

**Found by.** Independent tests of the operator's tools, once each.

**How it showed.** A node was drained and removed at once, while hosts were connected. For over 3 s, `doctor` said that the gateways could not reach a node, and `status` advised mending their network.

**Cause.** A gateway goes on dialling a node for some seconds after its last copy has moved, and counted a removed node as down meanwhile. The manager excuses that only for a node that it lists as silent.

**Fix.** A revoked peer does not count as dialled. `node remove` also waits until the manager has metrics that miss no peer.

**Test.** `a_revoked_peer_does_not_count_as_one_that_is_dialled_in_vain` fails without the fix. The wait has no test, since only a timed one could show it.

**Cost.** `node remove` takes up to 1.5 s longer while some process misses a peer.
