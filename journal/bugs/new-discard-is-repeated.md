# A discard could also erase the diverged data that a node saved after it

**How it showed.** By reading, and then in a test of the manager. A replaced copy that has no room to save more may have its diverged data discarded, and then saves the rest.
The command waited 20 s for an empty list, and then said that the node did not answer and that the operator should try again, which would have erased the rest unexported.
A node that restarted before the order was withdrawn was given it a second time.

Two more faults were found by reading, and lost nothing. If the files could not be deleted, the command still succeeded. A save that was stuck when its group was deleted was written afterwards, and left its files behind.

**Cause.** The order named only the group, and any outcome but an empty list was taken for silence. The node forgot the sets before it deleted them, and a deletion of the group did not concern the saves that were waiting.

**Fix.**
- A node reports its diverged data with a random revision, which is new after each change and each start. The order names the revision that the manager listed, and the node ignores it unless that is still the current one.
- If extents are still listed afterwards, or the node falls silent, the command says that they should be exported first.
- Sets stay listed until their files are gone, and the key is deleted last. Deleting a group drops its waiting saves.

**Test.** In `diverged/saver.rs`: `a_discard_that_is_repeated_keeps_what_has_been_saved_since`, `a_discard_keeps_what_was_saved_while_it_was_on_its_way`, `a_node_that_cannot_save_more_carries_out_a_discard` and
`a_save_that_waits_when_its_group_is_deleted_is_never_written`. `sets_that_could_not_be_deleted_are_still_listed` covers the store.
`what_a_node_saves_in_the_room_that_a_discard_has_made_is_not_discarded_too` and `a_discard_that_a_node_may_have_carried_out_is_not_to_be_repeated_blindly` cover the manager.

**Cost.** A node's report and the order have changed, so their path has a new version. A node that restarts or saves more before it has carried out the order keeps all its files, and the command fails.

**What remains.** Nothing that is known.

**Review.** An independent review read the first fix, which only withdrew the order early. It found that the command still said to try again after a node had fallen silent, which is fixed. Another only read the revision, the failed removal and the deletion of a group, and found no fault.
