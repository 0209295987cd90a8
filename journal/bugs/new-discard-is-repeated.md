# A discard could also erase the diverged data that a node saved after it

**How it showed.** By reading, and then in a test of the manager. A replaced copy that has no room to save more may have its diverged data discarded, and then saves the rest.
The command waited 20 s for an empty list, and then said that the node did not answer and that the operator should try again, which would have erased the rest unexported.
A node that restarted in those 20 s was given the order a second time.

**Cause.** The order stood until the list was empty, and any other outcome was taken for silence.

**Fix.** The order is withdrawn once the nodes have reported that they have it, or have fallen silent. If extents are still listed after that, the command says that they may be new and should be exported first.

**Test.** `what_a_node_saves_in_the_room_that_a_discard_has_made_is_not_discarded_too`, which sees two orders without the fix.

**Cost.** A node that restarts after it has reported the order, and before it has deleted the files, keeps them, and the command fails.

**What remains.** A node that restarts before the order has been withdrawn still gets it again. That time is now one report of the slowest of the nodes, or the few seconds after which it counts as silent. An order that named what it discards would close that, and has not been tried.
Two more were found by reading, and lose nothing. If the files cannot be deleted, the command still succeeds, and they are listed again after a restart. A save that is stuck when its group is deleted leaves its files behind.

**Review.** An independent review only read the fix. A node may carry out the order and fall silent before it has reported that. The command then still said to try again, and a second discard would have erased what the node had saved since. It now says to export first (`a_discard_that_a_node_may_have_carried_out_is_not_to_be_repeated_blindly`). That change has had no review.
