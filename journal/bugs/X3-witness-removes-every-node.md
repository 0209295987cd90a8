# X3: One call with a witness's credential removed every node for good

**How it showed.** The call listed every node as removed, at the highest revision. Within 5 s no volume was served, `node add` had no effect, and a restart did not help.

**Cause.** The manager merged any witness's list of removed nodes into its own, so that an old catalog could not let a removed node back in.

**Fix.** Processes learn removals only from a manager, so a genuine one is in many lists and a forged one is in one. The manager now adopts an entry that its catalog lacks only if exactly the same entry is
reported by a witness and by a node or a gateway, or by more than half of the nodes. The node that the entry is about does not count. This holds for a node's return as well as its removal. A revision with no
room to rise makes the call invalid. `node add` also overrides a removal that only one process still has. Refusing only the removal of a member that is reporting was not enough, because no node is reporting just after the manager starts.

Two stolen credentials could still agree on a forged entry. So a manager now signs each list that it hands out, and a process saves the latest and shows it in its calls. Only entries that a manager has
signed count towards the agreement. A manager includes a caller's signed entries in the list that replaces it, and signs again whenever its certificate differs, so the proof outlasts a new authority.

**Test.** `a_removal_that_the_catalog_lacks_takes_the_word_of_more_than_a_witness`, `a_witness_and_a_gateway_together_cannot_remove_a_working_node` and
`a_removal_is_proven_to_each_manager_that_has_lost_its_catalog` in `crates/roles/manager/tests/manager/hostile.rs`.

**Cost.** A manager on an old catalog learns of a removal a moment later, when a second process has called. The three sync routes have new versions, and `removed-nodes` has a new format; an old file counts as empty.
Once a node has been removed, each call is about 700 bytes longer, and each process saves its list again after a change of manager.

**What remains.** A process that was off for the whole replacement of the authority ignores its list, and is given the manager's. The certificates of the old authority are void by then.
A signature outlasts its certificate, so a stolen manager's key that has expired can still sign a list until the authority is replaced. The thief also needs a witness's credential, and a node's or a gateway's.
That is within what the documents say, since they name the replacement of the authority, and not an expiry, as the remedy for a stolen key. To refuse such signatures would make a manager that has lost its catalog and been given a new certificate forget genuine removals.
If the authority is replaced while the manager is off, no list is signed again. A manager that then loses its catalog can check no list, and accepts a removed node that has been given a new credential. `new_authority_and_lost_catalog_forget_a_removal` shows it.
To believe a list of the old authority would undo the remedy for a stolen manager's key. No other fix has been tried.

**Review.** An independent review found no way to remove a node with one credential. A second one added the signatures. A third read those, following each step of a
replacement of the authority and a renewal of the manager's credential. It found no way for a removed node to return, or for a process to fail to start.
It added `a_signature_outlasts_a_renewal_and_ends_with_its_authority`, in the identity crate.
