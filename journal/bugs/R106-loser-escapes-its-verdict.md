# R106: a loser writes on after a migration, or on its other volumes

**Found by.** An independent test of guests.

**How it showed.** A guest that lost a split while it was being migrated wrote again at its destination. A guest that was kept off its cluster's journal still wrote the data volume.

**Cause.** The verdict lay on a grant, and the destination has another. It also needed a write by another member to that very volume.

**Fix.** A seat remembers where its memory ran at the loss, and its destinations share the verdict. A silent member is out of every volume on which it has company, written or not.

**What remains.** An independent review found two ways that are still open. An opening counts as company only in the muster's one answer, so a loser can write a volume that the winner opens later and only reads. The log cannot tell that opening from a backup tool's, which must not fence a lone guest. And a loser that has only read is not yet its seat's occupant, so its destination inherits no verdict in a migration without the hook. The first has the test `known_issue_a_loser_writes_a_volume_that_the_winner_has_opened_since`.

**Test.** `a_destination_has_the_verdict_of_the_place_where_its_memory_ran`, `a_silent_member_is_out_if_another_is_there_although_that_has_not_written`, and the simulator's `members`, whose members have two volumes.

**Cost.** A loser needs a restart or `volume resume` even if the winner has written nothing.
