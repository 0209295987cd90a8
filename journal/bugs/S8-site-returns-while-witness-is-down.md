# S8: The runbook promised a recovery that cannot be safe

**How it showed.** With two copies a site, the witness was down, and site b lost power and returned. All four copies were connected and nothing served, although the documents said that the site's return was enough.

**Cause.** Without a witness, a node that has restarted is confirmed only by all three of its peers, and its sibling has restarted too. That is right, because these two histories look the same to the four members:

1. The witness fails, and site b then loses power and returns on its own disks.
2. Site a loses the witness and the link. The witness leaves the group to site b, which takes writes. Site b then loses power, and returns on disks from before that, with the link mended and the witness out of reach.

Going on would lose the second history's writes in silence.

**Fix.** The runbook and the table of what costs availability now say that a witness is needed. The system is unchanged.

**Test.** None is new. The model's `the_loser_confirms_a_winners_old_disk` shows what a weaker confirmation allows.

**Cost.** None.

**What remains.** The group waits for a witness.
