# One checksum from the gateway to the index

**Problem.** Frames, journal batches and stored blocks each had a checksum, but each was computed afresh from memory. A write waits in a node's memory until the next checkpoint, often for seconds.
A bit that flipped there was served to hosts and then stored with a valid checksum. If it flipped at the gateway or at the first node, every copy had it. That took one fault ([H23](bugs/H23-senseless-record.md)).

**Decision.** The gateway computes the store's own checksum of each block when a write arrives, and it travels with the data (`types/summed.rs`).
- The first node checks it just before it logs or forwards the write, and asks for the write again if it fails. If the gateway's own copy has changed, the host gets an error.
- A read of data that is still in memory checks it, as a read from the disk always did. A block that fails is repaired from another member.
- A checkpoint stores the gateway's number in the index. It compares that with the data, and a difference starts a scrub. The parts of a block are checked before they are joined.

| Pass over the data | Before | Now |
|---|---|---|
| Gateway | The request's fingerprint | The checksums. The fingerprint is a hash of those. |
| First node | None | One, of 87 ns for 4 KiB in the cache. That is 2% of one core at 250,000 writes a second. |
| Other members, on arrival | None | None |
| Checkpoint | Computes the checksum | Compares it |
| Read from memory | None | One, on the reader's thread |
| Resync and repair | At the checkpoint | Also when the store takes the data |

Each block takes 8 more bytes on the link and in the journal, and each message 16 more in memory. A write that touches several blocks takes a small allocation.
The 87 ns is the best of 200 batches of an optimised XXH3 alone. The effect on a whole write has not been measured.

| Option | Why not |
|---|---|
| Check nowhere before the checkpoint | It adds no pass, but one flip at the gateway would make an acknowledged write unreadable at every member. |
| Check at every member on arrival | It takes up to four passes on the threads that order writes, and does not cover the long wait that follows. |
| Drop the checkpoint's pass | A spoilt block would have one copy fewer until the scrub came by, which takes up to 14 days. |
| One checksum for the whole write | The index could not use it, and a small read would have to hash all of a large write. |

**Format.** Data with checksums has a tag of its own. A write in a journal of format 12 is read as it is, and gets its checksums then.

**Test.** The `bad_memory` tests of the storage and protocol crates. No test covers the gateway's error for its own copy.
On real processes, a bit of an acknowledged block was flipped in a node's memory, and the block was read at once, or else after the checkpoint. Release 0.3 returned the wrong data both times. Both reads are now right, and the copies agree.

**What remains.** Nothing covers a write before the gateway has all of it, or a reply or a resync's chunk between the check of its frame and its next use. Nor does anything cover a node's other state.
A write that changes while a single member has it is lost like a rotten block of a lone copy, with an error. Use memory with ECC all the same.
