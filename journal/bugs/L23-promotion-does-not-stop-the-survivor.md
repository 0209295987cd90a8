# L23: A promotion did not stop the survivor, even when the operator's word was true

**How it showed.** Site a and the first witness were off when site b was promoted through the standby. They came back, reached only each other, and both sites took writes. The same happened when the one witness returned on a disk from before the promotion.
And a stale copy was promoted while the survivor was serving on that very copy's lease.

**Cause.** Any one witness could confirm a survivor that had restarted, and any one could promote, so the two need not meet. A promotion also looked only at what the members themselves reported.

**Fix.** A survivor that has restarted waits for [every listed witness](L12-survivor-loses-newest-writes.md), and each tells it of any newer configuration. A witness with an old disk [hears of the promotion from the manager](L24-survivor-and-witness-both-old.md).
A copy that is out reports the trusted members that it is connected to, and a witness refuses a promotion while one of those runs out of its own hearing.

**Test.** `it_does_not_return_beside_a_site_that_the_standby_has_promoted` and `no_copy_is_promoted_while_it_hears_the_survivor`.

**Cost.** The waits of L12 and L24, and one more field in a report.

**What remains.** If the operator's word is false, a survivor that never stopped can serve on with another witness that has not heard of the promotion. To the two of them that looks like the loss of the other site and its witness, through which they must serve.
An ex-survivor also returns beside the promoted site if the witness's disk is from before the promotion, and neither the manager nor that site can be reached.

**Review.** An independent review read the fix and reran both scripts, and found nothing.
