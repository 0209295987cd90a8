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
- A dirty log has a map of the written sectors of blocks that were written in part (`node/resync/written_sectors.rs`). The source leaves the others out if it has lost them, and the store completes the staged block from the joiner's image.
  The map has no limit. Checkpoints save it, absent copies share it, and a new member is sent it in parts, all as the map of blocks. During a comparison it covers the blocks that have been compared.
- A chunk carries the checksums that the source's index has of its lost blocks. The joiner looks for a block with that checksum at the same address, in what it has staged or set aside, in its image, and in its image with the tail of its log.
  It stages what it finds in place of the lost sectors (`node/resync/matching_blocks.rs`). That is the test which a read at the source has to pass, so it needs no dirty map, and holds across timelines.
  A block that was stored with lost sectors gives no checksum. One that was written in part after it had rotted gives it only for its other sectors.
- With each checksum goes what the source's disk gave for that block. The joiner tries every mix of those sectors with its own, of which there are at most 256. That mends a block which was written in part, if the rot has spared the written sectors.
- The store can read a staged layer, which may have the last copy of a write that the joiner missed. What it has of lost sectors is saved in a set of its own: before a chunk stages them as lost,
  before a source that knows of the loss begins the layer anew, and before a replaced copy is dropped. Later chunks wait behind such a chunk, outside the journal.
- A layer that cannot be resumed is set aside until the admission, and is read together with the new one. So what it has is also saved if the source finds the rot only when it sends the block again. It never becomes part of the image.
  Each of its blocks is freed only when it has been staged again, and checkpoints fold such layers into one. At first they were freed whole when the resync lacked room, and a volume kept only eight, which lost what the source had not yet read.
- Data that differs from what a set has for the same sector goes to a new part of the set, as when a sector is staged and lost twice in one attempt.
- The promotion that led to the loss is [no longer suggested](L1-copy-lacks-blocks.md).

**Test.** `crates/protocol/tests/histories/resync.rs`, `lost_sectors_beyond_the_resume_point_keep_only_another_source_from_resuming`,
`a_block_that_is_staged_in_part_keeps_the_rest_of_the_image`, `the_same_block_of_two_images_is_kept_twice` and `other_data_for_a_sector_that_has_been_saved_goes_to_another_part`.
`lost_sectors/moves.rs` has a test for each of the three ways in which a staged sector can go, and `a_layer_that_is_begun_anew_is_asked_for_rot_that_the_source_reads_later`.
`layers_that_are_set_aside_can_be_read_until_an_admission_frees_them` covers the store, as do `any_number_of_layers_are_set_aside_and_take_the_space_of_one` and the property test `what_was_set_aside_is_read_until_it_is_staged_again`.
`a_layer_that_was_set_aside_is_kept_while_the_resync_lacks_room` was the known issue, and `a_resync_that_begins_anew_needs_no_room_for_what_it_stages_again` covers the room. On real processes, a resync whose source was replaced by a copy with a rotten block saved that block only with the fix.

`many_writes_to_parts_of_blocks_leave_the_joiner_the_rest_of_a_rotten_one` was the known issue of the 4,096 runs. The property tests `it_knows_exactly_what_the_joiner_has_of_each_dirty_block_and_so_does_its_heir`
and `a_joiner_keeps_exactly_the_sectors_that_no_host_has_written` check the map of sectors, through moves and restarts. `a_lost_range_of_blocks_that_were_written_in_part_is_sent_in_valid_chunks` checks the size of a chunk.
`a_comparison_keeps_the_joiners_blocks_that_have_the_checksums_of_rotten_ones_and_no_others` and the five tests after it cover the search by checksum.
`a_source_is_told_the_checksums_of_rotten_blocks_for_the_sectors_that_are_as_they_were` and the property test `a_checksum_never_names_a_block_with_stale_sectors` cover the store.
`a_comparison_mends_a_block_that_was_written_in_part_if_the_rot_has_spared_those_sectors` covers every choice of written sectors. The mixing has not been run on real processes.
The simulator sends checksums in about a tenth of the seeds of `decay`. It catches a joiner that takes a block without comparing its checksum, and a map that counts every block as clean.
On real processes, the 5,001 writes below now lose nothing. With 8,192 rotten blocks at a promoted site, a comparison recovered all but the one that the other site had overwritten.

**Cost.** A write that does not cover whole blocks costs a few lookups for each absent copy, and 2 bytes of memory for each sector that it has of such a block, up to a bit for each sector of the volume.
So scattered writes of 512 bytes take twice the [memory](H14-long-cut-swells-survivor.md) that they did, and unaligned writes of 4 KiB five times. Writes of whole blocks take no more.
The map of sectors made the wire's version 16 and the folders' format 12.
A chunk has checksums of at most as many blocks as it could have data of, and waits for two reads at the joiner. A block that is found is staged like any other, so it takes room, which the source learns of only a chunk ahead.
At first each such chunk took up to 1 GiB of lost blocks out of the dirty map, and put nearly all of them back. With 384 MiB of rot, an independent tester saw that fill the source's main thread for about two minutes, in which a write took about 50 ms.
A chunk that follows one with checksums now takes only as many blocks as one of data, which `a_chunk_that_follows_one_with_checksums_takes_no_more_blocks_than_one_of_data` tests.
A rotten block takes as much of the link as a sound one, and the joiner computes up to 256 checksums for each version that it has of it. If the source's disk has put other data in the block's place, the joiner is sent that, and stores none of it.
On a busy machine, a resync with 192 MiB of rotten blocks took 30.5 s with that mixing and 9.5 s without it, in one run each. A healthy group on the same nodes waited at most 37 ms for a write.
The checksum has 56 bits and is not cryptographic. A host that crafts two blocks with one checksum can get the older back once the newer has rotted, as it already could after a write that the disk had dropped. A large dirty map delays the admission of a third copy by the time that it takes to send.
There are two new messages, and the journal, the checkpoint and the names of diverged sets have changed.
Each chunk with lost sectors waits for a read of the staged layer. `Begin` lists what the source has lost.
A block that is set aside keeps its space until the checkpoint after it has been staged again, or else until the admission. `Begun` estimates that space, and the source counts it as room.
It still wants an eighth of it free, up to 1 GiB. A joiner that has less, or whose blocks are not staged again and leave too little, shows `no-room` until the operator frees space, where it used to free the layer.

**What remains.** In a resync by comparison, a current sector is kept only as diverged data if the source has no checksum that a block of the joiner can match. Hosts get errors until the operator writes it back.
That is so if the source has lost [both copies](../index-pages-twice.md) of the page of its index, or has stored the block as lost, as it does with what it was sent as lost and once a volume has 1,024 rotten blocks that were written in part.
It is also so for the rest of a block that was written in part, if a written sector has then rotted, or the disk cannot read the block at all. Once the checksum is gone no fix is possible, because these histories cannot be told apart:

1. The sites part, and the survivor then loses the index page that has block 7. The copies have no dirty map in common, so they compare.
2. The same, but a host wrote block 7 at the survivor before the page was lost.

The joiner's disk and all that the source can read are the same in both. The joiner's block is current in the first, and must not be served in the second. Likewise, the checksum of a block that was written in part
matches nothing at the joiner, whether one of its sectors was written or all eight. To check the other sectors against it would take the bytes that have been lost.
No fix is possible either for a sector that only a staged layer has, once the source has had to send it again and has lost its checksum.
`known_issue_a_comparison_costs_the_joiner_a_block_whose_checksum_the_source_has_lost` shows the first history.

**A search whose read fails.** At first it was not repeated, so a read error of 2 s at the joiner turned a block that could have been served into diverged data. It is now repeated each second, out of the 20 repeats that a resync has for all its failed reads,
so an admission waits no longer than it could before. `a_search_for_a_checksum_is_repeated_if_its_read_fails` tests it. If the read still fails after that minute, both copies of the block have failed.
The joiner then keeps it, and saves it as diverged data when it can. To wait without limit would leave the whole group on one site for the sake of one block.

**The limit of 4,096 runs.** At first the dirty log kept at most 4,096 runs of unwritten sectors, because they went whole into each checkpoint and seal. An independent tester of the core
rotted one node heavily and then split the sites under unaligned writes, which left 368 blocks with no good copy. Runs with aligned writes lost none.
On real processes, 5,001 writes of 512 bytes during a cut, followed by one to each of 16 rotten blocks, left those 16 blocks lost. `group diverged` then exported all 57,344 bytes of their other sectors intact.

Recording the sectors only when the store meets the rot would take less memory. But a block may rot after it was written in part, and the store cannot know whether an earlier write of the same cut is in the rotten block.

**Review.** An independent review looked for a sector that is left out although the joiner's is stale, through comparisons, resumed layers and inherited maps, and found none. It saw the tests of the store and the saver fail without the fix.
It found that [the log's tail was not saved](new-salvage-misses-the-log.md), and that [the source forgot what it had left out](new-source-forgets-what-it-left-out.md).
Another review followed each message that can overtake a waiting chunk, and each way in which the export of a staged layer can be interrupted. It found no fault, and saw the three tests of the staged layer fail without the fix.
A further review only read the new parts of a set. No data is left out, but a higher part need not have the newer data for a sector.
An independent review of the setting aside of layers read the checkpoint, the freeing of space and the order of `AskRoom` and the seal, and ran the tests. It staged restarts between two new beginnings (`a_layer_that_was_set_aside_outlasts_restarts_and_is_never_served`), and found no way for such a layer to be served or leaked.
A further review read the freeing block by block, and ran it on real processes, with a joiner that had 119 MiB of room. A resync of 80 MiB began anew five times, never took more than 80 MiB, and ended with the right data.
One of 100 MiB that began anew near its end showed `no-room` for some seconds, and went on by itself. One of 112 MiB stayed at `no-room` and asked for 8 MiB more, which is the cost above.
The eighth was kept, because a checkpoint writes the new blocks before it frees the old ones.
