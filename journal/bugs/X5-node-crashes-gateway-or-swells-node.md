# X5: One node could crash a gateway, or swell and stall any other node

**How it showed.** A node answered a read as if it were a write, and the gateway aborted. One frame of 48 MiB, full of short messages, took another node to 3 GiB and stalled its writes for 6 s.

**Cause.** The gateway passed any outcome on to the NBD server, which rightly asserts that it fits. A node decoded a whole frame into one turn, and queued work for groups that it did not have.

**Fix.** The gateway checks that an outcome's kind and range fit its request. If not, it closes the connection and sends the request again. A frame is refused if a message begins after the point at which a sender closes it,
and a node queues nothing for a group that it lacks. These relatives are bounded too:
- A long message is decoded within 64 MiB of memory (`crates/protocol/src/wire/budget.rs`). An item of a list can take forty times its encoding.
- A view ends if a member makes its tail longer than any window allows, or has more than 64 fetches waiting. A joiner keeps at most 256 surveys waiting.
- A gateway may watch at most 262,144 groups at a node.

**Test.** `a_reply_that_does_not_fit_its_request_costs_the_node_its_connection`, `a_member_cannot_make_a_tail_or_a_queue_of_fetches_grow_without_end` and `a_gateway_cannot_watch_any_number_of_groups` in
`crates/tools/sim/tests/hostile/forgeries.rs`, and the last two tests of `crates/io/net/tests/wire.rs`.

**Cost.** A tail or a seal of over 512 KiB is decoded once more by each end, to check that it fits.

**What remains.** A node does not limit the rate of a peer's valid messages, beyond reading its peers in turn.

**Review.** An independent review compared the bounds on frames, fetches, surveys and tails with what honest peers do. It found that [an honest tail could outgrow its bound](new-tail-grows-with-each-view.md), which is fixed.
