# A dead destination shut its source out

**How it showed.** An independent test of clients found it. After the destination's machine had died, the source could never begin to write a disk.

**Cause.** The source had no seat until its first write, and the heir's lock counted against every process.

**Fix.** [The gateway keeps the claims](../claims-at-the-gateway.md), so the source is the holder from its start. From version 19, an heir's lock also spares an older process that a locking claim awaits.

**Test.** `only_the_running_guest_writes_and_nothing_routine_stops_it` and `a_source_may_begin_to_write_beside_its_locked_destination`.

**What remains.** After `twinsite claim --lock` by hand the log has not heard of a guest that has not written. If a further migration then goes to a third machine, the dead destination passes for that guest: `known_issue_a_dead_destination_passes_for_the_guest_of_a_disk_that_was_locked_by_hand`.
