# A node that dies just as a standby takes over stops the group

**How it showed.** In 1 of about 11,000 seeds of the simulator's `aftershocks`, with two copies a site. The paths to both witnesses had just healed, and a node died within milliseconds. The other three did not go on, with both witnesses in reach.
On `38b6adc5`, seed 7100996 shows that, and seed 7100652 shows the same with one copy a site.

**Cause.** A witness that some members had turned to starts its term as soon as it hears every member, even if the other is deciding again. A witness that replaces another needs every promise, so it waits for the dead node. The other has lost the promises that it had.
In both seeds the takeover was needless: a member that has turned to a standby never withdraws its report when its own witness decides again.
The three cannot omit the fourth, as they do with no witness. Until the takeover every member had a witness, and the entry that allows an omission must commit at all four.

**Fix.** None has been tried. The node's return ends the wait. No data is lost.

**Test.** `known_issue_a_node_that_dies_as_a_standby_takes_over_stops_the_group`. The simulator does not excuse it.

**Cost.** None.

**Review.** It has had none.
