# E2: A promotion undid a rollback, and erased its snapshot

**Found by** an independent test of snapshots and rollbacks under faults.

**How it showed.** During a split a spoilt group was rolled back, and a schedule later deleted that snapshot. The promotion brought the spoilt data back, and erased the snapshot from the promoted disk.
If the snapshot of what the rollback had replaced was deleted, the preview did not mention the rollback either.

**Cause.** As for [E1](E1-purged-origin-of-a-clone.md): the deletion outlived the promotion, and the rollback did not. The preview knew of rollbacks only by the snapshots that they keep.
In the first seconds after a loss it said nothing at all, since the manager still took the group to serve.

**Fix.** The record of E1 keeps a rollback's snapshot out of the layout's deletions. A promotion that undoes the rollback lists the snapshot again, takes it out of its schedule, and has `status` say so.
The preview reads the same record, and first waits for a report from after the question.

**Test.** `a_promotion_that_undoes_a_rollback_says_so_and_brings_its_snapshot_back` and `a_schedule_goes_on_pruning_but_leaves_the_snapshot_of_a_rollback`. The simulator catches `DeleteRollbacksTarget`.

**Cost.** Until the group is in sync, such a snapshot keeps its space and its place among the 64, even if it was taken during the split. A preview takes a few seconds just after a loss.
