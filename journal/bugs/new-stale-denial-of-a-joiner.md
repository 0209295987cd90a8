# New: a witness dropped an active admission on a report from before it was proposed

**How it showed.** A random walk of the model of membership found a fork, with seed 730 of `random_walks_of_three_nodes_find_nothing`. A member promised a new term of one witness, and reported that the other knew of nothing newer.
It then restarted on an old disk, and so forgot its promise. The other witness removed it and admitted it again. The first witness got its remaining promise, took the old report for a denial of that admission, and made another configuration active.
Both sites could then have gone on.

**Cause.** A denial by another run than the one that was asked counts if the proposal's author has told that copy that nothing newer is active. For a member, a health check shows that this is newer than the proposal.
A joiner does not have to answer that check, and it asks no witness while it is out. So its word is always from before its removal.

**Fix.** That word counts only from a member of the active configuration.

**Test.** `a_joiner_denies_an_admission_before_it_is_proposed` gives the fork with the planted bug `VoidOnJoinersEarlyDenial`, which is the old rule. The seed passes. The history has not been staged on real processes.

**Cost.** None that is known. A joiner that has restarted since the proposal has no such word to give, so the term already waited for the other witness.

**Review.** An independent tester found the same with two joiners, and showed on real processes that both sites then took writes. Their two old denials made the admission void, and the [wait for a former witness](new-standby-believes-two-old-disks.md) believed their old reports too.
That wait now believes only members. A joiner's denial counts as one of two only if it comes from the run that was asked, or was made under the active configuration on a connection that is still open.
`two_joiners_deny_an_admission_before_it_is_proposed` tests that.
