# A switchover succeeded to a site that would lose a split

**Found by** a review of the commands that say that a step is safe.

**How it showed.** With scripted nodes, site b served but had yet to fetch blocks. `group switchover` to it succeeded, although such a site ranks last at a split.

**Cause.** The command accepted any degraded group, so that one copy of two may be down.

**Fix.** Each shard needs a copy in sync at the new site.

**Test.** `no_command_relies_on_a_site_that_lacks_blocks`.

**Suspected too, and not shown.** `maintenance begin` and the check of `node remove` already count only copies that are whole, as the same test shows. A block that a whole copy has lost is one that no other member could supply.
`node remove` asks for no faster reports, but for a lost node it counts only those gathered a lease after its start, however many groups there are. If they are late, it refuses.
