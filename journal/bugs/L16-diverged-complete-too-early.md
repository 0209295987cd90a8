# L16: a partial set of diverged data was called complete, and could be discarded

**How it showed.** After a promotion, the lost survivor's copy was rebuilt on another node. The survivor returned and began to save its whole image. `group diverged` called the set complete at once,
`--export` copied 5 of 16 volumes, and `--discard` was accepted. The node then dropped its image, and the writes to the other volumes were nowhere.

**Cause.** The manager looked only at the group's present placements, and not at a former copy that was still being saved.

**Fix.** A node drops a former copy only when it has saved all of it that must be kept. So the set is not complete, and `--discard` is refused, while a node without a placement
reports a copy, or last reported one and had begun to save. The exception is a node that reports that it cannot save more. Exporting and discarding the part that it has is then the operator's way to make room.

**Test.** `diverged_data_is_neither_complete_nor_discarded_while_a_former_copy_is_being_saved`.

**Cost.** None.

**Review.** An independent review reran the reproduction, and saw the test fail without the fix. `--discard` is still accepted for an incomplete set while a node has no room or the resync is paused, and the listing then says that more may follow.
It also deleted what was saved of blocks that the members have lost. That is now refused until those blocks have been written or trimmed, unless the node has no room to save more.
`what_was_saved_of_lost_blocks_is_not_discarded_while_they_are_lost` tests it.
Another review saw that test fail without the refusal, and found no fault in it.
