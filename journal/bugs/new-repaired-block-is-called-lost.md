# A read failed for a block that had just been repaired

**How it showed.** The simulator found it: `--scenario bad-files --seed 11094` failed with "P9 a false error". A node had lost a block, and both the scrub and a host's read queued a repair of it.
The first repair succeeded. The other member then lost the block, and was asked for it again. The read failed, and the node recorded the block as lost everywhere, although it could read it.

**Cause.** A repair took this copy's loss for granted from the time of the read that had found it. Only the repair in progress left out the sectors that had been written since, and none left out those that had been repaired.

**Fix.** A sector that is repaired or written leaves every queued repair, whose read is then retried. A read that was at the store during a repair of its sectors is retried too, and queues no repair.

**Test.** `crates/protocol/tests/histories/repairs.rs` has a test for each of the three ways. Each fails without the fix. The seed passes.

**Cost.** While repairs are queued, each applied entry is compared with all of them, of which there are about 1,024 at most. A block is no longer fetched once for each read that waits for it.

**Three more ways.** Each needs the other member to lose the block within the time of one query. A read that was at the store while its lost sector was overwritten still failed.
A step of the scrub that was at the store during a repair or a write still recorded the block as lost, and so did a read for another member's repair. The last of these lasted until the next scrub.

A node now remembers the writes and repairs since its oldest pending query, and takes them out of what that query's answer has as lost. `repairs.rs` has a test for each way, which fails without that.
The cost is a list of at most 65,536 writes, or 4 MiB, which is searched only when an answer has lost sectors.
At first each such answer also sorted the whole list. An independent tester had a third of a node's blocks fail under 512 reads in flight and 10,000 writes a second, and the node's main thread took 5.5 s of CPU where it had taken under 4.
Now only the writes between an answer's first and last lost sectors are sorted, which `only_the_writes_among_the_losses_of_an_answer_are_sorted_for_it` tests.

**What remains.** If more writes than that overtake one query, a read that has found lost sectors is retried. A step of the scrub or a fetch goes by the newest 65,536, so `status` could still count a readable block as lost until the scrub next compares it.
