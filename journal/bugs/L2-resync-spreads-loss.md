# L2: a resync replaced the only good copy of a block with "lost"

**How it showed.** After one disk fault and two cuts, 98 of 127 MiB that the returning site held intact could be read at neither site. The same happened after a move during a split,
after a promotion of a copy without its data file, and to the seven other sectors of a rotten block of which a host had written one during a cut.

**Cause.** A joiner staged whatever it was sent as lost, and three things made the source send sectors that the joiner did not need.
A joiner that had staged a lost sector refused to resume after an interruption, which led to a comparison, and a comparison counts every unreadable block as different.
A dirty map above 4 MiB was not passed on to a new copy, which also led to a comparison. And the dirty map has whole blocks.

**Fix.**
- The joiner saves, as diverged data, whatever it can read that a lost sector is about to replace. It does so before it acknowledges the chunk. Each image has a set of its own, so that an older one never hides a newer.
- The staged layer records which sources have sent lost sectors, and only another source is kept from resuming.
- A large dirty map is sent to a joiner in parts before the freeze, and only its newer blocks go with the seal (`node/resync/map_transfer.rs`).
- A dirty log remembers the unwritten sectors of blocks that were written in part. The source leaves those out if it has lost them, and the store completes the staged block from the joiner's image.
- The promotion that led to the loss is [no longer suggested](L1-copy-lacks-blocks.md).

**Test.** `crates/protocol/tests/lost_sectors/resync.rs`, `lost_sectors_beyond_the_resume_point_keep_only_another_source_from_resuming`,
`a_block_that_is_staged_in_part_keeps_the_rest_of_the_image` and `the_same_block_of_two_images_is_kept_twice`.

**Cost.** A write that does not cover whole blocks costs a few lookups for each absent copy, and up to 4,096 runs of memory. A large dirty map delays the admission of a third copy by the time that it takes to send.
There are two new messages, and the journal, the checkpoint and the names of diverged sets have changed.

**What remains.** In these cases a sector that was current is kept only as diverged data, and hosts get errors until the operator writes it back: a resync by comparison, and
a write to part of a rotten block once the dirty log has 4,096 such runs. The joiner's store and [the tail of its log](new-salvage-misses-the-log.md) are saved, but its staged layer is not.
A write that was made without the joiner, and that the members lose after it has been staged, is therefore lost if they send it again, if the layer is begun anew, or if the joiner is replaced before it is admitted.
Saving it needs a read of the staged layer before each of those steps, which the store does not offer, and this has not been tried. `known_issue_a_replaced_copy_drops_what_it_has_only_in_its_staged_layer` shows the last case.

**Review.** An independent review looked for a sector that is left out although the joiner's is stale, through comparisons, resumed layers and inherited maps, and found none. It saw the tests of the store and the saver fail without the fix.
It found that [the log's tail was not saved](new-salvage-misses-the-log.md), and that [the source forgot what it had left out](new-source-forgets-what-it-left-out.md).
