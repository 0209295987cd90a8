# F2: Unaligned trims used up a full node's reserve

**Found by** an independent test of a node's storage.

**How it showed.** On nearly full nodes, a guest whose partition began at sector 63 trimmed 16,000 blocks. That took the last byte at both sites. Reads failed, and nothing could be deleted.

**Cause.** What a trim leaves of a block is written to a new one. The old one stayed in use until its zone ripened, and then kept its space for reuse. So did the pages of the index that any trim rewrites.
Either can take far more than the reserve.

**Fix.** A partly trimmed block leaves its page in the same checkpoint, like a wholly trimmed one. While a node has no free space beyond its reserves, it keeps no free block for reuse,
and each checkpoint gives back as many blocks as it took before the next may begin.

If another image shares the block, nothing can be freed. A leader that refuses data therefore asks its store about each unaligned trim, and gives `ENOSPC` only if it splits more such blocks than it frees others.
The first version refused a large trim for one shared edge, which an independent review found.
Rounding the trim inwards was rejected, because trimmed sectors must read as zeros.

A start on a full disk frees those blocks before it replays the journal, with checkpoints that add no record.

**Tests.** `unaligned_trims_stay_within_the_reserve_of_a_short_disk`, `a_start_on_a_full_disk_frees_the_blocks_that_have_been_replaced` and `a_nearly_full_node_refuses_a_trim_only_for_part_of_a_block_that_a_snapshot_holds`.
In the original case, 54,272 trims now leave both nodes at 910 MiB of 1,024.

**Cost.** In the last 2% before a node refuses writes, each overwritten block is punched out of its file, which makes checkpoints slower.
