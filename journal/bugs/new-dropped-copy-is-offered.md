# New: the witness offered a copy that had been dropped as an image to promote

**How it showed.** An independent tester of the operator's tools let a node return with a copy that had been rebuilt elsewhere. The node dropped it. When both real copies of that shard were down, `status` named an image on that node.
A promotion with `--accept-older-image` chose it, and the whole group stayed down until a second promotion. `--give-up-lost-volumes` could not be used. No data was lost.

**Cause.** A copy's last report stood at the witness for as long as its node's connection did.

**Fix.** A copy withdraws its reports just before it is dropped. The witness then treats it as it does when the connection closes, so the rules of membership are unchanged.

**Test.** `a_copy_that_has_been_dropped_is_not_offered_for_a_promotion`.

**Cost.** None is known.

**What remains.** A promotion that is ordered while the withdrawal is on its way can still choose that copy, and must be repeated.
