# A read failed for a block that had just been repaired

**How it showed.** The simulator found it: `--scenario bad-files --seed 11094` failed with "P9 a false error". A node had lost a block, and both the scrub and a host's read queued a repair of it.
The first repair succeeded. The other member then lost the block, and was asked for it again. The read failed, and the node recorded the block as lost everywhere, although it could read it.

**Cause.** A repair took this copy's loss for granted from the time of the read that had found it. Only the repair in progress left out the sectors that had been written since, and none left out those that had been repaired.

**Fix.** A sector that is repaired or written leaves every queued repair, whose read is then retried. A read that was at the store during a repair of its sectors is retried too, and queues no repair.

**Test.** `crates/protocol/tests/lost_sectors/repairs.rs` has a test for each of the three ways. Each fails without the fix. The seed passes.

**Cost.** While repairs are queued, each applied entry is compared with all of them, of which there are about 1,024 at most. Each repair looks through the node's queries. A block is no longer fetched once for each read that waits for it.

**What remains.** Both of these need the other member to lose the block within the time of one query, and neither has a test. A read that is at the store while its lost sector is overwritten can still fail. The next read succeeds.
A step of the scrub that is at the store during a repair can still record the block as lost, until it compares that block again.
