# L32: after a gateway's restart, a resent write lands again over another host's

**How it showed.** A gateway was stopped with one of QEMU's writes under way, and the write committed. A host at the other site read it, wrote the block and read its own write. When the gateway was back, QEMU sent its write again,
and the other host read QEMU's write once more. A clean stop did that as well as a crash.

**Cause.** NBD gives a write no identity, so one that is sent again is a new write. A gateway that was told to stop exited at once, with writes unanswered.

**Fix.** A gateway that is told to stop submits nothing more, waits until its writes have been answered, and leaves its hosts 0.1 s to take the replies. What the hosts then send again had never been begun.

**Test.** `a_clean_stop_answers_the_writes_under_way_and_starts_no_others` in `crates/roles/daemon/src/gateway/backend/tests.rs`.

**Cost.** A stop takes 0.1 s longer, and up to 10 s longer if a group with writes under way does not serve.

**What remains.** After a crash, or when a connection breaks, the case cannot be fixed on a shared volume. Take two histories. In both, host A writes X, the write commits, the gateway crashes, host B writes Y to the same block, and A
reconnects and sends a write of X.

1. The reply to the first write never reached A. The second write is a repeat, and must not be applied.
2. The reply reached A just before the crash. A has since chosen to write X again, as a lock or a header that goes back to an earlier value would. The second write must be applied.

The gateway cannot make sending a reply and recording that it arrived one step, so the log and the gateway's disk can be the same in both. The bytes from A can be the same too: QEMU reuses its cookies, and NBD does not say which
replies a client has had. So whichever of "apply" and "acknowledge without applying" the server chooses is wrong in one history. An error would be a correct answer in both, but the server cannot tell which writes are in doubt
without keeping every recent write's address, and a guest that is paused by the error repeats the same write when it is resumed. The case needs a block that two hosts write with no lock held until the write is answered.
On an exclusive volume it cannot arise, because B's write fences A.

**Review.** An independent review tried to refute the two histories, and could not. By reading, a clean stop can still repeat the write of a host that takes more than 0.1 s to read its reply.
