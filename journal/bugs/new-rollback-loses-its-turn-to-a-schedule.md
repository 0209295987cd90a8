# A rollback failed because a schedule took a snapshot just then

**Found by** the project's tests, once, on etcd and a very busy machine.

**How it showed.** `group rollback` failed with "snapshot ... is still being taken; try again", beside a schedule of 2 s.

**Cause, as read.** A rollback waits until no snapshot is being taken, and then for the catalog. A schedule's order could be committed in between.

**Fix.** It then waits for its turn again, as `snapshot create` does.

**Test.** `a_schedule_goes_on_pruning_but_leaves_the_snapshot_of_a_rollback`, which meets the race only rarely.
