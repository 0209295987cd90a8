# Connections that open and write one volume at once get `EIO`

**How it shows.** An independent tester of the clients opened 300 connections to one volume over TCP, and each wrote a block as soon as it had connected. There was no fault. About 160 writes succeeded, and the others got `EIO` after 8 s. No data was lost.
With 128 connections none failed. Nor did any of 1,000 over a Unix socket, or of 1,000 that had all connected before the first wrote.

**Cause.** A connection's first write waits until the gateway has taken [what older connections had left in their sockets](../../docs/dev/fencing.md#writes-that-a-host-has-given-up-on). So connections that each find the previous one's write waiting start
one after another. By its turn, each needs a [check of its client](L7-closed-connection.md). Just after a handshake Linux delays the answer by 40 ms, so only about 20 connections start in a second.

**Fix.** The wait stays. Without it, a write that a host has left on a connection which still looks open could land on the one that it sends after it has reconnected. Three changes make each turn short.

1. A connection that waits sends its byte early, so all have the 40 ms at once. An earlier check counts for only 0.1 s, and one more would make each connection [hold the stamp](new-many-new-writers.md). So the check in its turn is left out, and the gateway's probe for the stamp stands in for it.
2. A new writer that meets a hold asks again after each doubling of its wait. It used to sit out the whole 250 ms.
3. A hold ends when all its holders have released it. One with several holders used to run to its end.

| With | Writes of 300 that failed | The rest |
|---|---|---|
| None | 157 | |
| 1 | 105, 43 | A turn took 3 ms, with a stall of 260 ms after every nine or so. |
| 1 and 2 | 0, after 5.9 s | The stalls were hardly fewer. 667 of 1,000 failed. |
| All | 0, after 1.3 s | None of 1,000 failed, in 5.3 s, or of 2,000, which took 3.8 s to connect and 11.7 s in all. |

Each is one run by Python threads, in the test build, on 32 cores with a load of 80 to 145. To let writes of different blocks pass each other was considered, but helps only while each connection has one write waiting.

**Test.** `hundreds_of_clients_that_each_write_as_soon_as_they_have_connected_get_no_error`, `a_new_writer_waits_for_a_hold_until_that_is_released_or_has_ended` and `a_hold_ends_only_when_all_its_holders_have_released_it`.

**Cost.** A new writer asks the log up to nine times during a hold, where it asked twice. A volume's state has up to 256 holders.

**What remains.** The turns are still in a row, at about 200 a second. The number at which they fail was not found.
