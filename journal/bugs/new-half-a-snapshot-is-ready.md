# Half a snapshot was listed as ready, and a rollback returned half the group

**Found by** an independent test of the operator's tools.

**How it showed.** The catalog was lost while a deletion had reached one shard of two. The rest was listed as ready. A rollback to it said that it had returned both volumes, and had returned one.

**Cause.** A log does not say which shards took a snapshot. The manager took those that still had it.

**Fix.** A shard also counts if it has a volume that the catalog remembers, and so was there before the snapshot. The rest is then listed as given up.
A rollback names the volumes of any other shard as unchanged, and a clone of one is refused.

**Rejected.** Counting each shard that has an older snapshot. An independent review showed that such a shard may have been empty at the time, so that a whole snapshot was listed as given up.

**Test.** `a_forgotten_snapshot_that_only_one_shard_still_has_is_not_rolled_back_to`.

**What remains.** If the catalog has forgotten all of a shard's volumes too, nothing shows whether they are newer. The rollback goes ahead, and names them as unchanged.
