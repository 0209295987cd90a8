# The checker wanted a sector in the diverged data that a write in doubt had replaced

**How it showed.** In seeds 11121440 and 11124091 of the simulator's `crossed-shards`, on `0949e7ec`. A survivor was killed, the group was promoted, and the survivor returned. One sector of a write that it had acknowledged was not in its diverged data.

**Cause.** The checker was wrong, in the same way in both seeds. The survivor was killed after it had written a later write to that sector to its journal, and before it had synced it. The checker took what was owed from the disk as a power loss
would leave it, without that record. The node recovered the record, and saved the later write's sector. That is right: the write was in doubt, so the sector may hold either value, and the node cannot know that it was never acknowledged.

**Fix.** At a promotion the checker notes the owed sectors that an unsynced record would replace with a write in doubt. When the node restarts, it drops those that the node's image no longer has. If the record is lost, the sector is still owed.

**Test.** Both seeds pass on `47284706` with this change. `diverged_data_is_the_survivors_image_with_its_write_in_doubt` stages the history, and checks every sector that is saved.

**Cost.** None.

**What remains.** Nothing that is known.

**Review.** An independent review agreed that the checker was wrong. But the change excused a sector that unsynced records took away for any reason, so it now requires a value that the sector may rightly have.
Of 8,300 fresh seeds, 4,000 of them of `crossed-shards`, all passed, and the rule applied to six sectors. The two seeds were not replayed.
