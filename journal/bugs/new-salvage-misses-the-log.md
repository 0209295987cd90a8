# A copy saved older data in place of an acknowledged write that it had only in its log

**How it showed.** An independent review stopped a node just after a write had been acknowledged. The other site's copy of those sectors rotted, and the stopped node was replaced.
When it returned, it saved the sectors' contents from before that write as diverged data, and dropped the only copy of the write.

**Cause.** The record of a commit is not synced, so the last writes before a crash or a cut are in the tail of the log and not in the store. The fixes of [L2](L2-resync-spreads-loss.md) and
[L3](L3-replaced-copy-erased.md) read only the store.

**Fix.** What the tail would write to those sectors is saved too, as a second set that is named for the end of the log. The tail is not applied, because the members may have discarded it, and the copy may yet be resynced.

**Test.** `a_replaced_copy_saves_an_acknowledged_write_that_it_has_only_in_its_log`.

**Cost.** One pass over the tail for each read of data that is to be saved.

**Review.** An independent review read the fix and the code around it, and found no fault.
