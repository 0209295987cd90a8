# V19: Giving up lost volumes gives up the group's snapshots whole

**Found by.** Independent tests of the promises and of the layers.

**How it showed.** After `--give-up-lost-volumes`, a sound volume's snapshot could be read, but not cloned or rolled back to. A locked one could not be deleted either.

**Cause, as read.** The catalog has one state for a whole snapshot, which is given up once any of its shards lacks it.

**Open.** No fix has been tried.

**Test.** `lost_volume_takes_its_groups_snapshots_with_it` in `checks/known-issues`, expected to fail. It tries the clone.
