# L23: A promotion did not stop the survivor, even when the operator's word was true

**How it showed.** Site a and the first witness were off when site b was promoted through the standby. They came back, reached only each other, and both sites took writes. The same happened when the one witness returned on a disk from before the promotion.
And a stale copy was promoted while the survivor was serving on that very copy's lease.

**Cause.** Any one witness could confirm a survivor that had restarted, and any one could promote, so the two need not meet. A promotion also looked only at what the members themselves reported.

**Fix.** A survivor that has restarted waits for [every listed witness](L12-survivor-loses-newest-writes.md), and each tells it of any newer configuration. A witness with an old disk [hears of the promotion from the manager](L24-survivor-and-witness-both-old.md).
A copy that is out reports the trusted members that it is connected to, and a witness refuses a promotion while one of those runs out of its own hearing.

**Test.** `it_does_not_return_beside_a_site_that_the_standby_has_promoted` and `no_copy_is_promoted_while_it_hears_the_survivor`.

**Cost.** The waits of L12 and L24, and one more field in a report.

**What remains.** If the operator's word is false, a survivor that never stopped can serve on with another witness. No fix is possible, because of these three histories:

1. Site b, the standby and the manager are lost. Site a and the first witness must go on serving.
2. Site a and the first witness are lost. The operator must be able to promote site b through the standby, or the standby would be of no use.
3. Nothing is lost, but no message passes between those two halves.

Each half sees in the third history just what it sees in one of the others. A lease from both witnesses would stop the survivor in the first, and a promotion through both would be refused in the second.
The case is as narrow as that: the survivor stops as soon as it or its witness hears a promoted copy, and with one witness its lease ends before the promotion takes effect.
An ex-survivor also returns beside the promoted site if the witness's disk is from before the promotion, and it reaches neither the manager, nor that site, nor [a gateway that has written there](new-saved-points-go-unused.md). To those two that is the first history with a loss of power.
`known_issue_a_former_survivor_returns_with_a_witness_from_before_the_promotion` shows it.

**Review.** An independent review read the fix and reran both scripts, and found nothing. A second could not refute the three histories, but found that an ex-survivor ignored such a gateway.

**Later.** In 0.4 [a witness waits when it is unsure](../waiting-when-unsure.md). That entry says what still remains.
