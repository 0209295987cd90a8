# A paused gateway acknowledged a write that a promotion had given up

**How it showed.** In seed 11363829 of the simulator's `mixed`, on `0949e7ec`. A survivor committed a write, and its reply reached a gateway at the other site that was paused. The survivor was lost, and the other site was promoted.
The gateway then resumed and acknowledged the write, and later reads returned the older data.

**Cause.** A gateway passed on a reply however old it was, and whatever its timeline. A relative needed no pause: a large write was acknowledged if the survivor had committed its first parts and the promoted site the rest.

**Fix.** There are three rules.
1. A gateway takes a commit only while it holds a lease from that node, and otherwise sends the write again. Promoted copies wait for a lease before they accept, so the acknowledgement comes first.
2. A write fails if its parts commit in different timelines.
3. It also fails if it commits in an older timeline than one in which the gateway has seen a commit of that group.

**Test.** `a_paused_gateway_does_not_acknowledge_a_write_that_a_promotion_gave_up`, `a_write_fails_if_a_promotion_falls_between_its_parts` and
`a_gateway_that_knows_of_a_promotion_acknowledges_no_write_of_an_older_timeline`. The simulator excuses such an acknowledgement only if the gateway was paused with its clock stopped, or with its outputs waiting.

**Cost.** After a pause of over 0.8 s a gateway sends its unanswered writes again, or fails them if their 9.2 s are over. If a group's disks, witness and catalog all go back to before a promotion, a gateway that wrote
after it [stops the group](new-saved-points-go-unused.md) until it is promoted again.

**What remains.** An acknowledgement can be held up after the gateway's last look at its clock: in the gateway, on the network, or in the socket of a paused host. No fix is possible. In one history the host reads the acknowledgement
at once, and the promotion then gives the write up, as P2 allows. In the other the same bytes lie in the host's socket until after the promotion. Every process of ours sees the same in both, and NBD cannot take a reply back.
A gateway whose clock stands still looks the same to its host, and a check by round trip would only move the pause to just after the check. The write is among those that `status` showed at risk.
`known_issue_an_acknowledgement_that_is_held_up_unnoticed_arrives_after_a_promotion` shows it.

**Review.** An independent review read the change, and could not refute the two histories. A write that is sent again keeps its id, so the log applies it once. The lease ends when the connection would be closed for silence anyway,
so a shorter pause changes nothing. It staged no further history.
