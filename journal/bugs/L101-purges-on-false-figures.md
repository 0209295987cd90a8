# L101: deleted volumes were purged on false figures

**Who found it.** Independent tests of replication and of large volumes.

**How it showed.** A volume with 4.25 GiB of data in five of its 67 GiB showed 92 to 129 MiB as `USED`. When its node filled, the manager purged a later volume of an eighth of that size. And a drain of 110 MiB to a node with 148 MiB free purged another group's deleted volume.

**Cause.** Above 4 GiB the store multiplied its number of leaves by the mean filling of those in 16 zones, which could all be sparse. The drain met the false shortage of [H102](H102-staged-blocks-counted-twice.md), and the manager purged for any resync that lacked room, even one that could wait.

**Fix.** Each list of leaves keeps its number of entries, so a volume's data is counted. What a snapshot holds is summed over all zones. The manager purges for a resync only if the joiner's site lacks a shard of that group.

**Test.** `a_volume_with_a_few_dense_zones_among_sparse_ones_is_counted_exactly` and `a_move_of_a_mirrored_group_purges_no_deleted_volume`.

**Cost.** A zone, which covers 1 GiB, takes 16 more bytes of memory. A drain to a node that is short of space waits until the operator purges.
