# S2: Writes that were in flight at a split were never counted as at risk

**How it showed.** Eight writes were issued just after a cut, and acknowledged after the arbitration. `status` knew of no write at risk, and the promotion that lost all eight said "at least 0".

**Cause.** The survivor counted only the entries that later views had numbered. These had been numbered before the split, and their repeats were dropped.

**Fix.** A write that had not committed at the split is in doubt, because the other site may have it. It counts once its gateway sends it again, which shows that the survivor acknowledges it alone. A write of which only
later parts are at risk counts too. This is ported from `64be1f4`.

**Test.** `a_write_that_was_under_way_at_the_split_counts_once_it_is_sent_again` and `a_write_counts_if_only_its_later_parts_are_at_risk`. The simulator's P2 now expects such writes to be counted, and catches the planted bug `ForgetWritesInDoubt`.

**Cost.** A node's durable state, and a resync's snapshot, list the writes in doubt.

**Review.** An independent review read the fix and the stricter check, and reran the script. It found nothing.
