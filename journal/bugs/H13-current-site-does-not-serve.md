# H13: A site had a current copy of everything and reached the witness, yet nothing served

**How it showed.** In two ways. With two shards and two copies a site, site b lost both copies of one shard and site a one copy of the other. Nothing served, and a promotion was refused because "a current copy is reachable". And with one copy a site, both sites
lost power and returned while the link stayed cut.

**Cause.** In the first, the witness could choose no members, but its test of whether a promotion is needless assumed that it could. In the second, only a node can vouch for a node.

**Fix.** A promotion is needless only if the witness really can choose members.

In the first case site a now goes on by itself. A change must keep two of a shard's four members, so as a last resort the witness keeps one from site b for that shard. The group then takes no writes, which keeps site b's ordered image,
and the next change removes that member. The rule that a change keeps two is unchanged, so the model is too. The simulator now allows a site to have part of a group while its complements hold the writes.

In the second case the witness compares the logs. A member that has restarted and cannot reach a peer offers it the end of its log, if nothing is known against that log. A log that is as new as one at the other site counts as trusted,
by the same rule that the two nodes would have applied, unless another member reports a newer one. The witness does this only if it can choose nobody otherwise, and only on answers to a health check that began after both offers, since the two may have met and written on after an earlier answer.

**Test.** `a_site_that_has_lost_one_copy_goes_on_with_a_vote_from_the_other`, which catches the planted bug `KeepQuorumInSite`, and `a_promotion_is_not_called_needless_if_the_witness_can_choose_nobody`.
The second case has `the_preferred_site_goes_on_after_both_have_restarted_without_the_link`, `the_other_site_goes_on_if_its_log_is_the_newer`, and one with two shards. The model now counts writes in `both_restarted.rs`, whose history catches the planted bug `PollAcrossRestart`.
`one_site_goes_on_after_both_have_restarted_without_the_link` stages it on real processes.

**Cost.** A report has one more field, so the wire's version is 15. The site with the newer log wins that split, even if the other is preferred.
With two copies a site, one copy's longer log rules out all the others, even if its last write was never acknowledged. So a group with several shards is more often newest at different sites.

**What remains.** A group whose shards are newest at different sites still waits for the link or for the operator. In one history a's log is shorter than b's because a write was under way, and in the other because a's disk has lost that write after it was acknowledged.
`known_issue_sites_that_restart_without_the_link_wait_if_each_has_a_shorter_log` shows it. So does a group wait whose members had no witness, and so allowed three of four to commit, when they stopped,
and one in which a site has no whole log of some shard to offer.

**Review.** An independent review found that the fix let a needless promotion through just after any change, when the members had yet to report under the new configuration and so nobody could be chosen. The witness now takes
a member's acceptance of that configuration for a report. The test is `a_promotion_is_still_needless_just_after_a_failover`.

A second review read that change, and saw its test fail without it. The refusal ends as soon as the members have reported. Another read the vote from the other site, and found nothing.
A third found that the comparison could lose a write. With two copies a site, three disks lost their last entry. Two of those logs corroborated each other, and the preferred site won although the fourth copy had offered the entry.
With the link, a view would have taken the newest log. Only the newest log now counts, and `no_log_is_chosen_after_a_restart_without_the_link_if_a_newer_one_is_offered` fails without that rule.
Standbys, omitted members, old witnesses and a link that returns midway were read, and left to the model's walks and the simulator.
A fourth read that rule, and saw its test fail without it. Every log that it trusts was trusted before, so it can only add waits. The cost with two copies a site comes from that reading, and was not staged.
