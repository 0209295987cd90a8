# After its clock had stood still, a removed node refused a valid write as out of range

**How it showed.** In 12 of 10,000 seeds of the simulator's `stopped-clocks`. A node was paused together with its clock, and the others went on and grew a volume or created one. The node resumed, and answered a write to the new part with `OutOfRange`.

**Cause.** Writes need no [lease check](L13-paused-machine-reads-stale.md), because they commit only with the other members. But this refusal is not logged, so it rested on the lease alone.

**Fix.** A write that the node's log does not hold waits for a lease check, as a read does.

**Test.** `a_write_is_called_out_of_range_only_after_a_lease_check`, in `crates/protocol/tests/histories/old_lease.rs`.

**Cost.** Such a refusal takes one round trip longer.

**What remains.** Nothing that we know of. A refusal for lack of space [had the same fault](new-no-space-on-an-old-lease.md).

**Review.** An independent review saw the test fail without the fix, and found nothing against it. It found [another cause](new-request-to-the-wrong-shard.md) of the same wrong answer.
A later review only read the change. The refusals that still need no check are of malformed writes and of deleted volumes, which no later configuration would accept.
