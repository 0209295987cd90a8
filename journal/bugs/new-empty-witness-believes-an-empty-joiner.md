# New: a witness with an empty disk dropped an admission on the word of a joiner with an empty disk

**How it showed.** An independent tester of the fixes to membership found it on real processes, with the manager down. Only a joiner heard that it was admitted, and it went on alone. It and the witness then lost their disks.
The old members served old data and took writes, and `status` said that all was well. `docs/promises.md` said that a forgotten admission gives no wrong answer.

**Cause.** A witness that has never decided for a group does not count the promise of a member with an empty disk, since that member may have gone on alone. It did count that of an empty joiner, whose denial made the admission void.

**Fix.** No such witness, the standby included, counts an empty joiner whose admission a member has accepted, if the joiners could have gone on with the members that have not promised.
It still counts the run to which the admission was proposed, and a joiner whose disk records that it has had a seal.

**Test.** `an_empty_witness_does_not_drop_an_admission_on_the_word_of_an_empty_joiner` and `a_standby_does_not_believe_two_empty_joiners` give the wrong answer with the planted bug `BelieveEmptyJoiner`, which is the old rule.
`an_empty_witness_drops_an_admission_that_a_sealed_joiner_never_accepted` and `and_one_whose_joiner_has_given_up_its_seal` show that a restart does not make the group wait.

**Cost.** If a joiner loses its disk in the middle of its admission, and no witness that has decided for the group is left, the group needs a promotion. The report and the checkpoint have a new field.

**What remains.** If either disk is old and not empty, and the manager is down, the admission is still forgotten. That is [L24](L24-survivor-and-witness-both-old.md): the witness sees the same as when both have restarted just before the joiner accepted. A standby that decided for the group long ago counts as a witness with an old disk.

**Review.** Another independent tester found three faults in the first version, `579b8878`, all on real processes. It took a joiner that had given up its seal and restarted for an empty one, so the group waited although no node had lost a disk.
It missed a joiner that had gone on together with an old member. And it did not bind a standby.
A third tester reran those cases on `d2a9f872`, tried restarts and undrains beside a replaced witness, and found no fault in it.
