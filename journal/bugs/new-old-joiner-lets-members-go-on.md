# New: a joiner on an old disk let removed members serve old data

**How it showed.** A random walk of the model of membership found it, with seed 506 of `random_walks_of_three_nodes_find_nothing`. A copy was admitted, and only that copy heard so. The old members were cut off, and it went on alone.
It then restarted on a disk from before its admission, and reached the old members while none of them reached the witness. They served again, without the writes that it had acknowledged.

**Cause.** Members that hear no witness [set an admission aside](H5-witness-dies-during-a-change.md) once the joiner says that it is out and has given up its seal. That shows that the admission was never used only if the joiner has forgotten nothing.

**Fix.** The members take that word only from the run of the joiner to which the admission was proposed. The model was changed first.

**Test.** `a_joiner_that_has_restarted_cannot_tell_the_members_that_it_was_never_admitted` plays the history on the nodes' own state machines, and `a_joiner_with_an_old_disk_gives_up_a_seal_that_it_has_used` in the model.
Both give the wrong answer with the planted bug `SetAsideForgotten`, which is the old rule.

**Cost.** If the only witness fails during an admission, and the joiner restarts before the members have set it aside, the group waits for a witness. It already did so if the joiner stayed down. The members cannot tell that restart from the one above.
