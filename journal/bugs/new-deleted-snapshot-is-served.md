# A deleted snapshot was served under the name of a new one

**Found by** an independent review of the fix for [E1](E1-purged-origin-of-a-clone.md), which had caused it. No release has it.

**How it showed.** During a split, a rollback's snapshot was deleted and its name was used again. A gateway that was cut off from the manager served the old data under that name.

**Cause.** The deferred deletion stayed out of the layout, so only the gateways' directories hid the snapshot.

**Fix.** The layout has the nodes withhold such a snapshot from hosts. Keeping its name taken instead would have failed scripts in any split, and would still have served deleted data.

**Test.** `a_gateway_that_has_missed_a_deferred_deletion_does_not_serve_the_snapshot`.

**Cost.** One more lookup for each read. The order shares the layout's list of clones, so that it needs no new version.
