# Beginning a second migration fenced the running guest

**How it showed.** An independent test of clients found it. A migrated guest could never again write a disk that it had not written when the next migration began.

**Cause.** It was still the seat's heir, and the next handover replaced it.

**Fix.** From version 19, an heir whose source has left [becomes the holder](../claims-at-the-gateway.md#a-guest-that-has-not-written-since-its-migration) at the next handover.

**Test.** `only_the_running_guest_writes_and_nothing_routine_stops_it`, `an_announced_migration_ends_the_last_only_if_its_source_returns` and `a_guest_that_never_writes_keeps_its_disks_through_migrations_and_a_restore`.
