# `node check` passed a replaced copy that had the last copy of a lost block

**How it showed.** On real processes, a drained node kept its copy because it could not read a block that the members had lost. Once it had been stopped, `node check` said that no group needed its disk,
although `node remove` refused it. While it ran, `status` did not mention it, and `node remove` advised the drain that could not end.

**Cause.** `node check` uses only reports that were gathered a lease after it began, and passes as soon as nothing speaks against it. A replaced copy is in no layout, so the check waited for no report of its shard.
With no report, no block counted as lost.

**Fix.** A replaced copy that the node has reported counts like any other: its shard must be reported in sync on another node. While the members have lost blocks, `status` names each running node that keeps a replaced copy,
and says how to end that.

**Test.** `a_replaced_copy_is_named_and_kept_while_the_members_have_lost_blocks`. The case on real processes was run again.

**Cost.** A node that stopped before it had dropped a replaced copy fails the check while that group does not serve.

**What remains.** Nothing that is known. A replaced survivor that cannot read part of its image [is now named too](new-unreadable-sector-bars-a-replaced-survivor.md).

**Review.** An independent review only read this. It found no fault.
