# New: a late answer to one promotion was taken for the answer to the next

**How it showed.** An independent review suspected it, and the test staged it. A witness answered `group promote` only after the command had timed out and been given again for the other site.
The second command took that grant for its own, and recorded a promotion that had not happened. The first had not said that it might still take effect.

**Cause.** The answer named only the group.

**Fix.** Each order has a random id, which the answer repeats. Other answers are dropped, so no other witness can answer either. A command that gets none says that the witness may still carry the order out.
A witness that restarted between a grant and its answer got the order again and refused it, so the command reported a refusal. It now says that the group has been promoted.

The manager's other requests were read for the same flaw, and none has it. An export has a random id, and `group verify` a rising number. The rest wait for a revision, a committed fence or size, or a version of one run's orders, which no earlier request reaches.

**Test.** `a_late_answer_to_a_promotion_is_not_taken_for_that_to_the_next` and `a_promotion_whose_grant_was_never_answered_is_not_reported_as_refused`.

**Cost.** A new version of the witnesses' sync route.

**What remains.** Nothing is known.

**Review.** An independent review read both changes, and ran promotions on real processes, but staged no late answer there. It found nothing.

**A witness that is paused with the order.** An independent tester suspected that it might promote much later. That was staged six times with real processes: the witness was stopped just after it had read the order, and continued about 30 s later.
Meanwhile the standby had promoted the site, or the survivor had returned, with the link cut or healed. Three times the witness granted the order, on what it had heard before the pause. No grant took effect, and no write was lost.
A witness drops a promotion when it loses its connection to a promoted copy, and such a pause ends every connection. A pause during which the witness's clock stands still was not staged. The order has no expiry, so the advice to keep the survivor off stands.
