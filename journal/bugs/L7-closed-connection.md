# L7: a closed connection's write lands over a newer, acknowledged one

**How it showed.** On a shared volume, a host left a write at a gateway that was cut off from the nodes, sent `NBD_CMD_DISC`, closed its socket and rewrote the block through
the other site. When the cut healed 3.5 s later, the old write landed.

**Cause.** After `NBD_CMD_DISC` the server carried out all earlier requests, and the gateway went on sending them for 9.2 s, whether or not the client was still there.

**Fix.** The requests of a client that has closed its socket are dropped, and those under way are not sent again. A client that has only stopped sending, as libnbd's `nbd_shutdown` does, still has them
carried out. A Unix socket tells the two apart. Over TCP the server sends one byte of its next reply early, which an open socket acknowledges and a closed one answers with a reset.

**Test.** `a_close_abandons_the_writes_before_it_even_after_a_disconnect` and `a_client_that_waits_after_a_disconnect_has_its_requests_carried_out` in `crates/io/nbd/tests/server/hangups.rs`.

**Cost.** A client that sends writes and `NBD_CMD_DISC`, and closes without reading the replies, can no longer count on those writes. None of them was acknowledged.
