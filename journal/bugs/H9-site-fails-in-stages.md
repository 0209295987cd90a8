# H9: One site that failed in stages stopped the other

**How it showed.** With two copies a site, site a lost the witness, then its path to one node at site b, and then its power. Site b and the witness were healthy throughout, but site b waited for a promotion.

**Cause.** Of two members that could not reach each other, the rest omitted the one that was suspected first, or the one with the higher id. If that was b's node, the witness had too few current members at site b to go on with.

**Fix.** If a member with no witness suspects one that has a witness, and that the others still hear, they omit the first.

**Test.** `a_site_that_fails_in_stages_does_not_stop_the_other`.
An independent review staged 360 such histories with real nodes: either site failing, each choice of its nodes without the witness, and each set of cut paths. The other site went on unless the failing one had won a split by then, or two members that both had a witness had lost each other while the witness's messages were held up for 2 s. The member that is then omitted may be at the site that survives, and the group waits for a promotion.

**Cost.** None. Any choice of a member to omit is safe.

**What remains.** That last case, which `known_issue_a_site_whose_member_has_been_omitted_cannot_go_on_alone` shows. No choice of the member to omit avoids it, since the cut looks the same whichever site fails next.
Nor may the witness keep only the member that is current, by [history A](../two-faults.md#what-cannot-be-had). Simply keeping both is the planted bug `KeepOmitted`, for which the model has a history with a wrong answer.
A view of the two would not do either, since a log keeps no committed entries to send. The configuration could instead name the omitted member as one that accepts it but is out from then on. That has not been built, and it is not proved impossible.

**Review.** An independent review found that the fix could stop a group. If only the member with no witness suspected a peer, that peer did not apply the rule to itself, and the others stopped applying it once they had omitted the accuser.
No three members then agreed on whom to omit. Every member now applies it, before and after the omission. The test is `three_members_go_on_without_one_that_has_no_witness_and_alone_suspects_a_peer`.

A second review read that change, and saw its test fail without either half of it. It found nothing more.
