# E3: Deleting a snapshot freed nothing, so more gave way

**Found by** an independent test of a node's storage.

**How it showed.** A snapshot held 60 MiB of a volume of 1 GiB. The nodes ran out of room and the manager deleted it. A minute later nothing had been freed, and writes still got `ENOSPC`.

**Cause.** A fold only buffers the upper layer's entries. The blocks that they hide were freed when their zone had ripened, at 16 entries a page, which a node that refuses writes never reaches.
Meanwhile the node reported that it had nothing more to free.

**Fix.** A zone in which a fold has hidden blocks is merged by the next checkpoints, and counts as being freed until then. The [note of what is left to free](F11-freed-space-does-not-return.md) carries that across a restart.
A node with no free space merges every zone that may hide a block, which also mends a folder of 0.4.

Merging in the fold itself would have needed no note. But a long fold takes the same zones again and again while hosts write, and each of those writes would have cost two pages.

**Test.** `a_deleted_snapshot_is_being_freed_until_all_its_blocks_are_back_even_across_restarts`. The original case now frees 60 MiB at each site.

**Cost.** After a snapshot's deletion or an admission, the pages that its entries fall in are rewritten: at most 0.8% of the volume, and per checkpoint about a quarter of the journal's size.
