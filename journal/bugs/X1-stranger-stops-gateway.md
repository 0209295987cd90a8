# X1: A caller with no credential could stop all I/O through a gateway

**How it showed.** A caller sent 256 `NBD_OPT_LIST` on each of 1,000 connections to a gateway with 12,000 volumes. A host that was already connected then waited 16 s
for an answer, and its writes failed, because the gateway lost its leases.

**Cause.** A handshake took any number of options without yielding, each of which could walk the whole directory. Handshakes, including the signatures of TLS, run on the
thread that carries all requests and heartbeats, and nothing limited their share of it.

**Fix.** All the handshakes of a listener wait in one queue and take one step at a time (`crates/io/nbd/src/handshake/pace.rs`). A step is one option, or one flight of TLS.
After half a millisecond of steps they rest for three times as long, so they get at most a quarter of the thread, whatever makes a step expensive. A negotiation is closed after
32 options that name no export which the client may use. Options that do name one are not counted, because `nbdinfo --list` asks about every export on one connection.
An option may have 8 KiB instead of 64.

**Test.** `crates/io/nbd/tests/server/strangers.rs`.

**Cost.** When thousands of hosts connect at once, their handshakes take up to four times as long in all. A sustained flood still delays new connections, but not open ones.

**Review.** An independent review repeated both floods, and opened 2,000 connections at once without TLS on a busy gateway. All opened, the last after 2.8 s instead of 0.7.
