# A connection opens in three steps

**Problem.** A newer connection from a peer must replace the older, because the older may be dead
without anybody knowing. But a silent cut delays bytes rather than losing them. After a minute's cut
the acceptor gets sixty old hellos at once, in any order, and each would replace the live connection.
This was found by reasoning about the link, and nothing here was measured.

**Options.**
- *A counter or a timestamp in the hello.* A counter starts again when the dialler restarts, a
  gateway has no disk to rely on, and wall clocks decide nothing in this system.
- *The dialler confirms the acceptor's answer.* An attempt that was given up is never confirmed. It
  costs the acceptor half a round trip. **Chosen.**

That leaves a confirmation which was itself delayed and is overtaken by a later attempt. A dialler
has one attempt at a time and confirms only what has been answered, so the acceptor answered them in
the order they were made, across restarts too. It drops a connection that it answered earlier than
the newest one from that peer. `delayed_attempts_leave_a_live_connection_alone` stages both cases.
