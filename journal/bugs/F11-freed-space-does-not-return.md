# F11: Space that had been freed did not return

**Found by** independent tests of a node's storage and of snapshots.

**How it showed.** A node that was restarted while it gave back trimmed space kept 770 MiB where the other had 433. And deleting the snapshot beneath a rollback or two clones freed none of the 60 MiB that nothing could read any more.

**Cause.** The segments with holes to punch were known only in memory. And blocks were freed only by a fold, which a layer with several on it never gets.

**Fix.** A checkpoint that leaves such work writes the file `freeing`, with a bit for each segment. It only says where to look, so it is harmless if it is stale, and 0.4 ignores it.
Punching every free block at each start needed no file, but would have cut a large store's files into millions of extents.

Checkpoints go round the zones of each shared layer that no snapshot pins, and free the blocks that every layer on it hides (`store/shared_bases.rs`).

**Tests.** `a_restart_goes_on_giving_back_trimmed_space` and `what_a_rollback_or_two_clones_hide_of_a_deleted_snapshot_is_freed`. The model test of rollbacks and clones checks that no image changes.

**Cost.** One more small write and sync in a checkpoint that has freed deleted data. While hosts write above such a layer, each checkpoint reads about 1,000 more pages, and at least one zone's.
