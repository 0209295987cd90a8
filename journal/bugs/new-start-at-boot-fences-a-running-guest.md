# A start at boot fences the guest that runs elsewhere

**Found by.** An independent test of clients and connectors.

**How it showed.** A hypervisor booted while the gateway of the machine to which its guest had migrated was down for 12 s. The keeper started a second guest, which fenced the first. A clock that was behind at boot did the same. In turn, a migration back was put off as if it were a start at boot.

**Cause.** A guest's own lock yielded after 5 s of silence at any gateway. The hook told a start at boot by two files' times, and by a note that only an earlier start made.

**Fix.** The lock yields only at the claimant's own gateway. A link from the future counts as old. A migration or the end of a guest also makes the note.

**Test.** `an_unattended_start_displaces_its_former_self_only_once_that_is_lost_at_its_own_machine` and `a_migration_is_not_taken_for_a_start_at_boot_that_the_keeper_has_missed`.

**Cost.** A guest that was lost with another machine has to be started by hand.
