# L4: one read that failed in passing destroyed blocks that were intact

**How it showed.** One read of an index page returned `EIO`, once. If a checkpoint had made the read, 128 of 256 acknowledged blocks were gone for good from that copy, and `status` still said that it was in sync.
If a resync had made it, the joiner was given a block as lost.

**Cause.** Any `EIO` was taken for a bad sector, after one attempt. A checkpoint then freed the page and saved its range as lost, and told nobody. The simulated disk had no read that fails and later works.

**Fix.** Every read of the storage goes through `disk/retry.rs`. A part that fails is read again after pauses that double, for two seconds in all. After each round, other places are read: three in the journal, which no cache
answers for, and three in the same file of the store, which prove less, since the cache or the end of the file may answer for them. A round counts only if those can be read. If they cannot, the disk is tried for three more seconds, and the node then stops, as it does after a failed write.
A host's read is retried for only a quarter of a second, since it gives nothing up and another copy can answer it. A loss that a checkpoint does record is reported and repaired: see [L30](L30-staged-index-page.md).

No length of retry tells a sector that will work again from one that will not, so a checkpoint also gives up nothing that it cannot read (`store/overlay.rs`). It leaves a damaged index page where it is, with a list of the blocks
that have not been written since. If it cannot read the rest of a block that was written in part, it keeps the written sectors in the map. A lookup tries these overlays before the layer's leaves, so the blocks give errors only
while the read fails. An overlay goes when its blocks have been written or repaired.

A volume has at most 2,048 overlays, which bounds the memory and the time of a lookup. A checkpoint that needs more fails, so the node stops with its journal and its last checkpoint whole. Only what was read and failed its
checksum is ever saved as lost, once the volume has 1,024 overlays.

A replaced copy is not dropped while it cannot read something that it should save. The store tells an export whether a sector failed to be read or failed its checksum. In the first case the copy saves the rest, and repeats the export
after ten seconds, or after ten times as long as it took. What it then reads [is saved](new-diverged-sector-stays-lost.md).
A copy that a resync is about to overwrite also saves the rest, and repeats such a read after a second, up to 20 times [in all](new-repeats-begin-again.md). Its admission waits meanwhile, and the survivor's writes [do not](new-a-waiting-joiner-stalls-writes.md).
A block that has been reported as lost stays so only until the scrub can read it.

**Test.** `read_faults.rs` of the storage crate strikes every read of a checkpoint and of a query in turn, with a sector that fails up to nine times, an outage of three seconds, and an outage without end.
In the simulator, a fifth of the disks now fail reads in passing all the time, which excuses nothing.
`what_a_checkpoint_could_not_read_is_served_once_it_can_be_read_again` covers a fault that outlasts the retries. The property test `no_read_error_loses_a_block_however_long_it_lasts` fails any share of the store's blocks
through writes, resyncs, checkpoints and restarts, and finds every sector when they work again.
`a_checkpoint_fails_rather_than_give_up_more_unreadable_places_than_it_can_keep` and `corrupt_blocks_stop_no_checkpoint_and_leave_room_for_1024_unreadable_ones` cover the limits.
`lost_sectors/moves.rs` keeps a replaced copy through a failed read, and `an_export_is_told_of_a_read_that_fails_and_not_of_a_wrong_checksum` covers the store's part.
`a_joiner_saves_a_sector_that_it_can_read_again_after_fifteen_seconds` and `a_sector_that_the_joiner_can_never_read_delays_its_admission_by_less_than_half_a_minute` cover a resync's repeats. The latter's reads take no time.
`the_scrub_ends_the_report_of_a_lost_block_that_can_be_read_again` covers the report.
`an_index_page_that_a_checkpoint_could_not_read_is_served_and_copied_later` fails a survivor's index for over ten seconds on real processes.

**Cost.** A sector that really is bad delays a host's read by a quarter of a second, and a checkpoint, a resync or the scrub by two seconds. The bad sectors of one query or checkpoint [share that wait](new-a-wait-for-each-bad-sector.md). A node whose disk fails all reads stops, where it used to serve from other copies.
The checkpoint's format changes, and the journal has a new record. An overlay keeps up to 256 replaced blocks allocated, or takes up to 3.5 KiB of the map, and every lookup in its volume tries it.
Each checkpoint that has a write to part of a block that is still unreadable waits two seconds, where only the first one did.
A node on which hosts write to more than 1,024 to 2,048 unreadable places of one volume stops, and does not start until they can be read, or its folder has been copied to another disk.
A drain does not end while the old copy has a bad sector that it should save. Its node logs that at each attempt.
A joiner with such a sector is admitted up to about a minute later, since each repeat takes up to 3 s, and the group stays on one site meanwhile.

**Keeping what a resync cannot read.** After its repeats, a copy used to go on without the sector, and the admission freed it. The project's own review of this bug had found that, and a test showed it as a known issue.
Two attempts failed. To repeat the read without end would keep the group on one site for good, since no wait tells a sector that will work again from one that never will.
To keep the whole old image beneath the new one freed nothing that was replaced: a volume of 14 blocks took 42 after two resyncs.

Now the copy keeps only the sectors that it could not read (`node/resync/kept.rs`). It journals their extents before it acknowledges the chunk. The next checkpoint notes their addresses, or the index page if it cannot read that,
and no checkpoint frees those (`store/kept.rs`). The layers are flushed and folded as before. The copy tries the sectors again after 10 s, and then at pauses that double up to 320 s, through restarts and later resyncs.
It saves what it can read into the same set of diverged data, and releases the blocks once that is durable. A sector that is read and fails its checksum is given up.
The same holds for the sectors of a staged layer, before a resync or a promotion frees it.

`a_sector_that_the_joiner_could_not_read_is_saved_once_it_can_be_read` replaces the known issue's test, in which the sector never worked again. The four tests after it cover the release, a drain, diverged blocks and the limit,
and `a_promotion_keeps_those_staged_sectors_until_they_can_be_read` a staged layer. In the storage crate, `kept.rs` keeps sectors at every stage of a checkpoint, through failing reads, folds, deletions and power losses, and finds no block leaked.
On real processes, a former survivor with two unreadable blocks was admitted after 66 s. Hosts rewrote them three times, and it was killed three times. Once the reads worked, it saved both as they had been.

The checkpoint has a new field, and the journal a new record. A kept block takes about 25 bytes in each checkpoint's file. A kept page holds up to 256 blocks, and postpones the search for leaked blocks while it cannot be read.
A release begins such a search, which reads the node's whole index in the background. While a sector stays bad, each try holds up the node's resyncs and scrubs for 2 s, and a drain of that copy does not end until the operator gives the sector up.
A copy keeps at most 1 GiB, in 16,384 runs. Sectors that the same query found lost for good count too. A joiner that needs more is not admitted until it can read them or its folder is emptied, and the group stays on one site meanwhile.

At first no report showed that a node keeps sectors, and no command gave them up. [That is fixed](new-kept-sectors-are-in-no-report.md).

**Review.** An independent review found that the waits for many bad sectors [added up](new-a-wait-for-each-bad-sector.md), which is fixed. It found no passing error that loses a block.
Another looked for an overlay that serves stale data after a write, a trim, a fold, a deletion, the reuse of space or a power loss, by reading and in 8,000 cases of the property test, and found none.
It reran the reproduction, and saw the tests fail without the overlays. It found that [a search for leaked blocks could be forgotten](H21-leaked-blocks.md), which is fixed.
A further review read the limit on overlays, the replaced copy that is kept and the scrub's report, and saw their tests fail without them. It found that [a repeated export was slow](new-repeated-export-is-slow.md), which is fixed,
and that only waiting has been ruled out, where this file had said that no fix is possible.
Another tried the limit on overlays on real processes: a survivor with 3,000 unreadable places stopped, refused to start, and had every write once they worked. It did not try the copy with zeros.
A drain with a bad sector ended when the sector worked, when a host wrote the block, and when the node was removed. But [`node check` passed that node, and `status` did not name it](new-check-passes-a-replaced-copy.md), which is fixed.
On real processes, a block that failed for 20 s was saved only with the repeats of a resync. With one that never worked, the copy was admitted after 66 s, and writes stalled once, for 0.85 s.
An independent review staged the repeats with reads of 2 s. With 1,024 unreadable blocks the copy was admitted after 78 s and had saved all the others (`a_thousand_unreadable_blocks_share_the_joiners_repeats`).
Cuts of the link and restarts of the source or the witness did not renew the repeats. By its reading, a new configuration or a restart of the joiner does, and every further query that fails still takes its 2 s.
It found that [writes to an unreadable block could keep the copy out](new-writes-outrun-a-joiners-saves.md), which is fixed.
An independent tester of the store tried the keeping of sectors, and found [two gaps](new-kept-sectors-are-in-no-report.md).
