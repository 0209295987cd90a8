# A promotion does what its preview said, or nothing

**The problem.** `group promote` printed one plan, and the manager then planned anew every 250 ms for 3 s. The order named only a site and one flag. With the link cut up to 2 s into the command, it announced the other site's whole image
and joined the survivor's instead, in 4 runs of 4. The same flag consented to both plans, and hosts could use the joined images at once.

**The rule.** The plan is made once. The flags are checked against it, and the order lists its images with their ages. The witness promotes just those, and only while each is still among its best and no other shard has an image.
A copy that has turned up since, and is no better, is left out and resyncs. A plan's id is a hash of all that it says, which binds the text that the command has printed to the request that follows.

| Question | Options | Choice |
|---|---|---|
| When is the plan made? | At once, or after the copies have reported | After at most 3 s, and at once if the site has all its own images. The old loop's waiting was needed, but it belongs before the preview. A script that starts a site and promotes it would otherwise be refused. |
| What if there is no preview? | Promote whatever is not older, or refuse | Refuse. The witness offered images only while a member was unwell, but would also promote a group for which it could not decide. It now offers them exactly when it would promote, or a member is unwell. |
| Which witness's images? | That of the best rank, or the best offer | The best offer among those that know the newest configuration. A witness that the copies have left for a standby may rank first and hear none. |
| Is the other site's whole image taken? | Only if a node says that it reaches it, or always | Always. The reports of reach chose between two plans, and were wrong both ways: a dead or old node made it pass over a whole image, and one sound path made it take an image that it could not use. They now only refuse. |
| Where is the hold? | In the layout, as a passing `--resume manual`, or in the configuration | In the configuration, which becomes active with the images, so no copy has one without the other. A layout would have to reach every node first and be taken back after a refusal, and a lost catalog would make it permanent. The cost is that version 19 holds nobody. |
| What ends it? | Any rollback, or one to an older snapshot | One to an older snapshot. Schedules go on during the hold, and their snapshots have the joined images, so the catalog marks those. |

Pinning every shard as the other site leaves would always give an ordered image. That was estimated at 800 lines and the space of all that a split overwrites, and was not built.

**Cost.** A script that joins images needs one more flag, and a rollback or a resume. A promotion waits 3 s if one of its site's copies is missing.

**Tests.** The simulator's operator first orders the preview before the last, and its check compares each promotion with the orders. `IgnorePreview` is the planted bug. The model check of membership has no promotions.
`an_order_takes_the_images_of_its_preview_or_none` and `a_promotion_does_what_its_preview_said_or_nothing` cover the witness and the command.
