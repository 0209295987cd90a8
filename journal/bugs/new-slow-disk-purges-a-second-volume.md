# On a slow disk, more deleted volumes were purged than made room

**Found by** CI, where `no_more_deleted_volumes_are_purged_than_make_enough_room` failed once.

**How it showed.** With each `fallocate` delayed by 150 ms under strace, both deleted volumes were purged, 1.4 s apart. The first made enough room. It needs no fault.

**Cause.** A lane said that it had freed everything while up to 64 holes of 1 MiB were still to be punched. The manager allowed 750 ms for those, saw no free space, and went on.
Two more gaps were found by reading. A report's free space could be older than its usage. And a full report, as to a new manager, forgot the volumes that had left the log but not the store.

**Fix.** A byte that has been ordered deleted is counted until it shows as free. Nodes report the holes that they have yet to punch, and measure the disk after the store. The manager looks for its tombstones among what a store still has.
Nothing is purged for a resync that would lack room even so, or for hosts if that frees less than 1 MiB. A review found that this at first overlooked that a joiner both frees a purged volume and need not stage it.

**Tests.** `a_dropped_volume_is_reported_until_its_last_hole_is_punched`. The lab test passes under strace too. Its two volumes are now in one group, since of two groups one may be unheard for a moment, and the other's volume then rightly goes first.

**Cost.** A thread for each lane. A node of 0.4.0 keeps the gap until it is upgraded.
