# A range of bad sectors held up a node's writes for two seconds a block

**How it showed.** An independent review of [L4](L4-passing-read-error.md) made 14 blocks unreadable, and one query paused for 28 seconds. At that rate one bad MiB takes more than eight minutes.
A checkpoint that met them took as long, and a query holds up the next checkpoint but one. The journal of a busy node would fill meanwhile, and stop the writes of all its groups.

**Cause.** Each read waited out its own retries. Blocks that are adjacent on the disk are read one at a time if they are not adjacent in their volume.

**Fix.** A query or a checkpoint first runs without retries, and notes the blocks that fail. If there are any, its result is dropped, they are retried together by the same rule as before, and it runs again.

**Test.** `read_faults::the_bad_sectors_of_one_query_or_checkpoint_share_one_wait`, in the storage crate.

**Cost.** A query or a checkpoint in which a read fails is done twice.

**What remains.** A block that fails only in the second run has a wait of its own. Each step of the scrub or of a resync is a query, and waits two seconds if it meets a bad sector. Queued queries [share that wait](new-queries-wait-in-turn.md).

**Review.** An independent review read this against the reads of index pages, their copies and the search for leaked blocks, and found no way for the zeros of a failed read to pass for data.
