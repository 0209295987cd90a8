# A handover that the operator had ended still took the disk

**Found by** an independent test of clients. The fix of [G6](G6-second-migration-fences-the-guest.md) had brought it in.

**How it showed.** After an aborted migration the operator claimed a handover again, as the manual says. The source's connection had been reset meanwhile, or the guest restarted. The old destination's write landed, and the running guest was fenced.

**Cause.** One command both ends a handover and begins the next migration. The log guessed which was meant from whether the holder had left.

**Fix.** The claim says what its caller knows. One by a plain name ends the last handover, as in 0.4.0. One by the name of the last handover's guest, which is what libvirt's hook sends over TCP, seats that guest for good. Only a migration that the hook announces on the Unix socket still has the log presume.
That also ends a second find: a tool that showed the first source's old name undid the presumption, and fenced the running guest.

**Test.** `another_handover_ends_the_last_unless_it_is_claimed_by_that_guests_name`.

**Cost.** A second handover by hand and by the plain name fences a migrated guest that has not written, as in 0.4.0. The log gets the same entries if a guest is shut down after an aborted migration and its handover is then ended, so no rule can serve both.

**What remains.** A claim by the plain name does not end a handover that the log has presumed complete: `known_issue_a_plain_handover_does_not_end_one_that_is_presumed_complete`.
The log gets the same entries when that guest does run and its second migration is ended, which takes fewer faults. To end both handovers would fence it.
