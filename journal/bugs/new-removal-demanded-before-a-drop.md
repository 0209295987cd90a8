# The simulator counted the time for a node's removal from before it had dropped a packet

**How it showed.** `--scenario slowness --seed 81100757` failed with "P6 a copy that cannot work is still a member". The fault began at 4.20 s, but the node's shard had only small writes until about 6.1 s. It was removed at 14.38 s, and the demand was 14.20 s.

**Cause.** The check was wrong. Until a path drops a packet it cannot be told from a sound one, and no write stalls.

**Fix.** The node must be out 9 s after the first packet to a node was dropped, or 10 s after the fault began if none was. The 9 s are the limit in [the promises](../../docs/promises.md). The demand that the other site serves after 10 s is unchanged.

**Test.** The slowness family. With this change alone, seed 83240174 still failed, for [a fault of the system](new-a-stalled-path-is-not-tested.md).

**Cost.** None.

**What remains.** Nothing known.

**Review.** None yet.

An independent review agreed that the old check was wrong, but found that the first replacement, which allowed the later of the two times, was only looser. It wrote the present one, which both seeds and 3,000 others pass.
An independent tester then compared all three over 1,000 seeds. In each of the 98 with a dropped packet and this demand, it came earlier than the old one. With the planted bug `IgnoreDeficit` it objected in 173 seeds, and the other two in 160.
