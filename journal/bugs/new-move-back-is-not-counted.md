# A manager built with overflow checks panicked when a copy went back to its predecessor

**How it showed.** It was found by reading. A copy went back to the node that it was to replace, and the same pass looked for a node for another copy of that shard. The manager then subtracted
from a count of zero. A release build only ranked the nodes wrongly in that pass.

**Cause.** The placer was not told of the first move, so it had not counted the pair of nodes that the second was to part.

**Fix.** It is told.

**Test.** `a_copy_goes_back_to_its_predecessor_while_the_other_sites_copy_has_nowhere_to_go`, in `crates/roles/manager/tests/manager/resync.rs`.

**Cost.** None.

**What remains.** Nothing is known.

**Review.** An independent review read every path that changes the counts, and found no fault. It staged no further history.
