# H14: A long cut takes a survivor far beyond its documented memory, and stalls it

**How it showed.** With 678 million entries in its dirty maps, a node's share of the brief's cut of three hours, a survivor took 9.2 GiB where 1.5 are promised, and stalled for 5.7 s with its disk in memory.

**Cause.** Every checkpoint encoded every dirty map into one buffer, copied that, and wrote it twice. The writes that went on meanwhile copied each bitmap that they touched, and the journal waited when it was full.
Each absent copy also had a map of its own, although copies that leave together lack the same blocks.

**Fix.** It has three parts.
- **A bitmap never changes** (`node/resync/span.rs`). Each span of 8 GiB has a bitmap and a list of at most 512 blocks in which it differs from that. When the list is full, a new bitmap replaces both. So a write copies at most a list, even during a checkpoint.
- **A checkpoint writes only the new bitmaps** (`storage/src/parts.rs`), one at a time, to the same place in `dirty-maps.0` and `dirty-maps.1`. It uses only space to which the previous checkpoint does not refer.
  The checkpoint file holds the lists, the bitmaps of up to 2 KiB, and the place and checksum of each other bitmap. Recovery needs one good copy of each, and saves anew those that have only one. A bitmap with no good copy is treated like a checkpoint with none.
- **Maps share their bitmaps.** When two maps have just made equal bitmaps for a span, one is dropped. They are compared bit by bit, so nothing depends on when the copies left.

A checkpoint still holds exactly the state that the journal's records give. No block is added to a map or left out of it to save space.

Two other designs were only reasoned about. A chain of changes, as for the store's map, needs either the previous maps in memory or a record of every way in which a map can change, and it is rewritten whole from time to time, which brings the stall back.
A coarser map is small, but a resync would send many times the data, and could send a lost block over a good one that was never written.

One run each, on a busy machine with the disks in memory, and 25,000 writes a second offered:

| Entries | | Memory | Longest stall | Writes a second | Errors |
|---|---|---|---|---|---|
| None | | 0.5 GiB | 0.1 s | 24,950 | 0 |
| 3 maps of 226 million, the original case | Before | 9.5 GiB | 8.9 s | 19,600 | 433,438 |
| | After | 0.64 GiB | under 0.1 s | 24,980 | 0 |
| The same, with every write to a new block of any volume | After | 1.2 GiB | 0.1 s | 20,700 | 0 |
| The same with 3 maps of 678 million | After | 2.1 GiB | 0.1 s | 21,200 | 0 |

In the last two the checkpoint file had 9 MiB, the bitmaps had 435 and 1,306 MiB in each file, and writes went on 3.3 and 3.8 s after a kill and a restart. Why they fell short of the offered rate was not examined.

The older case has 100 million entries. Its memory went from 494 to 2,520 MiB before, and from 489 to 495 MiB after. It also compares what checkpoints write with what hosts write, and that ratio fell from 7.8 to 2.4, which is still above its limit of 1.
The case makes its whole map just before it measures, so the one save of that map is counted, which is 403 MB. Its hosts wait for each batch of 28 writes, and a survivor's batch now [waits 10 ms for the witness](L12-survivor-loses-newest-writes.md), so they
write 160 MB where the case means them to write 1,147. With the witness next door, or with batches of 400, it passes with its limits unchanged.

**Test.** `a_checkpoint_saves_little_of_large_dirty_maps_and_absent_copies_share_them` counts the bytes that checkpoints write. `a_map_is_a_set_of_blocks` checks the spans against a plain set.
`tests/storage/parts.rs` damages the files and crashes at every operation. The state in all the storage crate's crash and fault tests now lies in such parts.
The lists are shorter for small maps, and the simulator's geometry keeps only bitmaps of up to 24 bytes in the checkpoint file, so the simulator takes the same paths. `every_promise_holds` requires that it recovers from these files.
These tests fail if every bitmap is written again, if none is shared, if the files are not synced, or if a checkpoint uses the space of the one before.
In a lab, 65,000 scattered writes during a cut all reached the other site, although both survivors were killed three times, and one lost one of the two files each time.

**Cost.** The formats of a dirty map on the wire and on the disk have changed, and a folder has two more files during a cut. They keep the greatest size that they have had until no large bitmap is left.
A dense map takes 2% more memory. With two absent copies, each write looks its span up a few more times. A bitmap that stays unchanged is no longer rewritten, so rot in one of its copies is found only at the next start.
If both copies of the checkpoint are rolled back, the bitmaps that they refer to may be gone, and the node then starts empty, as it does when the store's map is gone.

**What remains.** The maps are still in memory, at 2 bytes for each scattered block and at most a bit for each block of the volumes. That meets the [target](../../docs/dev/resync.md) of 64 MiB for each TB of volumes, but it is 470 MiB for each TB that was written,
and `docs/limits.md` allows 256 for each TB that is stored. So a node that stores little else can exceed its allowance beyond about 400 million blocks, and copies that left at different times share few bitmaps or none.
`known_issue_a_map_of_scattered_blocks_outgrows_the_memory_allowed_for_their_data` shows it.
Writes to parts of blocks add [a map of sectors](L2-resync-spreads-loss.md), with 2 bytes for each such sector and at most a bit for each sector of the volumes. With it the maps can exceed that target too.

Two ways to bound the memory were built as prototypes, with the bound at zero so that the tests reach it. **Both lose data that the exact map keeps, so neither was adopted.**

| Above the bound | What happened |
|---|---|
| A write makes its whole range of 8 blocks dirty | `a_write_to_part_of_a_rotten_block_leaves_the_joiner_the_rest` fails. Blocks that no host wrote, and that the survivor has lost, replace the joiner's good ones. |
| The map is dropped, and the resync compares the images | The same loss, anywhere in the volume. Three tests of `lost_sectors/resync.rs` fail. |

Neither changes a cut that stays below the bound, and with a bound of two blocks 1,600 seeds of the simulator passed with each. But no map that forgets can avoid this loss. In one history a host writes a block and its neighbour during the cut, and the survivor then loses the page of its index that has them.
In the other the host writes only the neighbour, and the same page is lost. The survivor's coarse map and all that it can read are the same in both. The joiner's block must be served in the second history and must not be in the first, where it is out of date.
So it can only be saved as diverged data, and hosts get errors for a block that was sound. If only the block rots, the index still has its checksum, which would tell the two apart. The prototypes did not use that. After a promotion, a coarse map would also add unchanged blocks to the diverged data.

An exact map needs at least 7.7 bits for each block at this test's density, and more when it is sparser, so a better encoding would halve the memory and not bound it. What is left is to keep exact parts on the disk and read them back during the resync.
The handing of maps to a new member, the count of what is left and the space that a joiner needs would all have to work on such parts. That has not been built.

A trim of more than 2 MiB that changes a map replaces its span's bitmap at once. Thousands of them between two checkpoints, each in another span, make the checkpoint save all those bitmaps, and can hold the old ones in memory until it ends.

**Review.** An independent review found no way to lose a block, and changed no code. It found two gaps in the tests, and closed them.
- The test that replaced the older case had a fiftieth of its map, left out the first save, and did not measure memory. `maps_of_100_million_blocks_take_little_memory_and_checkpoints_write_less_than_hosts` has that case's map,
  all its 280,000 writes and its limit of 1, and counts the first save. That save is 403 MB, and each later one is 0.9 MB. The test allows 300 MB of memory, where the case allowed 1,536 MiB.
- No test failed if two maps shared bitmaps that merely had equally many blocks. `maps_with_equally_many_blocks_share_no_bitmap_unless_those_are_the_same` does.

The review ran the older case unchanged, and its ratio rose by 2.3. With batches of 400 the hosts reached 8,000 to 12,000 writes a second, and the ratio rose by 2.9 before the fix and by 0.7 after it. With the witness next door it rose by 0.5.
An earlier figure of 0.0, after a pause for the first save, proved nothing, because hosts that slow do not cause a checkpoint in 20 s.

The review also added three random tests. One has long ranges in two maps that share and diverge, and one has forged maps. The third has three groups with trims, deletions and copies that leave at different times, while checkpoints crash or find the disk full,
reads fail in passing, and one file is old, missing, short, rotten or another node's. In the original case, 1,000 scattered trims of 4 MiB a second beside the writes gave no error and no stall above 0.1 s, with 0.8 GiB of memory and 655 MiB in each file.

A second review compared the full-size test with the older case, and found it as strict. It subtracts the files' final size from the heap's peak, so a peak that comes before they are written could reach 700 MB unnoticed, which is still under that case's limit.

A third review read the argument against maps that forget, and did not run the prototypes. Its two histories had only the block rot, and the checksum in the index tells those apart, so they now lose the index's page.
The argument does not show that the memory cannot be bounded, since exact parts on the disk would do that.

**No encoding fits the allowance.** 256 MiB for each TB is 8.8 bits a block. To name one random block in every `d` takes at least `log2(d) + 1.44` bits each, which is more from about `d` = 165 on.
So a map that fits must either be coarser, and copy what has not changed, or lie on disk and be read on the path of a write. Neither has been built.
