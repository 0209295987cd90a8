# L108: a deletion that had failed erased later writes

**Who found it.** An independent test that followed the leads in the journal.

**How it showed.** `volume delete` failed because the manager was cut off. A guest then wrote 215 MiB to the volume, which filled its nodes. When the manager was heard again, the volume was deleted and at once purged for its space.

**Cause.** The manager cannot take back an order that a shard may have, and it treated the late deletion like one that the operator had seen succeed.

**Fix.** A deletion is recorded as unconfirmed, and its command confirms it only if the caller is still waiting. Neither a lack of space nor the limit of 1,000 purges an unconfirmed one before its day has passed. That also holds for deletions that a restored catalog learns from the logs.

**Test.** `a_deletion_that_only_the_log_has_told_of_is_not_purged_for_its_space`.

**Cost.** A deletion takes one more commit of the catalog. A full node keeps such a volume until the operator purges it.
