# Writes waited for up to a second after a resync had ended

**How it showed.** In one of 2,500 fresh seeds of the simulator, a large write took 996 ms just after a node had been admitted again.

**Cause.** The source of a resync gives the other members [allowances](H3-move-starves-writes.md), and lifts them with a message in the view. The admission ends that view, so the members kept their last allowance until it expired.

**Fix.** A member forgets its allowances when it leaves a view.

**Test.** `a_move_that_one_site_outpaces_ends_and_starves_neither_site` now also times a write at each site after the move.

**Cost.** None.

**Review.** An independent review read the fix and the code around it, and found no fault.
