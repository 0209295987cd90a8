# L33: a gateway that is reverted to a snapshot of its memory acknowledges writes that are never applied

**How it showed.** A gateway served 500 writes, a snapshot of its memory was taken, and it served 1,000 more. It was killed and the snapshot resumed. All 500 writes that it then acknowledged were lost.

**Cause.** A request is known by its gateway's incarnation and a counter, and both are in memory. The snapshot used the same ids again. The log took them for repeats, and dropped and acknowledged them.

**Fix.** The log acknowledges a request that it does not apply only if it remembers that very request. It refuses an id below the gateway's low-water mark, for which a sound gateway never waits. For the ids above the mark it keeps a
fingerprint, which is a hash of the contents and of a node's clock when the request was first sent, and it refuses an id that comes with another. A gateway that gets such a refusal fails the request, and skips far ahead in its ids for that shard. It does not exit, or one node could stop any gateway.
Having the nodes tell a gateway its highest id when it connects would have missed the requests that were still on their way to the log.

**Test.** `a_gateway_whose_memory_has_gone_back_acknowledges_no_write_that_is_not_applied` in `crates/protocol/src/gateway/router/tests.rs`.

**Cost.** Up to 5 bytes for each write, on the wire and in the journal, and one pass of XXH3 over its data at the gateway. After a revert, the first writes to each shard get `EIO`.

**Review.** An independent review reran the case, and read the change for a sound gateway that is refused, for a second revert to the same snapshot and for a revert after a restart. It found no write that is acknowledged and not applied.
