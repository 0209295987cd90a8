# E4: a trim during a cut purged deleted volumes

**Found by** an independent test of automatic deletions under faults.

**How it showed.** On half-full nodes, a guest trimmed unwritten space during a cut of 7 s. Another group's deleted volume was purged for a resync that had nothing to stage.

**Cause.** The purge followed the forecast by which `status` warns, and that counts trims as data. It also took every deleted volume on the node, from a fifth of the space downwards.

**Fix.** A forecast erases nothing. A volume is purged for a resync only once its source says that it has no room, and for hosts only when the disk is about to run out.
Only as many go as make that room, and none whose blocks its clones keep.

**Tests.** `a_trim_during_a_cut_purges_no_deleted_volume` and `no_more_deleted_volumes_are_purged_than_make_enough_room`.

**Cost.** A resync that needs the room waits a second or two for it. `capacity` still counts trims in what a resync needs.

**A purge that could not make the room.** A joiner gains both what a deleted volume takes and what it need no longer stage. No report says how much of it was to be staged, and the manager counted all. An independent review so had 70 MiB purged for a resync that lacked 100.
Counting only the larger of the two was tried, and left a resync waiting beside a volume whose purge was enough. The manager now counts what is certain: the data that the joiner lacks of it, or the part of the need that the shard's other data cannot explain.
Where that is too little the resync waits, and `status` says how much to free. The test is `purge_that_cannot_make_room`.
