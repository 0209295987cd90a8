# A node that dropped large packets on all its paths won the split, and served nobody

**How it showed.** In an independent review of [H1](H1-link-passes-only-heartbeats.md). The node was at the preferred site. Stopping it afterwards did not help, since it then had the only current copy.

**Cause.** A path has two ends, and the witness kept the preferred one. Reports to the witness are small, so they passed.

**Fix.** A member whose path to another member is slow pings the witness and its own site's gateways with 16 KiB, which they send back. Unless a witness and a gateway have answered, it delays for 3 s any report
that names a suspect or answers a health check. The witness takes it for silent, by the rules that it had. After the 3 s the member takes part, so a witness whose own paths are at fault still arbitrates.
A node that has never had a gateway of its site asks only the witness. Heartbeats now say that a path has failed, so both ends suspect each other when only one direction is at fault.

Padding the report would have been simpler. It tests only one direction, and misses a node with jumbo frames, whose path to a distant witness has smaller packets than its others.

**Test.** `a_preferred_node_that_drops_all_large_packets_does_not_win`, in each direction and with and without the witness's path, and `one_node_drops_large_packets` in the simulator's family `slowness`.
`the_preferred_site_wins_if_only_the_link_drops_large_packets` and `a_witness_that_drops_large_packets_still_arbitrates` show what must not change.
With real processes behind a relay that held up long TLS records, in either direction and with one or two copies a site, no write failed and the longest stall was 7.8 s.

**Cost.** There is a new message, and heartbeats have one more field, so the wire's version is 14. If a path between the sites is slow while the preferred site's gateways are all down, the other site now wins.
If it is slow while the path to the witness drops large packets, the ping blocks that connection, and the arbitration is up to 6 s late.

**What remains.** Nothing is known.

**Review.** An independent review used real processes under load, with the witness 0.2 s away. A plain cut adds too little to a path's deficit for any report to be delayed: the preferred site won in 2.2 s, and also won with its gateway down.
It won in 5.8 s when the link dropped large packets. When its own node dropped them, the other site won, and no write waited over 8.3 s. When that node died during a fault of the link, the other site served after 4.7 s. It found no fault.
