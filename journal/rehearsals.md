# Rehearsing what a failover needs

**Problem.** A trial dropped packets of over 1,400 bytes on the paths to the witness, as a tunnel does where ICMP is filtered. Heartbeats passed, so nothing was reported.
When a site was then lost, the reports of 200 groups filled whole packets, and no group survived. Paths were tested with large messages only after one had stalled.

| Option | Verdict |
|---|---|
| Send the protocol's `Ping` on each connection now and then. | Not built. It costs next to nothing, and the simulator would run it. But on a bad path it blocks the data channel for 3 s and closes the connection. A survivor waits for the witness with every write, and a small deployment fails over today on small packets alone. So the test would cause the outage that it warns of. |
| Pad the heartbeats. | Not built. The path would count as cut, with the same harm, and for good. |
| Fall back to small segments, and say so. | Not built. It would mend the fault, but `net.ipv4.tcp_mtu_probing` does that already, and it finds no firewall that has begun to refuse new connections. |
| A stream of its own, with a handshake and 16 KiB each way. | Chosen. It disturbs nothing, and also shows that a connection could be made again. It costs a TLS handshake, so the period grows with the fleet. |

A paused or dead peer also fails a rehearsal. So silence before the hellos counts only if the ordinary connection has lasted throughout, and three failures must follow one another, which outlasts a quiet connection to a dead peer.

With the same trial, `doctor` named the path within the 30 s that the trial waits. The groups still do not survive the site's loss: a rehearsal warns, and mends nothing.

**Lost packets** are read from the kernel's counts for the open connections, less the segments that arrived twice. A blip of a second resends about eight of a hundred heartbeats, so two spans in a row must be lossy.
The threshold of one in twenty rests on reasoning: a link that is merely full loses one or two in a hundred.
