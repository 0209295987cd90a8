# H9: One site that failed in stages stopped the other

**How it showed.** With two copies a site, site a lost the witness, then its path to one node at site b, and then its power. Site b and the witness were healthy throughout, but site b waited for a promotion.

**Cause.** Of two members that could not reach each other, the rest omitted the one that was suspected first, or the one with the higher id. If that was b's node, the witness had too few current members at site b to go on with.

**Fix.** If a member with no witness suspects one that has a witness, and that the others still hear, they omit the first.

**Test.** `a_site_that_fails_in_stages_does_not_stop_the_other`.

**Cost.** None. Any choice of a member to omit is safe.
