# A reset that reaches only the host lets a fenced client take its volume back

**How it showed.** An independent review of [L10](L10-fenced-client-returns.md) cut QEMU off with a write unanswered, let another host take over, and then reset only QEMU's end of the connection, as a firewall that has lost its
state does. QEMU reconnected, its old write landed over the new writer's acknowledged one, and the new writer got `EIO`.

**Cause.** The gateway still held the old connection, so its session was not lost, and the new one got the newest rank. The log cannot tell that from a guest that migrates back while its source is still connected. But the gateway
can, because such a source still answers.

**Fix.** Before a gateway opens a session, it sends a TCP keepalive on each other connection of that client to the volume which has been silent for a second. One that is reset, or leaves three keepalives unanswered, is closed and
recorded as lost first. A byte of the next reply would not do here, since an idle connection may never have another reply.

That let a connection pass if it had been heard in the last second, or if its window was closed. So if the shard says that a connection which is still open has been fenced, or that two clients may write, each of those connections
must be heard after the new handshake has begun. Otherwise a new rank gains the client nothing.

**Test.** `so_is_one_that_has_given_up_a_connection_which_its_gateway_still_holds` and `even_if_it_was_heard_a_moment_ago_or_had_no_room_for_replies` in `crates/twinsite/tests/end_to_end/fences.rs`.

**Cost.** A handshake for an exclusive volume takes one more round trip if its client has an idle connection, and 3 s more if that connection is dead. A connection that is cut off at that moment is closed at once, and not after 100 s.
While a volume is contested so, each further connection of a client takes up to 1 s, and one that has read no reply for about 6 s is closed.

**What remains.** The old connection passes for alive if a proxy keeps it open. The gateway then sees what it sees when a guest migrates back, as in the known issue `replaced_client_reconnects`.

**Review.** An independent review read the fix and the code around it, and found no fault. A second ran the stricter check with `nbdcopy`, `fio` and QEMU on a contested volume, and none was closed or fenced. Four connections of `nbdcopy` took about 3 s to open.
Beside a client that had read no reply for 15 s, a handshake took 3 s, which is the time after which such a connection is given up.
