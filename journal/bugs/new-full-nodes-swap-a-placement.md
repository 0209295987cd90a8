# In a crossed group, two full nodes swapped a placement for ever

**How it showed.** In a review of [keeping a replaced copy as vacating](new-replaced-copy-dropped-early.md), which caused it. A placement moved twice a second, and each move made a new layout.
The two nodes were both former members, or one was a draining former member and the other a new node. Neither had room to catch up.

**Cause.** A placement without room goes back to a vacating copy that may have its site's last image. Every former member now stayed vacating when its placement moved, and each counted as such a copy.

**Fix.** Of a site's former members of a shard, only those that left last count. Such a copy never gives up its placement for lack of room, which was already the rule for a site that is out as a whole.

**Test.** `two_full_former_members_of_a_crossed_group_do_not_swap_a_placement` and `a_full_draining_node_of_a_crossed_group_does_not_swap_a_placement_with_a_full_spare`. Without the fix each saw seven moves, and expects two.

**Cost.** In a crossed group, the drain of a full node with such a copy waits until the node has room and has caught up, or is stopped and counts as lost.

**What remains.** Nothing is known.

**Review.** None yet.
