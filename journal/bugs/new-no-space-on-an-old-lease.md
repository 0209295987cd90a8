# After its clock had stood still, a removed node refused a write for lack of space

**How it showed.** In seed 1812 of the simulator's `stopped-clocks`, on `38b6adc5`. A node was paused together with its clock, was removed, and became full. When it resumed, it answered `NoSpace` to a write that was
issued two seconds after its removal. Every member had room.

**Cause.** Like [`OutOfRange`](new-out-of-range-on-an-old-lease.md), this refusal is not logged, so it rested on the lease alone.

**Fix.** A write that is about to be refused for lack of space waits for a lease check, and is then considered again.

**Test.** `a_write_is_refused_for_lack_of_space_only_after_a_lease_check`, in `crates/protocol/tests/histories/old_lease.rs`.

**Cost.** Such a refusal takes one round trip longer.

**What remains.** Nothing that we know of.

**Review.** An independent review only read the change. It found no write that is left unanswered or checked without end, and no refusal without a check.
