# The last copy of lost blocks could be discarded while the members were down

**How it showed.** In an independent review, `group diverged --discard` was refused because the members had lost blocks of which a node kept its old contents. Once the members stopped reporting, the same command
ordered the node to delete them.

**Cause.** The guard of [L3](L3-replaced-copy-erased.md) looked only at fresh reports, and took their absence to mean that no block was lost.

**Fix.** Such data is discarded only while every shard of the group serves.

**Test.** The second half of `what_was_saved_of_lost_blocks_is_not_discarded_while_they_are_lost` in `crates/roles/manager/tests/manager/resync.rs`.

**Cost.** The command waits for the group to serve, unless the node has no room to save more.

**What remains.** Nothing that is known.

**Review.** An independent review only read the change, and found no fault in it.
