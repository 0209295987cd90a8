# Large reads and writes failed at a survivor whose witness was far away

**How it showed.** With the witness 150 ms away, 56 of 96 pipelined reads of 1 MiB got errors after 8 s, where `74beba3` answered all in 0.8 s. Pipelined writes of 1 MiB failed too. The fixes of [L13](L13-paused-machine-reads-stale.md) and
[L12](L12-survivor-loses-newest-writes.md) had caused it.

**Cause.** Those fixes make a read wait for a lease check, and a survivor's write for a recorder. Each takes one or two round trips, however little is in flight. The gateway took that time for a queue. Its window for the node aims at 150 ms, and so stayed at its minimum of 1 MiB.
Its limit for the flow aims at 300 ms, which two round trips exceed too. About one request was answered for each round trip, and the others ran out of time.

**Fix.** The node measures how long each request waited for a lease check or a recorder, and puts this **peer wait** in its reply. Neither limit counts it as queueing. Time spent behind other requests, on the link or at the disk, counts as before.
What a request waits for has not changed, and its deadline still counts all of its time. We did not raise the targets, because that would lengthen the queue at every slow disk and link.

**Test.** `distant_witness.rs` in the protocol crate's `lost_sectors` tests covers reads and writes, and `a_wait_for_a_distant_witness_does_not_hold_the_limit_down` covers the flow's limit. The scenario `survivor_reads_with_distant_witness` passes.
On real processes with the witness 150 ms away, the 96 reads took 1.4 s and the 96 writes 5.6 s, in one run and with no error.

**Cost.** A reply has one more field.

**What remains.** A shard may have 6 MiB of large writes uncommitted, so a survivor writes at most that much to it for each answer of its recorder. That is about 20 MB/s at 150 ms. A host that queues more than that carries in 10 s meets an [overload](../../docs/dev/audit.md#overload).

**Review.** An independent review saw both tests of `distant_witness.rs` fail with the peer wait ignored, and reran the scenario. It also ran `overload_mild` and `overload_deep`, which came out as before, so overload is still noticed.
A node that lies about its peer wait can at most open its own window to the maximum, because the gateway believes no more than the request has taken. That had no test, so the review added `a_peer_wait_counts_for_no_more_than_the_request_has_taken`.
