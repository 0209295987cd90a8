# New: a fence rested on the manager's clock

**How it showed.** An independent review staged it on real processes. While the manager's clock was two days ahead, a volume was made exclusive and then shared at a survivor. The survivor was lost, the catalog went back, the clock was put right,
and the other site was promoted. `volume set --access exclusive` then succeeded, but a host whose gateway was cut off from the manager wrote over its successor's block. A restore to an empty catalog made the volume shared. A clock that stood still did the same.

**Cause.** [Only the clock](new-restore-drops-what-the-backup-knew.md) put a new epoch of access above those that a promotion had given up.

**Fix.** The high bits of the epoch are the group's number of promotions, and the clock fills only the low ones. Both are capped, so neither a member nor a clock can use up the counter that way.
The first `volume set --access exclusive` after a promotion takes a new epoch even if the volume is exclusive already, since a gateway may have a later sharing that was given up.
The log now does that by itself too. A write to an exclusive volume raises the epoch above all those from before the last promotion, and so fences the connections of a sharing that was given up. The sessions keep their order.
The manager tells the gateways of a sharing only once the log has committed it. So a sharing that was never committed is forgotten with the catalog, and no gateway goes on with it.

A detachment revokes the epochs up to the present time, so it can miss a forgotten attachment from a later time. That is no regression: the epochs of attachments were chosen in the same way in `74beba3` and `6d1d9181`.
A detachment is now not confirmed while the log spares one that the catalog lacks.
The log also keeps a number for the last detachment of each name. A connection's token carries the last one of its attachment's name that its gateway had heard of, and the log refuses a lower one.
A gateway drops the name's earlier attachments when it hears of a detachment, so a gateway that is cut off cannot use an attachment of any epoch.

**Test.** `a_change_of_access_outranks_those_that_were_given_up_although_the_clock_has_gone_back`, `a_volume_that_is_made_exclusive_again_after_a_promotion_outranks_a_given_up_sharing` and `a_detachment_revokes_a_forgotten_attachment_that_a_log_which_is_heard_later_spares`.
For the rule of the log: `a_write_after_a_promotion_fences_the_connections_of_a_sharing_that_was_given_up`, the test after it, and with real processes `a_sharing_that_only_a_gateway_remembers_after_a_promotion_does_not_keep_its_hosts_unfenced`.
For the gateways: `a_gateway_hears_of_a_sharing_only_once_the_shard_has_committed_it`.
For the numbers: `a_detachment_revokes_a_forgotten_attachment_although_the_clock_has_gone_back`, the test after it, `an_attachment_of_any_epoch_holds_only_at_a_gateway_that_had_heard_of_its_names_detachment` and `a_refresh_drops_a_detached_host_whose_epoch_is_ahead_of_the_clock`.

**Cost.** Once a volume's access has changed after a promotion, a write's token is one to three bytes longer.
That repeated command makes the open connections equally old, as any change of access does.
A catalog that goes back to a time when a detachment was pending revokes the later attachments that the log spares, as the next detachment would have. Their hosts must be attached again, and reconnect.
A volume stays exclusive if a promoted log takes a write before it hears of a sharing from before the promotion. It is listed so, and `volume set` shares it again.
A volume that has been exclusive stays so at a gateway that has not heard of its sharing, for as long as any change of its fences is pending. Handshakes there need the group to serve.
A token under a host's attachment is one byte longer, and one under a gateway's up to six. It has five more once that name has been detached.
If a forgotten detachment reaches the log after its host has been attached again, the connections that were made before their gateway heard of it get `EIO`, and must be made again.

**What remains.** Two things that no node knows of are still ordered by the clock, once the catalog has forgotten them too.
- A committed sharing that the logs have lost with no promotion on record, because disks have gone back as in [L12](L12-survivor-loses-newest-writes.md) or [L24](L24-survivor-and-witness-both-old.md). The epoch is raised once a gateway that has it is heard.
  `known_issue_a_sharing_that_only_a_gateway_ever_had_keeps_its_hosts_unfenced` shows it. No fix is possible, because of two histories. In both, the volume is shared while gateway B is down, and gateway A hears of that and is then cut off from the manager.
  In the second only, the volume is then made exclusive again. The disks and the catalog go back to before the sharing, and hosts at both gateways write. Every process has the same state in both.
  In the first the volume is shared, so neither host may be fenced. In the second one must be.
- A detachment that the log lacks. A new detachment of that name gets a lower number if the clock has gone back, so it misses an attachment that followed the forgotten one.
  `known_issue_a_detachment_misses_an_attachment_that_followed_one_which_only_a_gateway_knows` shows it. The log cannot tell two histories apart. In both it has a detachment with the number 10, and gets a token that has heard of 20.
  In the first, 20 and the attachment came before 10 and were forgotten, so the write must be refused. In the second they came after 10, and the gateway has heard of them before the log, so the host is attached.
  To refuse both would give errors to a host that is attached again while the nodes cannot hear the manager, and a token that was refused once would later be accepted.
  An earlier attempt had a detachment pass every epoch in the directories that gateways report. Its test failed: a gateway applies a new manager's listings, and so drops the attachment, before it reports its directory.
  The other order would still miss a gateway that is cut off, or any after a restart of the manager, and would let a thief with a gateway's credential push the epochs past the clock for good. It was not kept.
  If a detachment revoked epochs ahead of the clock, an old catalog would give out revoked ones although its clock is right. A complete fix would commit each attachment to the log before a gateway hears of it,
  and have the log accept no other, so that no host could be attached while its group is down. That has not been built.

**Review.** An independent review read the use of promotions and ran the manager's tests, with no real processes. It found that the command did nothing for a volume that the promotion had left exclusive.
It fixed that and narrowed the case of attachments. Nobody else has reviewed those two changes.
Nor has anybody reviewed the rule of the log or the numbers of detachments.
