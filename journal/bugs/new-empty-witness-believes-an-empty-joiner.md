# New: a witness with an empty disk dropped an admission on the word of a joiner with an empty disk

**How it showed.** An independent tester of the fixes to membership found it on real processes, with the manager down. Only a joiner heard that it was admitted, and it went on alone. It and the witness then lost their disks.
The old members served old data and took writes, and `status` said that all was well. `docs/promises.md` said that a forgotten admission gives no wrong answer.

**Cause.** A witness that has never decided for a group does not count the promise of a member with an empty disk, since that member may have gone on alone. It did count that of an empty joiner, whose denial made the admission void.

**Fix.** Such a witness does not count an empty joiner either, if a member has accepted its admission and the joiners could have gone on alone. It still counts the run to which the admission was proposed, and a joiner that has kept its seal or its acceptance.

**Test.** `an_empty_witness_does_not_drop_an_admission_on_the_word_of_an_empty_joiner` gives the wrong answer with the planted bug `BelieveEmptyJoiner`, which is the old rule.
`an_empty_witness_drops_an_admission_that_a_sealed_joiner_never_accepted` shows that a loss of power does not make the group wait. On real processes the group now waits, and `status` advises a promotion.

**Cost.** If the witness and a joiner both lose their disks in the middle of its admission, the group needs a promotion. The report has a new field.

**What remains.** If either disk is old and not empty, and the manager is down, the admission is still forgotten. That is [L24](L24-survivor-and-witness-both-old.md): the witness sees the same as when both have restarted just before the joiner accepted.
