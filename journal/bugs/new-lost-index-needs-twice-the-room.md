# The repair of a lost index file fills a disk that is more than half full

**How it showed.** On real processes. A node with 1,400 MiB of data on a disk of 2,000 MiB was started without its index file. It repaired 578 MiB, became full, left its group, and stayed in `no-room`.
The other site served throughout, and no data was lost.

**Cause.** Only the index says which data blocks belong to which volume. Repairs go to free space, and the [search for leaked blocks](H21-leaked-blocks.md) frees nothing while any damaged page is still in use.
So the old blocks are freed only once everything has been repaired.

**Fix.** None. The search could go past a page that fails its checksum only if the checkpoint gave that page up, since its blocks would otherwise be freed twice.
That would turn a wrong read that [does not last](L4-passing-read-error.md) into lost data at a node that has the only copy, which is worse. It was not built.

**Test.** `known_issue_the_repair_of_a_lost_index_needs_room_for_a_second_copy`, which is expected to fail.

**Cost.** None.

**What remains.** The groups have one copy fewer until the disk is enlarged, or the node is [started on an empty folder](../../docs/runbook.md#a-node-or-its-disk). `status` advises only to make room.

**Review.** An independent review staged this with 170 MiB on a disk of 256 MiB. Once the node was stopped `node check` passed, and on an empty folder it returned to sync and served all the data alone.
The old folder has to leave that disk first. The review did not attempt a fix.
