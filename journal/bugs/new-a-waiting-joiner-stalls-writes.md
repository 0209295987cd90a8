# A joiner that could not save its diverged data stalled the survivor's writes again and again

**How it showed.** In a staged history, a joiner's saves were held up when little was left to copy. The survivor's writes stalled for 0.8 s, then 1.6 s, and then 3.2 s at a time for as long as that lasted. None failed.

**Cause.** The source offered the joiner for admission although it had been told that a chunk was delayed. Each freeze then waited for that chunk until it timed out.

**Fix.** No freeze begins while a chunk is delayed. One that has begun runs its course, so a joiner whose saves are only slow is still admitted.

**Test.** `a_joiner_that_cannot_save_stalls_the_writes_only_once`.

**Cost.** A joiner whose saves take over a second is offered less often, so under load it may be admitted later.

**What remains.** The first freeze still stalls writes, for 0.8 s in that history.

**Review.** An independent review read that a seal still needs every chunk to be acknowledged, so the change cannot admit a joiner without a block. It staged 54 histories under load, with a diverged joiner whose every read takes 1.2 to 3 s,
with and without the change. The admission came sooner in some and later in others. Three had not ended after ten minutes with the change, and eight after five or ten without it.
[Repeated reads of one block](new-writes-outrun-a-joiners-saves.md) were a cause of that. It staged no group with several shards.
