# `group diverged` called the set complete while a former survivor was down

**How it showed.** An independent tester of the operator's tools promoted a site, and kept the last survivor off until its copy had been rebuilt elsewhere. `group diverged` said `complete`, and the export lacked an acknowledged write that only that node had.

**Cause.** The fix of [L16](L16-diverged-complete-too-early.md) counted a silent node only if it had begun to save. The manager recorded which nodes the promotion had left out, but only `node check` used that.

**Fix.** The set is not complete while such a node may have something to save, unless it has been removed.

**Test.** `diverged_data_is_not_complete_while_a_node_that_a_promotion_left_out_is_down`.

**Cost.** The set stays incomplete until each such node has been started or removed. That includes any node that the manager had not heard at the promotion. `--export` and `--discard` work as before.

**What remains.** A catalog that is lost without a backup, after the copy was replaced, forgets that the node was left out. That is the remainder of [L17](L17-only-current-copy-removed.md).

**Since 0.4** that remainder is gone: [an unheard node is never spare](../unheard-nodes.md).
