# A resync could stop at a range that had been trimmed block by block

**How it showed.** By reading, in an independent review of the [validation of messages](X2-node-destroys-other-groups.md), and then in a test. It takes more than 65,536 small trims within 1 GiB of a volume,
all in a checkpoint that is being saved while a resync reads that range.

**Cause.** A chunk of zeros covers up to 262,144 blocks, and the store answers with a piece for each trim that it still holds in memory. A chunk may have only 65,536 pieces, so the source dropped its own chunk as invalid.
It then waited for the answer for as long as the attempt lasted, and the copy stayed out of sync.

**Fix.** The source puts at most 32,768 pieces of a read in a chunk, and ends it at a block. The rest becomes dirty again, as it does after any short read.

**Test.** `a_range_that_was_trimmed_block_by_block_is_sent_in_valid_chunks` in `crates/protocol/src/node/resync/tests.rs`.

**Cost.** None.

**Review.** An independent review read the fix and the code around it, and found no fault.
