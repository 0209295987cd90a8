# L8: an exclusive volume fences nobody behind the same gateway

**How it showed.** Two hypervisors with their own certificates used one gateway. The first was cut off and its guest killed. The guest restarted on the second and rewrote a block, and the old write landed 11 s later, when
the first one's kernel retransmitted it. In a second case the old host had died with 4 s of writes queued in the gateway, and those overwrote the new connection's.

**Cause.** A takeover compared only gateways. Within a gateway, a host that sent no reset within 5 ms passed for alive.

**Fix.** The writer is now a gateway together with the name in the client's certificate, also for connections from before the volume was exclusive. Between connections that the log cannot tell apart, the new one
[waits for the old one's backlog](H20-first-writes-fail.md), and what arrives later [needs its client to be there](L7-closed-connection.md).

**Test.** `a_takeover_fences_another_host_behind_the_same_gateway` and `so_it_does_among_the_connections_from_before_the_volume_was_exclusive` in `crates/protocol/src/types/fence/tests.rs`.

**Cost.** Two hosts with different certificates can no longer both write to an exclusive volume through one gateway. A takeover has a new form in the log and the catalog.

**What remains.** Hosts without certificates behind one gateway are one client, so one of them that keeps its connection open is not fenced by another. Their addresses would tell most of them apart, but an address can change
between two connections of one host, which would then escape its fence.

**Review.** An independent review read the change and reran both cases, and found nothing.
