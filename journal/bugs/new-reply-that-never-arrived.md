# A host that gave up on a reply which it never got took its exclusive volume back

**How it showed.** An independent tester of the clients cut a host off just before the reply to its write, and let another host take the volume over. The first host closed its connection, reconnected and sent the write again.
That write landed on the new writer's, and the new writer was fenced. Over a Unix socket, a frozen host did the same if it shut its socket down with the reply unread.

**Cause.** A connection counts as [lost](L10-fenced-client-returns.md) if it ends with a request unanswered. But a request counted as answered once its reply had been written to the socket. So the close passed for a clean one, and the session was dropped.

**Fix.** A connection that ends without `NBD_CMD_DISC` is also lost if the kernel still has some of its replies. Over TCP those are the bytes that the client's machine has not acknowledged, and its close acknowledges all that it has received.
On a Unix socket they are the bytes that the client has not read.

**Test.** `a_connection_is_lost_if_its_client_closes_before_a_reply_has_reached_it` and `so_is_one_whose_local_client_shuts_it_down_with_a_reply_unread` in `crates/io/nbd/tests/server/hangups.rs`.

**Cost.** A program that hangs up with a reply still on its way now counts as lost, as one with a request unanswered does.

**What remains.** A client whose machine has acknowledged the reply, or that sends `NBD_CMD_DISC` first, can still look like one that has finished. That is the known issue `replaced_client_reconnects`.
