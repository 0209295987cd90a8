# A survivor whose recorder saved nothing went on taking writes into memory

**How it showed.** An independent review of [L12](L12-survivor-loses-newest-writes.md) hung the witness's disk while a site was lost. The survivor kept its lease and could commit nothing. It still logged a full window of writes for every shard,
which is up to 10 MiB each. All of that stays in memory and goes into every checkpoint.

**Cause.** A write leaves the node's windows once it is durable, so that the wait for a recorder does not shrink them, and nothing counted it after that.

**Fix.** Once 64 MiB wait for recorders at a node, it admits one write at a time to each shard that is on one site.

**Test.** `tests/histories/hung_recorder.rs` in the protocol crate.

**Cost.** A survivor's node writes at most about 64 MiB in each round trip to a recorder.

**What remains.** The count starts again when a view ends, although its entries stay. Those shards admit nothing more, but shards that were idle until then may add another 64 MiB.

**Review.** An independent review followed the count through commits, refusals, expiries and the end of a view, and found no way to make it wrong otherwise or to leave a shard waiting after its commit.
It found that the writes which are not admitted [piled up instead](new-given-up-writes-stay-queued.md).
