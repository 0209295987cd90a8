# A replaced process's read fenced a migrated guest

**Found by** an independent review of [another fix](new-stray-writer-waits-out-a-limited-guest.md), which had caused it. It was not released.

**How it showed.** A destination's first write met a stall of 0.5 s, during which a replaced process read at the same gateway. The destination got `EIO` for good.

**Cause.** Any connection that had ever written passed for a busy holder. So the destination was dated by its handshake, which was before its source's last write.

**Fix.** A connection counts only if the log has taken one of its writes during that wait.

**Test.** `a_read_by_a_replaced_process_does_not_fence_a_newcomer_whose_first_write_is_held_up`.

**Cost.** Each write stores the time of its answer.
