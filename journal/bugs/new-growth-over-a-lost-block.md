# A volume grew over the lost end of its last block

**How it showed.** In seed 9610697 of the simulator's `bad-files`, on `c4dc17ee`. A volume ended in the middle of a block, which rotted in the only sound copy. Hosts wrote every sector of it that they could reach. The volume then grew,
and a read of its first new sectors failed as lost, although they should be zeros.

**Cause.** Rot takes a whole block, so the store marks the sectors beyond the volume's end as lost too. No host can write those, and growing the volume does not clear them.

**Fix.** The entry that grows a volume writes zeros to the rest of the old last block, and marks that in the dirty maps as a host's write would.

**Test.** `crates/protocol/tests/histories/growth.rs`, for a member and for a copy that was absent.

**Cost.** Each growth of such a volume rewrites one block.

**What remains.** Nothing that is known.

**Review.** An independent review read this against replay, repairs, staged layers and promotions, and found no way for the zeros to replace data. It saw both tests fail without the fix,
added `the_zeros_never_replace_a_later_write`, and ran 800 fresh seeds of `bad-files`.
