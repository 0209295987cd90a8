# A change of access revived a replaced writer

**How it showed.** An independent test of grants found it. A seat's guest that a claim had fenced while the volume was exclusive wrote again once it was shared. And a holder that had idled while a newer guest shared the volume got it back, and overwrote that guest's block.

**Cause.** A takeover raised only the floor of the plain seat, and that seat kept its holder while the volume was shared.

**Fix.** From version 19, whoever gets the plain seat raises every floor. When sharing ends, its last write counts as a takeover from an older holder without a lock. A write costs nothing more.

**Test.** `no_change_of_access_revives_a_grant_that_is_older_than_an_exclusive_writer` and `a_holder_that_has_idled_while_a_newer_guest_shared_its_volume_does_not_get_that_back`.
