# Writes failed while an unlocked snapshot held a quarter of the disk

**Found by** an independent review of the rule that deletes only what frees space.

**How it showed.** No snapshot gave way after a rollback with no write before it, or on a disk where thirty other groups had schedules of 4 s.

**Cause.** A snapshot beneath a rollback was reported as having nothing replaced, so it counted as one that stays. And the manager waited for every ordered deletion, however little that would free.

**Fix.** Only a clone makes that figure zero. The manager waits only for deletions of 1 MiB or more in a copy.

**Test.** `what_a_volume_replaces_of_its_rollbacks_snapshot_counts_unless_a_clone_has_it`. The case with many schedules has no test yet.
