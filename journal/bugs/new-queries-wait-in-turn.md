# Queued queries each wait for their bad sectors in turn, and hold up the journal

**How it showed.** By reading, and then in a test. With 200 queries queued, half of which met a bad sector, the node's one thread for scrubs and resyncs waited for 204 s, and a thread for hosts' reads for 25 s.

**Cause.** The failing reads of one query [share a wait](new-a-wait-for-each-bad-sector.md), but those of different queries did not. A bad range holds blocks of many groups, and after damage all groups are scrubbed at once.
A queued query needs the snapshot of the moment when it was made, so no checkpoint but the next is saved until it has been answered. The journal then fills, and a node that cannot leave its groups stalls all their writes.
Hosts' reads of sound blocks also waited behind those of bad ones.

**Fix.** A query that meets a failing read takes those that are queued behind it, up to 256 of the node's or 32 of hosts', and they share one wait. The answers keep their order, and each read is retried for as long as before.

**Test.** `queued_queries_that_meet_bad_sectors_share_their_waits`. The waits above are now 2 s and 1.5 s.

**Cost.** Such a query, and those that it takes, read their blocks once more.

**What remains.** A disk that takes long to report each bad sector is a [slow disk](H4-one-slow-disk.md).

**Review.** An independent review read this for the order of answers and for how long snapshots are held, and found no fault. It saw the test fail without the fix. It did not try real bad sectors.
