# F16: Tombstones grow for ever

**Found by.** An independent review of the project's records, and two independent soaks.

**How it showed.** The catalog still names every purged volume after its group has been deleted. In a soak that made and deleted 4,860 volumes and snapshots, the manager grew from 46 to 117 MiB. In another, a gateway grew from 43 to 177 MiB.

**Cause, as read.** A node or a backup of any age may turn up, so no tombstone is ever dropped. The growth in the soaks was not traced, and may have another cause.

**Open.** No fix has been built. Ids are random, so no single number can stand for the deleted ones. Without its tombstone, a group on an old disk is unlisted and stops the creation of volumes, and an old backup lists it again.

**Test.** `tombstones_are_never_dropped` in `checks/known-issues`, expected to fail. It shows that they are kept, and measures no memory.

**A later soak.** It made, wrote and purged 380 volumes in 19 groups, with no snapshots. The manager grew from 37 to 40 MiB, and the gateway from 12 to 13. That is too short to show a bound.
By reading, a gateway keeps the state of every shard that it has ever used (`gateway/router/shards.rs`), and the manager keeps its last 50,000 events. To drop a shard's state, the gateway must be sure not to use its request ids again.
