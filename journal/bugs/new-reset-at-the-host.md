# A reset that reaches only the host lets a fenced client take its volume back

**How it showed.** An independent review of [L10](L10-fenced-client-returns.md) cut QEMU off with a write unanswered, let another host take over, and then reset only QEMU's end of the connection, as a firewall that has lost its
state does. QEMU reconnected, its old write landed over the new writer's acknowledged one, and the new writer got `EIO`.

**Cause.** The gateway still held the old connection, so its session was not lost, and the new one got the newest rank. The log cannot tell that from a guest that migrates back while its source is still connected. But the gateway
can, because such a source still answers.

**Fix.** Before a gateway opens a session, it sends a TCP keepalive on each other connection of that client to the volume which has been silent for a second. One that is reset, or leaves three keepalives unanswered, is closed and
recorded as lost first. A byte of the next reply would not do here, since an idle connection may never have another reply.

**Test.** `so_is_one_that_has_given_up_a_connection_which_its_gateway_still_holds` in `crates/twinsite/tests/end_to_end/fences.rs`.

**Cost.** A handshake for an exclusive volume takes one more round trip if its client has an idle connection, and 3 s more if that connection is dead. A connection that is cut off at that moment is closed at once, and not after 100 s.

**What remains.** The old connection passes for alive if a proxy keeps it open, if it was heard in the last second, or if its window was closed when the host left.

**Review.** An independent review read the fix and the code around it, and found no fault.
