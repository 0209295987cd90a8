# H20: new connections' first writes fail under load

**How it showed.** With 64 connections to one volume, each with one write of 1 MiB outstanding on a link of 100 Mb/s, 30 of 269 writes got `EIO`. All were a connection's first.

**Cause.** A first write waited for each older connection in turn, until that connection was sent its next reply, to see whether its client answered with a reset. The waits added up to more than 8 s.

That wait was also too short, as the work of `64be1f4` found. If a cut had lost the old connection's close, no reset came, the client passed for alive, and the rest of its backlog landed on the new connection's write.

**Fix.** A first write waits for all older connections at once, and for just the bytes that had reached the gateway's machine when the new connection opened. A connection that was idle then holds nobody up.
Whatever arrives later from a host that has gone is [refused by the log](L7-closed-connection.md).

**Test.** `a_connection_that_was_idle_when_the_next_one_opened_does_not_hold_it_up` and `the_whole_backlog_of_a_connection_that_seems_alive_precedes_the_next_connection` in `crates/io/nbd/tests/server/hangups.rs`.

**Cost.** A first write waits for the whole backlog of an older connection to its volume, and gets `EIO` if that takes more than 8 s.

**Review.** An independent review found that [a connection with a queue of reads](new-reads-hold-first-write.md) made first writes fail in the same way.
