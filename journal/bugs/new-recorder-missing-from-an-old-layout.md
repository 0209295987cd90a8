# A survivor on an old disk did not wait for a recorder that was placed later

**How it showed.** An independent review of [L12](L12-survivor-loses-newest-writes.md) replaced a survivor's stale copy, stopped the witness, and committed an entry with the new copy as the recorder.
The survivor then returned on a disk from before that copy was placed. It served without the entry, although the witness listed the copy.

**Cause.** A member skipped a listed copy that its layout lacked, because a copy that has lost its placement never answers. An old layout lacks newer copies too.

**Fix.** The witness saves the revision of the layout with the list. A member skips a copy only if its own layout is at least that new.

**Test.** `a_listed_recorder_that_its_old_layout_lacks_is_waited_for`.

**Cost.** A survivor whose layout is older than the list waits for the manager, or for `group promote`. A request to a recorder, its answer and the witness's record each have one more field.

**Review.** An independent review saw the test fail without the fix, and found no lost write by reading. A sound disk can have an older layout too, if only its sibling heard of a move before the manager stopped.
The cost then applies if both restart.
