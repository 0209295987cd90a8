# New: a fence rested on the manager's clock

**How it showed.** An independent review staged it on real processes. While the manager's clock was two days ahead, a volume was made exclusive and then shared at a survivor. The survivor was lost, the catalog went back, the clock was put right,
and the other site was promoted. `volume set --access exclusive` then succeeded, but a host whose gateway was cut off from the manager wrote over its successor's block. A restore to an empty catalog made the volume shared. A clock that stood still did the same.

**Cause.** [Only the clock](new-restore-drops-what-the-backup-knew.md) put a new epoch of access above those that a promotion had given up.

**Fix.** The high bits of the epoch are the group's number of promotions, and the clock fills only the low ones. Both are capped, so neither a member nor a clock can use up the counter that way.
The first `volume set --access exclusive` after a promotion takes a new epoch even if the volume is exclusive already, since a gateway may have a later sharing that was given up.

A detachment revokes the epochs up to the present time, so it can miss a forgotten attachment from a later time. That is no regression: the epochs of attachments were chosen in the same way in `74beba3` and `6d1d9181`.
A detachment is now not confirmed while the log spares one that the catalog lacks.

**Test.** `a_change_of_access_outranks_those_that_were_given_up_although_the_clock_has_gone_back`, `a_volume_that_is_made_exclusive_again_after_a_promotion_outranks_a_given_up_sharing` and `a_detachment_revokes_a_forgotten_attachment_that_a_log_which_is_heard_later_spares`.

**Cost.** Once a volume's access has changed after a promotion, a write's token is one to three bytes longer.
That repeated command makes the open connections equally old, as any change of access does.
A catalog that goes back to a time when a detachment was pending revokes the later attachments that the log spares, as the next detachment would have. Their hosts must be attached again, and reconnect.

**What remains.** Two things that no node has ever known of are still ordered by the clock, once the catalog has forgotten them too.
- A change of access that was never committed, or one before a promotion that the promoted copies, the witness and the catalog all lack. The epoch is raised once a gateway that has it is heard.
- An attachment that the log does not list. A detachment misses it if it is from a later time. `known_issue_a_detachment_misses_a_forgotten_attachment_if_the_clock_has_gone_back` shows it.
  An attempt had a detachment pass every epoch in the directories that gateways report. Its test failed: a gateway applies a new manager's listings, and so drops the attachment, before it reports its directory.
  The other order would still miss a gateway that is cut off, or any after a restart of the manager, and would let a thief with a gateway's credential push the epochs past the clock for good. It was not kept.
  If a detachment revoked epochs ahead of the clock, an old catalog would give out revoked ones although its clock is right. A complete fix would commit each attachment to the log before a gateway hears of it,
  and have the log accept no other, so that no host could be attached while its group is down. That has not been built.

Until `volume set` is run or the gateway is heard, an exclusive volume stays behind a sharing that was given up: `known_issue_a_promotion_alone_does_not_outrank_a_sharing_that_an_unheard_gateway_has`.
To raise the epoch in every promotion would make all connections equally old each time, so that an old host could fence its successor. That has not been built.

**Review.** An independent review read the use of promotions and ran the manager's tests, with no real processes. It found that the command did nothing for a volume that the promotion had left exclusive.
It fixed that and narrowed the case of attachments. Nobody else has reviewed those two changes.
