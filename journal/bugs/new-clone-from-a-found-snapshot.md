# A clone from a found snapshot stayed pending

**How it showed.** The catalog had forgotten a snapshot and a later volume. A clone of that volume from the `found-` snapshot was accepted and never served, and a rollback counted the volume as returned.

**Cause.** A found snapshot counted as newer than every volume.

**Fix.** [The nodes' note](new-restored-schedule-stops.md) names the volumes that it lacks.

**Test.** `a_found_snapshot_lacks_the_volumes_that_are_newer`.

**What remains.** The bug, if all the group's nodes restart before the catalog is recovered (`clone_from_a_found_snapshot_stays_pending`).
