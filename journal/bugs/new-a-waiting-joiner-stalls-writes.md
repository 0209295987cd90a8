# A joiner that could not save its diverged data stalled the survivor's writes again and again

**How it showed.** In a staged history, a joiner's saves were held up when little was left to copy. The survivor's writes stalled for 0.8 s, then 1.6 s, and then 3.2 s at a time for as long as that lasted. None failed.

**Cause.** The source offered the joiner for admission although it had been told that a chunk was delayed. Each freeze then waited for that chunk until it timed out.

**Fix.** No freeze begins while a chunk is delayed. One that has begun runs its course, so a joiner whose saves are only slow is still admitted.

**Test.** `a_joiner_that_cannot_save_stalls_the_writes_only_once`.

**Cost.** None.

**What remains.** The first freeze still stalls writes, for 0.8 s in that history.

**Review.** None yet.
