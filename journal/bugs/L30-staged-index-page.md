# L30: one flipped bit in a staged index page freed intact data, and the node said nothing

**How it showed.** 256 MiB were written in sync, and one block on each side of them during a cut. One bit flipped in the index page that the joiner had staged for those two. When it folded its layers, it freed all 256 MiB.
The group was shown as in sync, and the data was gone once the other site was lost.

**Cause.** A page is the only record of which blocks in its range its layer has. In an upper layer the others are older data, so all of the range had to be given up with the page, up to 1 GiB.
A checkpoint also had no way to report a loss, so nothing repaired it before the next scrub.

**Fix.** Each page of a staged or upper layer is stored twice, the second time at the same offset of `index-copy.N`. One bad page then loses nothing.

A checkpoint returns the groups in which it recorded a loss, whether of a page or of a block under a partial write. The node logs them, and its copy of each is owed a pass of the scrub at full speed. Until that ends, the copy does not count as in sync.
The list is saved in the checkpoint and reported again after a restart, so a crash cannot lose it. A loss during such a pass does not restart it, since a badly damaged disk would then never finish one. Another pass follows.

**Test.** In the storage crate: `rot_in_one_copy_of_a_staged_page_loses_nothing`, `the_loss_of_both_copies_of_a_staged_page_is_reported_when_it_is_folded` and
`a_loss_is_reported_at_each_start_until_a_running_node_has_saved_another_checkpoint`. The property test `rot_loses_one_block_or_leaf_and_never_gives_wrong_data` no longer exempts layers.
In the protocol: `blocks_that_are_lost_during_a_pass_are_owed_another_once_it_has_ended`. On real processes: `blocks_that_a_checkpoint_finds_lost_are_repaired_without_being_asked`.

**Cost.** While a resync is staged or being folded, its index pages are written twice, which is 0.4% of the data if they are full. One damaged page makes its whole shard be read at every copy.
The checkpoint's format changes, and the journal has a new record.

**What remains.** While both copies of a staged page are damaged, reads of its whole range fail on that node until the scrub has fetched it. The page is [kept](L4-passing-read-error.md), and so are the older data between its blocks.

**Review.** An independent review read how a loss gets from the checkpoint to the scrub despite a crash, and ran the two tests on real processes six times on a busy machine. It found no fault.
