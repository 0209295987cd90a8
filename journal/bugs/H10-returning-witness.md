# H10: A witness that came back within reach stayed deposed

**How it showed.** The first witness was cut off, and the standby took over. The standby then failed, and the path to the first healed. That witness heard every member, but never started a term, so a survivor stayed down.

**Cause.** On a new connection a member sends its report, and then its configuration and promise. The second message marked the report as outdated, because the promise was to another witness. The member did not send the same report again.

**Fix.** A promise to another witness deposes this one only if the member's report on this connection does not show it already.

**Test.** `a_witness_that_comes_back_within_reach_takes_over_from_a_dead_standby`.

**Cost.** None.

**Review.** An independent review read the fix and reran its script, and found nothing.
