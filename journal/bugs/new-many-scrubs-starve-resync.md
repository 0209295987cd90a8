# The scrubs of many groups keep a node's resyncs from ending

**How it showed.** By reading, and then in a test. With 150 groups being scrubbed at full speed on disks that read 24 MB/s, a node's store always had 6.5 s of queries queued.
After a cut, a group that took ten writes a second was not back in sync after a minute.

**Cause.** After damage, every group of a node is scrubbed at full speed, which can last for days. Each keeps a step of 1 MiB queued at the one thread that also reads for resyncs and repairs.
A shard is frozen for at most 3.2 s, so its last chunk was never read in time. A checkpoint, and the repair for a host's read, [wait for the same queue](new-queries-wait-in-turn.md).

**Fix.** A member reads fewer blocks for a step while other steps wait at its store, so that they share about 4 MiB. A step already counted only as far as every member had read.
Members now often read different amounts, so a block is compared again for each member that finds it damaged, and not only for the first. It could otherwise count as unrepaired although it had just been repaired.

**Test.** `a_busy_group_returns_to_sync_beside_the_scrubs_of_many_others`, `the_scrubs_of_many_groups_keep_the_stores_queue_short` and `a_block_is_compared_again_for_each_member_that_finds_it_damaged`.

**Cost.** Such passes take more steps, each with two log entries. A member whose store is idle still reads 1 MiB for each, mostly from its cache, and sends up to 5 KiB of fingerprints.

**What remains.** A step has at least 8 blocks, so at that speed the queue passes 3.2 s with about 2,300 groups on one node. A repair for the scrub still fetches up to 256 KiB for each group at once.
`known_issue_the_least_steps_of_very_many_scrubs_keep_a_busy_group_out_of_sync` shows the first with fewer groups on a slower disk, and is expected to fail. No fix has been tried.

**Review.** An independent review read the count of waiting steps and the tally of steps of unequal length, and ran the tests. It found no fault. The fix was not tried on a real slow disk.
