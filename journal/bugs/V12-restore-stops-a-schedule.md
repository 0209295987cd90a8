# V12: after a restore, a schedule stopped for good

**Found by** an independent test of the operator's procedures.

**How it showed.** A backup was as old as the schedule's 24 snapshots. The restore listed those as given up, and the 24 real ones as found. After 16 more, the group counted as full with 40.

**Cause.** Records of snapshots that no shard had counted towards the 64.

**Fix.** The snapshots of an old record are unconfirmed, as its volumes are, and leave the list if no shard has them. That orders no deletion. One that a promotion has given up in every shard stays listed, but takes no place.

**Test.** `a_restore_lists_no_snapshot_that_has_been_deleted_since`.

**Cost.** None. Found snapshots still belong to no schedule, since nothing shows who took them. If they fill the group, `status` shows the schedule as late until some are deleted.
