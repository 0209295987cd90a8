# Connections that open and write one volume at once get `EIO`

This bug is open.

**How it shows.** An independent tester of the clients opened 300 connections to one volume over TCP, and each wrote a block as soon as it had connected. There was no fault. About 160 writes succeeded, and the others got `EIO` after 8 s. No data was lost.
With 128 connections none failed. Nor did any of 1,000 over a Unix socket, or of 1,000 that had all connected before the first wrote.

**Cause.** A connection's first write waits until the gateway has taken [what older connections had left in their sockets](../../docs/promises.md#writes-that-a-host-has-given-up-on). So connections that each find the previous one's write waiting start
one after another. By its turn, each needs a [check of its client](L7-closed-connection.md). Just after a handshake Linux delays the answer by 40 ms, so only about 20 connections start in a second.

**Why it is not fixed.** We considered two changes, and built neither. Without that wait, a write that a host has left on a connection which still looks open could land on the one that it sends after it has reconnected.
An earlier check would have the delay in parallel, but counts for only 0.1 s. It would use up a further byte of the reply, so each connection would [hold the stamp](new-many-new-writers.md) and delay the next by more.

**Test.** `connections_at_once_get_eio`, which is expected to fail.
