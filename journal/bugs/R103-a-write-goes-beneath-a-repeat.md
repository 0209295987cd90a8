# An acknowledged write went beneath another host's repeat

**Found by** an independent check of the promises.

**How it showed.** After a gateway's crash, a host sent a write again just as a host at the other site overwrote that block. Both had success, and 80 to 97 of 100 such writes were at neither site.

**Cause.** Nobody had overwritten the first attempt, so the repeat rightly passed. The sequencer then took it for a write that had been issued while the other was under way, and put the other beneath it. But that host had read the first attempt before.

**Fix.** From version 21, a write that may be a repeat counts as void for covers. The other write is refused as uncovered, and its gateway sends it again whole. That holds whether the log has the first attempt, its outline or its trace. An NVMe write never was a cover.

**Test.** `a_write_that_may_be_a_repeat_covers_nothing_from_version_21_on`, and the simulator's `resends::crossings`, which catches `CoverByRepeat`.

**Cost.** One more lookup for each write of a grant to a shared volume. A write that crosses a repeat takes a further round trip.
