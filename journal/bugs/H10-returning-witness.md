# H10: A witness that came back within reach stayed deposed

**How it showed.** The first witness was cut off, and the standby took over. The standby then failed, and the path to the first healed. That witness heard every member, but never started a term, so a survivor stayed down.

**Cause.** On a new connection a member sends its report, and then its configuration and promise. The second message marked the report as outdated, because the promise was to another witness. The member did not send the same report again.

**Fix.** A promise to another witness deposes this one only if the member's report on this connection does not show it already.

**Test.** `a_witness_that_comes_back_within_reach_takes_over_from_a_dead_standby`.

**Cost.** None.

**Review.** An independent review read the fix and reran its script, and found nothing.

A later one found a relative. Site b had turned to the standby, which could not take over without site a. When site a came within reach, its promise deposed the standby, and site b had no new report to send.
A promise now deposes a witness only if no member's report shows it already. The test is `a_standby_takes_over_once_it_hears_the_members_that_have_not_turned_to_it`.

An independent review read that change, saw its test fail without it, and found nothing.
