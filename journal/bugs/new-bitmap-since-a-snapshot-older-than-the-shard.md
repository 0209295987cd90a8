# A dirty bitmap gave `EIO` since a snapshot that is older than its shard's volumes

**Found by** an independent test of snapshots.

**How it showed.** A volume was created between two snapshots, on a shard that had none. The later snapshot offered the earlier one's bitmap, and every request for it failed.

**Cause.** Only shards with volumes log a snapshot. This one could not tell the snapshot from one that it had deleted, for which an answer might miss trims.

**Fix.** The layout says which snapshots predate each shard, and those count as empty images. It needs no new format. To mark every block instead would have hidden the deletion of a real base.

**Test.** `a_bitmap_is_exact_since_a_snapshot_that_is_older_than_all_volumes_of_its_shard`.

**Cost.** About 20 bytes of the layout for each such pair of a snapshot and a shard. A `found-` snapshot still gives the error, since the catalog does not know which shards it had.
