# A restored schedule filled its group, and a removed one could come back

**Found by** an independent review of E10's fix.

**How it showed.** After the restore of a fresh backup, a schedule that keeps 36 spared those, took 28 more and stopped. Under 0.4.0 it goes on.
And a schedule that was removed while its group was unheard came back unnoticed when the catalog's disk went back, and deleted its snapshots.

**Cause.** Nothing outside the catalog knew which schedules were in force.

**Fix.** The layout has a digest of their rules. An old record's schedules go on as before if a member's digest matches, and spare their snapshots otherwise.
A command that ends or changes a rule succeeds only once a node has the new digest. If none can be reached, the change is made, and the error says that it could be lost.

A layout's settings can gain no field without new formats for the nodes' state, their messages and their reports. So the digest's 24 bits are the nanoseconds of the scrub period, which nodes of 0.4.0 keep and report too.

**Tests.** `a_restored_schedule_that_the_nodes_confirm_goes_on_in_a_group_that_is_nearly_full`, and the two of E10, which now also expect that error.

**Cost.** A scrub's period is up to 17 ms longer. A schedule that has changed since the backup still spares its snapshots, and stops at 64.
