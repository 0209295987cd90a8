# H21: a host that takes no replies holds any amount of the gateway's memory

**How it showed.** A host on the Unix socket opened 24 connections, shut each for reading, and sent 60 MiB on each. The gateway then held 1,464 MiB.

**Cause.** A failed send counted as a hang-up. The server then read up to 64 MiB outside every budget in search of `NBD_CMD_DISC`, and waited for an end of the stream that never came.

**Fix.** A failed send ends the connection, since the requests of a client that takes no replies are [no longer carried out](L7-closed-connection.md). The search is left only for a stream
whose end has reached the gateway's machine, so it reads no more than the socket holds.

**Test.** `a_client_that_takes_no_replies_cannot_make_the_server_keep_its_requests` in `crates/io/nbd/tests/server/hangups.rs`.

**Cost.** None.

**Review.** An independent review read the change and reran the case, in which the gateway now holds 28 MiB.
