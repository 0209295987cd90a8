# Lost packets, and writes after a pause

**The problem.** Linux waits 200 ms before it sends a lone packet again, and shrinks an idle connection's window. The lab's link ends TCP at each side, and shows neither.

**Lost packets.** Connections between machines now set `TCP_RTO_MIN_US` to 5 ms, or to 20 where the kernel's tick is too long for that. We measured it between two
network namespaces 1.5 ms apart, with CUBIC and packets of 1,500 bytes, of which 0.1% were lost. Each figure is one run on a busy machine.

| ms | Before | After | With no loss |
|---|---|---|---|
| p99 of 1,000 reads a second | 78 | 14 | 9 |
| The slowest of 3,000 lone writes | 211 | 23 | 11 to 18 |

Repeating a lease check in the protocol would have helped only reads, so it was not built. Before Linux 6.15 the option is missing, and the process logs the route
setting that does the same. A peer with such a kernel may delay its acknowledgements for longer than 5 ms, and be sent packets twice. That was not measured.

**Pauses.** No socket option keeps the window, so the package sets `net.ipv4.tcp_slow_start_after_idle=0`, and a process warns in its log if that is missing.
`doctor` does not check it. BBR is exempt, but shrinks its window on purpose every ten seconds, so we do not choose it.
