# L29: A volume that was given up was erased, and not kept, when its nodes returned

**How it showed.** Both nodes of a shard were cut off from everything but each other, and the operator gave up its volume. They returned, and heard the manager before the witness. Neither kept anything for `group diverged`.

**Cause.** Giving up a volume was an ordinary deletion in the layout. The two nodes committed it in their old timeline, before they had learned of the promotion.

**Fix.** The layout lists such volumes apart. A log that lacks one records it as deleted, which keeps an older layout from creating it as zeros. A log that has one leaves it alone, so the resync after the promotion saves it as diverged data.
Leaving the volume out of the layout altogether was rejected, because the restarted shard needs the record of the deletion.

If the promotion did not happen and the copies returned, the volume served, but stayed pending, and could be neither grown nor fenced. Taking the order back would be unsafe: a promotion that was still on its way could start the shard
on an empty copy with the volume in its layout. So once a serving copy has reported it, the layout lists it both as wanted and as given up. A log that has it grows it, and one that lacks it still never creates it.

**Test.** `a_volume_that_was_given_up_can_grow_after_its_copies_have_returned`, `a_volume_that_was_given_up_grows_where_it_is_and_is_created_nowhere`, `copies_that_turn_up_with_a_volume_that_was_given_up_keep_it`, `copies_that_lack_a_volume_that_was_given_up_never_create_it` and `a_volume_that_was_given_up_is_never_ordered_to_be_deleted`.

**Cost.** A new field of the layout, on the wire and in a node's folder.

**Review.** An independent review read how a volume that was given up passes through a restore and an adoption, reran the reproduction, and found nothing. A second read the return of such a volume, and ran 3,000 fresh seeds, half of them with crossed shards. It did not stage the return on real processes.

**What remains.** Nothing is known.
