# V19: Giving up lost volumes gives up the group's snapshots whole

**Found by.** Independent tests of the promises and of the layers.

**How it showed.** After `--give-up-lost-volumes`, a sound volume's snapshot could be read, but not cloned or rolled back to. A locked one could not be deleted either.

**Cause.** A snapshot was given up once any of its shards lacked it, even a shard that had none of its volumes left.

**Fix.** Such a shard leaves the snapshot's record, and the rest is ready. That also mends the snapshots that an earlier release has given up in this way. The preview of the promotion agrees.

**Test.** `a_snapshot_outlives_the_volumes_that_are_given_up`.

**What remains.** A snapshot of nothing but lost volumes is given up, and stays listed until its lock ends.
