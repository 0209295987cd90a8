# A restored schedule filled its group, and a removed one could come back

**Found by** an independent review of E10's fix.

**How it showed.** After the restore of a fresh backup, a schedule that keeps 36 spared those, took 28 more and stopped. Under 0.4.0 it goes on.
And a schedule that was removed while its group was unheard came back unnoticed when the catalog's disk went back, and deleted its snapshots.

**Cause.** Nothing outside the catalog knew which schedules were in force.

**Fix of the second.** A command that ends or changes a rule first waits for the group to be heard, and succeeds only once a node has the new revision. If none can be reached, the change is made, and the error says that it could be lost.
A first version also accepted an unchanged revision, which another review showed to reveal nothing. The two tests of E10 expect that error.

**A failed fix of the first.** An attempt put a digest of the rules in the layout, and let a restored schedule go on if a member's matched. It passed the original case.
But a layout's settings can gain no field without new formats for the nodes' state, messages and reports, so the digest lay in the nanoseconds of the scrub period. It was taken out, since that would have been a hidden stored format for ever.

**Fix of the first.** The manager leaves a signed note with a group's nodes after each layout. It has the schedules in force and the snapshots that they are to delete. An old record takes both from a note that is as new as the nodes' layout.
A spared snapshot is noted as nobody's, so a second restore revives nothing.

**Test.** `a_restored_schedule_that_is_still_in_force_goes_on_and_keeps_its_count`.

**Cost.** A new order and a new route under version 19. About 2 KB and a signature for each layout and node.

**What remains.** Nodes keep the note in memory only. Without it the schedule spares as before (`known_issue_a_restored_schedule_fills_its_group_and_stops`).
A removal that no node has heard leaves no trace on them, so `schedule_removed_unheard_comes_back` stays. The note then confirms the schedule after a restore too, unless those nodes have restarted.
