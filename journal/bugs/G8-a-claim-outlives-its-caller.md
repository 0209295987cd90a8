# G8: a claim is carried out after its caller has gone

**Found by** an independent test of clients.

**How it showed.** A gateway was cut off, and a claim there was killed. The guest was started at the other site. When the cut ended, the old claim fenced it, in 9 attempts of 9.

**Cause.** The handshake awaited the answer without watching its socket. And nothing could call back a claim that had been sent, which lives for 1.5 s.

**Fix.** The NBD server drops a claim when its caller hangs up (`handshake/lookout.rs`). From version 19 a gateway also first asks how far the log has got, and sends the claim with that date only if the caller is still there.
The log does nothing with a claim if a later grant has the seat or is to have it. If the caller still waits, the gateway then begins again, so the later of two live claims wins as before.

**Tests.** `a_claim_whose_caller_has_gone_does_not_fence_the_next_guest` on a lab, and `hosts/tests/claims.rs` for the claim that is on its way.

**Cost.** A claim takes one more round trip. A caller that shuts down its sending side counts as gone.

**Second fix.** A caller over TCP can die with no close reaching the gateway, and counted as there for the 9 s that a claim may wait. A claim over TCP that has waited a second for its date is now not sent.
The gateway says so, and `twinsite claim` makes it again, which only a live caller can. The test is `a_claim_whose_caller_has_died_unnoticed_fences_no_later_guest`.
The command of 0.4.0 reports that answer as an error, and has to be repeated.

**What remains.** The caller dies, and its guest is started elsewhere, all within that second. Those are two starts at once, of which either may win.
