# New: the simulator blamed a node that had yet to learn that it was full

**How it showed.** Seed 132103589 of `stopped-clocks` failed with "P9 a full node took data", on `470afde0` and on `d2a9f872`. Both members stood still with their clocks, and one became full meanwhile.
It learnt that when it woke, and told its peer at once. A write that the peer had already sent was then acknowledged.

**Cause.** The checker was wrong. A full node is sent no more data once the leases that it gave before have run out. The checker counted that time from when the simulator queued the news for a process that was not running.

**Fix.** For a node that becomes full during a pause, the time counts from when it wakes.

**Test.** The seed passes.

**Cost.** None. The product did not change.
