# Cancelling a move gave hosts errors while the other site's copy was down

**How it showed.** Random commands ran on a lab while nodes were killed, and one write failed although site a had suffered no fault. The node at site b was down, and `node undrain`
came just as a move at site a ended. A script that aimed at that moment saw 69 writes fail in 50 attempts.

**Cause.** The manager cancels a move if it has not heard that the new copy was admitted, and the gateways then forget that copy. The old one may be retired all the same.
The manager gives the placement back to the new copy within a report, but until then a gateway knows of no open route. It waits 2 s for one, but did so only if every copy was connected.

**Fix.** A gateway also waits if the copies that are not connected were gone already while a route was open. Their absence does not explain why it has closed.
And it waits if the route closes no later than 2 s after it was told to drop a copy, whatever has become of the others.

**Test.** `a_replica_that_has_long_been_silent_does_not_shorten_the_grace_period`, in `crates/protocol/src/gateway/router/tests.rs`. `a_route_that_closes_as_a_replica_is_dropped_has_its_whole_grace_period` has the other copy go just before. The script now gets no error.

**Cost.** If a survivor stops serving, errors begin up to 2 s later. Those at a site that loses a split begin as before, unless a copy has just been dropped.

**If the manager stops.** A known issue's test showed that gateways then did not know the new copy until another manager ran. Hosts got errors meanwhile if the other site's copy was down.
Now the catalog keeps a placement that it has taken back, and lists it to the gateways only. It forgets it once that node reports no copy, at least 3 s after the group's last change, or has been removed.
A node drops its copy only when the witness has said that no configuration or proposal has it.

`gateways_keep_the_copy_of_a_cancelled_move_until_its_node_has_dropped_it`, in the manager's tests, replaces the known issue's test. That gave a gateway the shorter list itself, which the manager no longer sends.
The moment has not been staged on real processes. A group's record has a new optional field. While the node of a cancelled move is away, gateways keep dialling it, and the manager looks at its groups more often.

**What remains.** Nothing known.

**Review.** An independent review read the first rule and found no fault. It staged the copy that goes just before, and added the second rule. Another read that rule and found no fault: it only delays errors,
never past the 2 s that follow the last open route, and sends nothing to a closed one. It did not stage the moment on real processes. The listing of cancelled placements has had no review.
