# H13: A site had a current copy of everything and reached the witness, yet nothing served

**How it showed.** In two ways. With two shards and two copies a site, site b lost both copies of one shard and site a one copy of the other. Nothing served, and a promotion was refused because "a current copy is reachable". And with one copy a site, both sites
lost power and returned while the link stayed cut.

**Cause.** In the first, the witness could choose no members, but its test of whether a promotion is needless assumed that it could. In the second, only a node can vouch for a node.

**Fix.** A promotion is needless only if the witness really can choose members.

In the first case site a now goes on by itself. A change must keep two of a shard's four members, so as a last resort the witness keeps one from site b for that shard. The group then takes no writes, which keeps site b's ordered image,
and the next change removes that member. The rule that a change keeps two is unchanged, so the model is too. The simulator now allows a site to have part of a group while its complements hold the writes.

**Test.** `a_site_that_has_lost_one_copy_goes_on_with_a_vote_from_the_other`, which catches the planted bug `KeepQuorumInSite`, and `a_promotion_is_not_called_needless_if_the_witness_can_choose_nobody`.

**Cost.** None.

**What remains.** The second case still waits for the link or for the operator. The witness could vouch for the newer of the two logs that are reported to it, if a health check that began after both restarts confirms them. That has not been tried.
It could not help a group whose shards are newest at different sites. In one history a's log is shorter than b's because a write was under way, and in the other because a's disk has lost that write after it was acknowledged.

**Review.** An independent review found that the fix let a needless promotion through just after any change, when the members had yet to report under the new configuration and so nobody could be chosen. The witness now takes
a member's acceptance of that configuration for a report. The test is `a_promotion_is_still_needless_just_after_a_failover`.

A second review read that change, and saw its test fail without it. The refusal ends as soon as the members have reported. Another read the vote from the other site, and found nothing.
