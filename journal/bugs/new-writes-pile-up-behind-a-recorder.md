# A survivor whose recorder saved nothing went on taking writes into memory

**How it showed.** An independent review of [L12](L12-survivor-loses-newest-writes.md) hung the witness's disk while a site was lost. The survivor kept its lease and could commit nothing. It still logged a full window of writes for every shard,
which is up to 10 MiB each. All of that stays in memory and goes into every checkpoint.

**Cause.** A write leaves the node's windows once it is durable, so that the wait for a recorder does not shrink them, and nothing counted it after that.

**Fix.** Once 64 MiB wait for recorders at a node, it admits one write at a time to each shard that is on one site.

**Test.** `tests/histories/hung_recorder.rs` in the protocol crate.

**Cost.** A survivor's node writes at most about 64 MiB in each round trip to a recorder.

**A new view.** The count started again when a view ended, although its entries stayed. So each new view let the shards that had been idle add another 64 MiB.
A survivor's view now counts the tail that it begins with, until that has committed. `the_writes_that_an_earlier_view_has_left_count_towards_that_bound` logged 125 MiB without that.

**What remains.** A shard's tail is not counted while it has no view. Each shard may always have one write, and no shard has more than 10 MiB.

**Review.** An independent review followed the count through commits, refusals, expiries and the end of a view, and found no way to make it wrong otherwise or to leave a shard waiting after its commit.
It found that the writes which are not admitted [piled up instead](new-given-up-writes-stay-queued.md).
