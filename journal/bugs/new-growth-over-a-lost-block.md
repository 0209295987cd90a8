# A volume grew over the lost end of its last block

**How it showed.** In seed 9610697 of the simulator's `bad-files`, on `c4dc17ee`. A volume ended in the middle of a block, which rotted in the only sound copy. Hosts wrote every sector of it that they could reach. The volume then grew,
and a read of its first new sectors failed as lost, although they should be zeros.

**Cause.** Rot takes a whole block, so the store marks the sectors beyond the volume's end as lost too. No host can write those, and growing the volume does not clear them.

**Fix.** None has been tried. At most seven sectors give an error until they are written. They never held data.

**Test.** `known_issue_a_volume_grows_over_the_lost_end_of_its_last_block`, in `crates/protocol/tests/lost_sectors/growth.rs`. The simulator does not excuse it.

**Cost.** None.

**What remains.** The error. The entry that grows a volume could zero the rest of the old last block, and would then have to mark it in the dirty maps.

**Review.** It has had none.
