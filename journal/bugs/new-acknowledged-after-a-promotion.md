# A paused gateway acknowledged a write that a promotion had given up

**How it showed.** In seed 11363829 of the simulator's `mixed`, on `0949e7ec`. A survivor committed a write, and its reply reached a gateway at the other site that was paused. The survivor was lost, and the other site was promoted.
The gateway then resumed and acknowledged the write, and later reads returned the older data.

**Cause.** The write is among those that the promotion gave up, but its host heard of it only afterwards. A gateway passes on a reply without asking whether its timeline is still current.

**Fix.** None has been tried. A gateway that knows that it was paused could send such a write again. That would only narrow the case, since the reply can be held up in the host's socket too.

**Test.** `known_issue_a_paused_gateway_acknowledges_a_write_that_a_promotion_gave_up`, which replays the seed. The simulator does not excuse it.

**What remains.** All of it. It has had no review.
