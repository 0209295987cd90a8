# E14: an abandoned write that was logged first ends up on top

**Found by** a review of the project's own records. 0.3 did not allow it.

**How it showed.** On a lab with a round trip of 40 ms, a host sent a write at the sequencer's site. It rewrote the block at the other site 4 ms later, and its close of the first connection arrived only after that.
The acknowledged rewrite was lost in 10 attempts of 10. If the close arrived first, it was lost in none.

**Cause.** When two writes [cross on the link](../contended-writes.md), the one that is logged second goes beneath the other, its cover, if that one's gateway says yes.
That is right only if the cover's host still waited after the second write was issued. The gateway said yes if it had seen the host within 0.1 s.

**Fix.** A cover gets a yes only if its host is seen after the question. The kernel says that at once of a Unix socket. Over TCP the answer is no, and the second write goes on top as soon as its own gateway agrees.
No message changes, so the fix holds as soon as a gateway is upgraded.

**Not chosen.** A probe over TCP can take a delayed acknowledgement of 40 ms, uses up one of a reply's six checks, and is answered by a proxy. Never going beneath would cost the Unix socket a round trip for nothing.

**Tests.** The model's hosts now leave writes unknown to their gateways, and it catches the old rule as `CoverUnchecked`. `a_rewrite_does_not_go_beneath_a_write_whose_close_is_on_its_way` is the case above.

**Cost.** Where the hosts of the sequencer's site use TCP, a write that crosses one of theirs takes two round trips, and writes of that block wait behind it.
On a link of 20 ms, with one host at each site rewriting one block, the median stayed at 22 ms and the p90 rose from 23 to 37 and 44. Over Unix sockets the p90 stayed at 23.
Writes that cross no other pay nothing.

**What remains.** An abandoned write that is logged second can still land on its rewrite, as in 0.3. That is a [known issue](../../docs/known-issues.md).
