# L8: an exclusive volume fences nobody behind the same gateway

**How it showed.** Two hypervisors with their own certificates used one gateway. The first was cut off and its guest killed. The guest restarted on the second and rewrote a block, and the old write landed 11 s later, when
the first one's kernel retransmitted it. In a second case the old host had died with 4 s of writes queued in the gateway, and those overwrote the new connection's.

**Cause.** A takeover compared only gateways. Within a gateway, a host that sent no reset within 5 ms passed for alive.

**Fix.** The writer is now a gateway together with the name in the client's certificate, also for connections from before the volume was exclusive. Between connections that the log cannot tell apart, the new one
[waits for the old one's backlog](H20-first-writes-fail.md), and what arrives later [needs its client to be there](L7-closed-connection.md).

**Test.** `a_takeover_fences_another_host_behind_the_same_gateway` and `so_it_does_among_the_connections_from_before_the_volume_was_exclusive` in `crates/protocol/src/types/fence/tests.rs`.

**Cost.** Two hosts with different certificates can no longer both write to an exclusive volume through one gateway. A takeover has a new form in the log and the catalog.

**Hosts without certificates** behind one gateway were still one client. They are now told apart by their addresses, except that `127.0.0.1`, `::1` and the Unix socket are all the gateway's own machine. An address can change between two connections of
one host, which must not escape its fence so. A lost session therefore still counts against every client of its gateway that has no certificate, but for the volume's writer. The tests are
`hosts_without_certificates_behind_one_gateway_are_told_apart_by_their_addresses` in the end-to-end tests, and `a_fenced_host_without_a_certificate_does_not_escape_by_another_address`.
That has two costs. A host that writes from two addresses at once fences itself. And once a host that crashed has been replaced through the same gateway, a third host without a certificate needs `volume unfence` first, as it did after a replacement through another gateway.

**What remains.** Hosts without certificates that share an address, as behind NAT or a proxy, are one client, and no fix is possible. In one history a second host connects and writes, and the first must then be refused. In the other `nbdcopy` opens a second
connection and writes, and its first must go on working. The gateway receives the same bytes from the same address in both.

**Review.** An independent review read the change and reran both cases, and found nothing.

A second review found two bugs in the use of addresses, and both are fixed.
- A client took the oldest rank that any address had lost. So after a restart of their gateway, a migration's source fenced its destination. A client now takes the rank of its own lost session if it has one, and never that of an address
  which is still connected. The test is `a_migration_between_hosts_without_certificates_outlives_a_restart_of_their_gateway`.
- Sessions that were lost from 64 addresses filled the gateway's share of the table, and the writer could not connect again. A full table now drops a lost session whose client another lost session holds back as much.
  The test is `connections_that_were_lost_from_many_addresses_do_not_fill_the_table`.

It found two more costs, in which the log cannot tell one host from two. A lone host that loses its connection and changes its address a second time needs `volume unfence`. And a destination that first connects while its source's
connection is lost is taken for that source, whose next write fences it.
The two histories hold only while one client may write by several connections, which [the documents promise](../../docs/attaching.md). If each connection were a client, and exclusive volumes did not offer `NBD_FLAG_CAN_MULTI_CONN`,
the second host would fence the first. A host that is set up with several connections would then fence itself.

A third review read both fixes, and found no way for a host that has written and been replaced to write again. It found one more cost: a host that had not become the writer, and whose lost session a full table has dropped, can come back with the newest rank
once the host that covered for it has reconnected.
