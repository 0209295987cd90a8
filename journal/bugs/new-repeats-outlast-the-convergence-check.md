# The simulator's wait for convergence left no time for a joiner's repeated reads

**How it showed.** Seed 154 failed with "P9 no convergence" at e7e2e56c. A promotion came 6 s after the storm, and a joiner then repeated a read of unreadable sectors 20 times.
The group served throughout. All four copies were members 28.8 s after the storm, too late for the 2 s in which they must stay so.

**Cause.** The check was wrong. Its 30 s are the time for a promotion and a resync, and date from before [the repeats](L4-passing-read-error.md), which delay an admission on purpose. Fewer repeats would lose more data.

**Fix.** The second that follows a failed read of an export does not count, if that node is no member and every group is served. Each node is allowed 20 s of that at most.
A run without such a read has the same 30 s as before, and the 10 s for the return of service are unchanged. The change draws no random number.

**Test.** `a_joiner_is_allowed_a_second_after_each_failed_read_and_twenty_in_all`.

**Cost.** None.

**What remains.** Nothing known.

**Review.** None yet.
