# R105: a member that has lost a split writes on

**Found by.** An independent test of guests, and a review of the known issues.

**How it showed.** After a cut of 1 to 1.7 s, or a freeze of its site, the member at the losing site overwrote what the winner had written meanwhile. A write in flight was enough, and so was a cut that took the witness too.

**Cause.** The verdict was put together at the member's next write, from its gateway's count of lapses. A route that was about to open counted as a path, and the answer to a repeat counted as a write that had just landed.

**Fix.** The log holds a [muster](../a-split-is-judged-at-the-loss.md) when the site is lost. Only an answer that names that entry clears a member, and the others' writes wait for it.

**Test.** The simulator's `members` sweeps cuts and freezes from 0.5 to 3 s. `no_write_lands_until_the_lost_site_has_answered_that_very_loss` has the rule.

**Cost.** A split stalls a shared volume for 1.5 s longer if the losing site has a member.
