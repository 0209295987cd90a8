# Each new attempt added to the queue of a node that could not save diverged data

**How it showed.** In an independent review, nine attempts at one resync left nine saves in the queue, each of up to 1 MiB. A node can lack room for days, and every reconnection starts an attempt.
A source that began one attempt twice also made the joiner abort.

**Cause.** A save stays queued when its attempt ends, and the next attempt read the same blocks again. The answer to a read was expected to find the export that had asked for it.

**Fix.** An export reads nothing while a save of its group is queued. An answer that finds nothing to export is ignored.

**Test.** `new_attempts_add_nothing_to_a_save_that_is_stuck` and `a_source_that_begins_an_attempt_twice_does_not_crash_the_joiner`.

**Cost.** None.

**Review.** An independent review read the fix and the code around it, and found no fault.
