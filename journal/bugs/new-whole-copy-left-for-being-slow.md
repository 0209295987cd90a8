# The only copy that had every block left its shard for being slow

**How it showed.** An independent review slowed one copy's disk while the other copy, which had lost its data file, was being refilled from it. The slow copy was removed. The other then had lost
blocks that no member could give it, for as long as the slow copy was kept out. A refill is itself a load that can make its source slow.

**Cause.** The [rule for slow disks](H4-one-slow-disk.md) asked only whether the other members were quick, and not whether they had all their blocks.

**Fix.** A copy that lacks blocks does not tell its peers that its disk is quick. So no copy leaves, or is kept out, for being slow beside it.

**Test.** `the_only_whole_copy_does_not_leave_for_being_slow`.

**Cost.** A slow disk holds up its shard until the refill has ended.

**What remains.** A site leaves as a whole. So a slow disk in one shard of a group can still take with it the only whole copy of another shard, as the loss of that node would.
`known_issue_a_slow_disk_takes_the_only_whole_copy_of_another_shard_with_it` shows that, and is expected to fail. No fix has been tried. A copy hears only from its own shard, so the witness would have to keep the slow one.

**Review.** An independent review read the fix and the code around it, and found no fault.
