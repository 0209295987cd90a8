# Cancelling a move gave hosts errors while the other site's copy was down

**How it showed.** Random commands ran on a lab while nodes were killed, and one write failed although site a had suffered no fault. The node at site b was down, and `node undrain`
came just as a move at site a ended. A script that aimed at that moment saw 69 writes fail in 50 attempts.

**Cause.** The manager cancels a move if it has not heard that the new copy was admitted, and the gateways then forget that copy. The old one may be retired all the same.
The manager gives the placement back to the new copy within a report, but until then a gateway knows of no open route. It waits 2 s for one, but did so only if every copy was connected.

**Fix.** A gateway also waits if the copies that are not connected were gone already while a route was open. Their absence does not explain why it has closed.

**Test.** `a_replica_that_has_long_been_silent_does_not_shorten_the_grace_period`, in `crates/protocol/src/gateway/tests.rs`. The script now gets no error.

**Cost.** If a survivor stops serving, errors begin up to 2 s later. Those at a site that loses a split begin as before.

**What remains.** Hosts still get errors if the manager stops at that very moment too, or if the other site's copy has gone within the last 1.5 s.

**Review.** None yet.
