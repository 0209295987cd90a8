# E10: a restored catalog revived a schedule that deleted what had been kept

**Found by** an independent test of the operator's procedures.

**How it showed.** An operator removed a schedule to keep its snapshots. An older backup was restored without a word, and within `--keep` periods they were gone.

**Cause.** A restore dropped the backup's orders to delete volumes, but a schedule is a standing order too. A catalog whose disk had gone back did the same, and nothing could reveal it, since a schedule's change did not raise the group's revision.

**Fix.** When the nodes show a record to be out of date, as they do after every restore, its schedules spare all snapshots taken so far. `status` warns until the operator sets or removes the schedule, and a restore records an event for each.
Setting or removing a schedule raises the revision.

**Tests.** `a_restored_schedule_deletes_no_earlier_snapshot_until_it_is_set_again`, and `a_schedule_on_an_old_disk_deletes_no_earlier_snapshot_until_it_is_set_again`.

**Cost.** Spared snapshots count towards a group's 64, so a schedule that keeps over 31 stops until it is set again.

**What remains** is [in a later entry](new-restored-schedule-stops.md).
