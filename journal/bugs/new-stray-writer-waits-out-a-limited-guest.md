# A stray writer at a limited guest's own gateway took its disk

**Found by** an independent review of [G4's fix](G4-a-limit-changes-who-wins-a-disk.md), which had caused it. It was not released.

**How it showed.** A guest had 64 writes queued under a limit of 10 a second, and went on writing for 4 s after `qemu-io` had sent a write. That write then landed, and the guest was fenced.

**Cause.** A connection's first write waits for the queues of older connections before the state machine hears of it. Its first use was dated after that, so all that the guest had sent meanwhile passed for an old backlog.

**Fix.** If a rival for its seat has sent a request and [had a write taken](new-replaced-reader-fences-a-newcomer.md) during that wait, the first use is dated by the handshake.

**Test.** `a_write_that_has_waited_for_the_holders_queue_is_refused_if_the_holder_has_added_to_that`.

**Cost.** Each request stores the time of its arrival.
