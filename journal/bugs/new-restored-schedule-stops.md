# A restored schedule filled its group, and a removed one could come back

**Found by** an independent review of E10's fix.

**How it showed.** After the restore of a fresh backup, a schedule that keeps 36 spared those, took 28 more and stopped. Under 0.4.0 it goes on.
And a schedule that was removed while its group was unheard came back unnoticed when the catalog's disk went back, and deleted its snapshots.

**Cause.** Nothing outside the catalog knew which schedules were in force.

**Fix of the second.** A command that ends or changes a rule first waits for the group to be heard, and succeeds only once a node has the new revision. If none can be reached, the change is made, and the error says that it could be lost.
A first version also accepted an unchanged revision, which another review showed to reveal nothing. The two tests of E10 expect that error.

**The first is open** (`known_issue_a_restored_schedule_fills_its_group_and_stops`). An attempt put a digest of the rules in the layout, and let a restored schedule go on if a member's matched. It passed the original case.
But a layout's settings can gain no field without new formats for the nodes' state, messages and reports, so the digest lay in the nanoseconds of the scrub period. It was taken out, since that would have been a hidden stored format for ever.

**A second attempt, undone** (`4bdff208`). The manager left a signed note in the memory of a group's nodes, with the schedules in force, the snapshots that they were to delete, and each snapshot's volumes and shards. An old record took those from the note.
It passed the original cases, also those of `found-` snapshots, unless all the nodes had restarted. An independent review then found three new faults:

| With the note | Without it |
|---|---|
| One node's stale note revived a schedule whose removal had succeeded, and all six of its snapshots were deleted. | All stay. |
| A restored schedule deleted a snapshot whose clones the backup did not know. | It stays. |
| A schedule lost its newer `--lock-for` unnoticed. | `status` warns. |

A schedule that stops with a warning is the lesser harm.

**It leaves the last three places.** A schedule that would fill its group stops at 61, so backups and rollbacks go on. One that has room for all it keeps is not held back.
The test is `a_restored_schedule_leaves_the_last_places_to_backups_and_rollbacks`.

**Rejected.** Deleting spared snapshots in a full group brings E10 back, and deleting newer ones sooner breaks `--keep`. Trusting a backup whose revision is the nodes' would revive a schedule that was removed unheard, or under 0.4.0.

**Review.** An independent review found that a schedule which just fits, such as `--keep 31` beside one other snapshot, still takes the last places.
