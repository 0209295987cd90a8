# X3: One call with a witness's credential removed every node for good

**How it showed.** The call listed every node as removed, at the highest revision. Within 5 s no volume was served, `node add` had no effect, and a restart did not help.

**Cause.** The manager merged any witness's list of removed nodes into its own, so that an old catalog could not let a removed node back in.

**Fix.** Processes learn removals only from a manager, so a genuine one is in many lists and a forged one is in one. The manager now adopts an entry that its catalog lacks only if exactly the same entry is
reported by a witness and by a node or a gateway, or by more than half of the nodes. The node that the entry is about does not count. This holds for a node's return as well as its removal. A revision with no
room to rise makes the call invalid. `node add` also overrides a removal that only one process still has. Refusing only the removal of a member that is reporting was not enough, because no node is reporting just after the manager starts.

**Test.** `a_removal_that_the_catalog_lacks_takes_the_word_of_more_than_a_witness` in `crates/roles/manager/tests/manager/hostile.rs`.

**Cost.** A manager on an old catalog learns of a removal a moment later, when a second process has called.

**What remains.** Somebody who holds both a witness's credential and a node's or a gateway's can still remove nodes. `node add` brings them back, once those credentials are void.

**Review.** An independent review found no way to remove a node with one credential. What remains is shown by `known_issue_a_witness_and_a_gateway_together_can_remove_a_working_node`, beside the test above.
