# A clone from a found snapshot stays pending

**How it showed.** The catalog had forgotten a snapshot and a later volume. A clone of that volume from the `found-` snapshot was accepted and never served, and a rollback counted the volume as returned.

**Cause.** A found snapshot counts as newer than every volume.

**Tried and undone.** [A note at the nodes](new-restored-schedule-stops.md) named the volumes that it lacks.

**Test.** `clone_from_a_found_snapshot_stays_pending`, which is expected to fail.
