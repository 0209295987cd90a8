# New: the simulated operator kept off the node that a survivor waited for

**How it showed.** On `470afde0`, seed 120604691 of `mixed` failed with "P9 no convergence". Two groups had their survivors at different sites. The operator switched site b off and promoted the first group at a.
The second group's survivor then restarted, and waited for its recorder at b. Site b was never switched on again.

**Cause.** The simulator was wrong. With a standby, its operator switches a site on only once every group serves, apart from a group whose witness waits for that site. It did not look at whom the members wait for.
The wait itself is [a known issue](L12-survivor-loses-newest-writes.md), which ends when the recorder starts, and `status` names the node.

**Fix.** The operator also switches the site on for a group whose member waits for a node there. Every group must still converge in the same time.

**Test.** The seed passes. It has no test of its own, because a change of the protocol gives the seed another history.

**Cost.** None.
