# New: `node remove` took a former survivor that had yet to save its diverged data

**How it showed.** An independent tester of the operator's tools suspected it, and the test staged it. A survivor was lost, and the other site was promoted. Once the survivor counted as lost, `node remove` took it with no flag.
`group diverged` then no longer waited for it, and the guide says to wipe a removed node. Its disk had the only copy of the writes that the promotion gave up.

**Cause.** Only `node check` refused a node that a promotion had left out. A removal was thought harmless, since it leaves the disk as it is.

**Fix.** `node remove` applies the same rule, unless the node is lost and `--accept-data-loss` is given.

**Test.** `a_lost_node_that_a_promotion_left_out_is_removed_only_if_the_loss_is_accepted`.

**Cost.** The nodes of a site that was destroyed need the flag after a promotion. So does any other node that the manager had not heard then, and has not heard since.

**What remains.** A catalog that has forgotten that the node was left out, as in [L17](L17-only-current-copy-removed.md).

**Since 0.4** that remainder is gone: [an unheard node is never spare](../unheard-nodes.md).
