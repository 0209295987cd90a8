# E11: `group verify` passed although a copy could not have given the data back

**Found by** independent tests of a node's storage and of snapshots.

**How it showed.** A verify passed on a node whose data file had been deleted. It also passed a rotten block of a volume that had been rolled back or cloned, if the snapshot beneath it was deleted meanwhile.
The operator then emptied the other node, and the data was gone.

**Cause.** The scrub read through descriptors that outlive their files' names. And it left a volume's shared blocks to the step for a snapshot that came later, if at all.

**Fix.** The engine holds back a scrub's last answer for each image until it has seen that the open files still have their names, and that the checkpoint's files are there (`engine/file_guard.rs`).
It writes the latter anew. For any other the node logs that it needs a restart, and [its copies do not count](new-deleted-file-stops-the-scrub.md).

An image that a rollback has made is read whole, as a clone is. A requested pass goes back to the top of its volume at a rollback, and to a clone behind it that loses its origin.
The sequencer logs that before the entry that causes it, so it needs no new format and outlasts a change of view.
Going back at each deletion of a snapshot was rejected, since a schedule could then keep a verify from ever ending. A background pass never goes back, for the same reason; the next one reads what it has missed.

**Tests.** `verify_passes_only_on_files_that_a_restart_would_find`,
`a_scrub_of_a_volume_that_was_rolled_back_leaves_no_block_to_a_snapshot_that_may_go` and `a_pass_goes_back_for_a_rollback_and_for_a_clone_behind_it_that_loses_its_origin`.

**Review.** The first version stopped such a node once it had another member, which an independent review broke. If the file was deleted at both sites, both nodes stopped at once, or the second stopped before it had refilled the first.
The second had nodes take turns and wait for a whole member. Another review showed that this still lost a block that had rotted unnoticed at that member, and that two siblings could share a turn.
So a node never stops by itself. The first review also passed a verify on a journal that was cut short and on checkpoints that were zeroed in place,
so the check now includes the journal's length and superblock and the checkpoint's checksum. The tests are `a_data_file_that_is_deleted_at_both_sites_is_refilled_at_one_after_the_other` and
`verify_has_files_mended_that_were_overwritten_in_place`. The contents of a large store's maps are still read only by the node's own laps over its files.

**Cost.** About a dozen calls of `stat` and a read of 8 KiB for each image that a scrub reads. While the snapshot that a rollback keeps exists, a pass reads the shared blocks twice, and repairs a rotten one twice.
A pass that goes back counts some blocks twice.
