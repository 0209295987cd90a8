# Floods and storms at a gateway

This entry has what was done about overload before [floods were held back](floods-and-limits.md). Each figure is one run.

## A storm of connections
Of 3,000 hosts that connected at once, 952 were [evicted](evicting-handshakes.md) from their handshakes.

| Option | |
|---|---|
| Stop accepting while the oldest handshake is young | A flood would fill the kernel's backlog, and keep out callers from other addresses. |
| **Pools as large as one host's limit on connections, within a third of the open files each** | Chosen. None of 6,000 was dropped, in 3.8 s. |

Handshakes then could have used up the places for connections, so a connection takes its place when it has chosen an export. A flood of unfinished handshakes can hold up to eight times the memory that it could.

## A wait that was forgiven
On a starved machine, three of 60 writes of 8 MiB were answered after 10.1 to 10.4 s. We first blamed the skipping of the expired payloads, but on two cores beside ten busy loops that took under 0.2 s.
Two of the answers were 0.33 s apart, which is what the link takes for one, so they had probably succeeded. A payload that takes over 1 s counts as a slow client's, and that restarted its write's clock,
even after 7 s in the queue and even if the gateway was the slow one. Now only the time spent waiting for the client is taken off. The late answers themselves were not reproduced.

## Past the limit
| Release build, 32 quiet cores, in memory | Offered | Carried |
|---|---|---|
| `peak`, 3,000 volumes, two lanes a node, 4 s | 110,000 | All, with a p99 of 3.8 ms |
| | 220,000 | 168,000 |
| | 550,000 | 150,000, with no `EIO` |
| 6,000 anonymous TCP connections at one gateway, 12 s | 212,000 | 106,000 to 114,000, but the scripted hosts were the limit |

On a busy machine, a development build with those 6,000 connections carried 89,000. Offered twice that, it carried 60,000, 70,000, 32,000 and 79,000 in four spans of 3 s, and took 794 MiB. A compiler was running meanwhile,
so that neither shows a collapse nor rules one out. A cut under 6,000 connections at 10,000 writes a second stalled them for 1.3 s.

A tick no longer scans a shard's backlog unless a request may be overdue, which was 1.2% of an overloaded gateway's time. The points are put into their table by the thread that writes it, and not by the lanes. Neither gain was timed.

## A short queue for bystanders, which did not ship
A flood fills the gateway's window for a node, which aims at 150 ms, and other groups wait behind it in the node's socket. `4e515db5` aimed at twice the usual latency instead, which it learned while little was in flight.

| | As shipped | Short window |
|---|---|---|
| Model: the longest latency under a flood, on a path of 2 ms | Over 100 ms | Under 7 ms |
| Quiet machine: one group with 1,024 in flight at each site, writes/s | 285,000 | 322,000 |
| Busy machine, one lane: bystanders' p50 and p99 in ms, alone | 2.8, 12 | 2.3, 8 |
| The same beside 8,000 in flight at each site | 70, 160 | 48, 104 |

The left column of the last two rows also had the old link. The window grew all the same. Probably each gateway took the other's queue for the usual latency, as in the earlier attempt, since answers come in clumps that empty a window.
A stricter rule would pin the window on a disk, where a long latency is no sign of a queue, and that cost was not measured. So a flood still delays the other groups of its lanes by far more than twice.

## Also not done
A change of the directory visits every connection in one step of a lane. Spreading that over turns would let a detached host read for longer.

At 40,000 on one lane, a development build's gateways took 30 µs a write without polling: 44% in the kernel, 15% for copies, checksums and TLS, and no other function over 1.6%. A release build took 37 µs at 205,000
on four lanes. The aim was 22. Rounds of 0.2 ms, five lanes and TCP hosts at 150,000 were run only on a disturbed machine. It carried the last, and the latencies say nothing.
