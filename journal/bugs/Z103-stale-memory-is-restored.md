# Z103: stale memory is restored after a replug or a claim

**Found by.** An independent test of guests.

**How it showed.** An older image was restored and wrote with its old caches, once a later run had had the disk plugged in again, or once the operator had run `twinsite claim`.

**Cause.** Any newer plugged grant of the guest passed for the run of the mark. A claim set the same flag as a release.

**Fix.** Each run has an id, which its mark and its plugged disks carry. Only a release vouches for memory.

**Test.** `a_disk_that_has_been_plugged_in_since_the_mark_matches_only_the_memory_of_its_own_run`, the step `Replug` in `fence/lives.rs`, and `memory_is_restored_after_a_foreign_write_or_a_promotion_only_on_the_operators_word`, which used to expect that a claim vouches.

**Cost.** Eight bytes for each plugged disk. A guest that was started before version 21 has no id until it is next started, migrated or restored.
