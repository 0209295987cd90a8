# New: a fence rested on the manager's clock

**How it showed.** An independent review staged it on real processes. While the manager's clock was two days ahead, a volume was made exclusive and then shared at a survivor. The survivor was lost, the catalog went back, the clock was put right,
and the other site was promoted. `volume set --access exclusive` then succeeded, but a host whose gateway was cut off from the manager wrote over its successor's block. A restore to an empty catalog made the volume shared. A clock that stood still did the same.

**Cause.** [Only the clock](new-restore-drops-what-the-backup-knew.md) put a new epoch of access above those that a promotion had given up.

**Fix.** The high bits of the epoch are the group's number of promotions, and the clock fills only the low ones. Both are capped, so neither a member nor a clock can use up the counter that way.

**Test.** `a_change_of_access_outranks_those_that_were_given_up_although_the_clock_has_gone_back`.

**Cost.** Once a volume's access has changed after a promotion, a write's token is one to three bytes longer.

**What remains.** Two things that no node has ever known of are still ordered by the clock, once the catalog has forgotten them too.
- A change of access that was never committed, or one before a promotion that the promoted copies, the witness and the catalog all lack. The epoch is raised once a gateway that has it is heard.
- An attachment. A detachment revokes the epochs up to the present time, so it misses a forgotten one from a later time. `known_issue_a_detachment_misses_a_forgotten_attachment_if_the_clock_has_gone_back` shows it.
  No fix has been built. If attachments took their epochs from the last detachment instead, an old catalog would give out revoked ones although its clock is right. A complete fix would commit each attachment to the log before a gateway hears of it,
  and have the log accept no other, so that no host could be attached while its group is down.

**Review.** Nobody else has reviewed this fix.
