# New: a joiner repeated its failed reads anew after each change of members

**How it showed.** The simulator found it on `d2a9f872`, where seed 133143569 of `mixed` failed with "P9 no convergence". Two joiners had unreadable blocks to save. Each repeated a read for 20 s, and one was then admitted.
The other spent 20 s more on its next block, although it had used up its repeats.

**Cause.** The count of repeats began again with each configuration, so every other change of members could delay an admission by 20 s.

**Fix.** The count begins again only when the copy is admitted. Beyond it the copy [keeps what it cannot read](L4-passing-read-error.md) and tries again later, as before.

**Test.** `the_admission_of_another_copy_does_not_begin_that_delay_again` fails without the fix. The seed passes.

**Cost.** None.
