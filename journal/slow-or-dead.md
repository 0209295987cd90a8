# Starved nodes, and nodes that keep freezing

These need opposite answers. Removing a starved node adds work, and its peers are often starved too. A node that freezes every few seconds should go, and stay away.
All figures are single runs of the dev profile on a busy machine.

## A node that keeps freezing
On separate machines, one such node was removed and readmitted for minutes. In a lab we stopped a node and its gateway for 0.5 to 2 s, with 0.5 to 3 s between, under 2,000 requests a second on 50 groups.
Every pause stalled the other site's hosts for up to 1.1 s, for as long as the pauses went on. A path's deficit never grew, because each connection committed something. No request failed, so this does not explain the errors on those machines.

The node now counts the pauses that cost it a copy. From the third, it holds its copies out until it has run for 10 s without one (`pace/pauses.rs`). With two copies a site, the stalls ended after 21 s of 38, and the p99 was then about 9 ms. With one copy a site they ended after 12 s.

A lone member that pauses fails its hosts' requests. In a lab where both nodes went on to pause in turn, each pause of the survivor did so, while the other copy stayed out.
So a copy is held out only beside members that it has not lost for a minute, its own pauses apart.

Counting silences at the peers was not built. It cannot tell a frozen node from a link that is cut three times, after which the group should be mirrored again at once.
The price is that a pause which also stops the node's clock is not counted.

## Starved nodes
Twenty nodes were pinned to one core, and given 3,000 volumes with two copies a site. They were then offered 3,000 writes a second for 13 s, which is more than they can carry. Nothing failed, so every arbitration is needless.

| | Arbitrations during the import | Under load | Writes carried a second |
|---|---|---|---|
| Before | 1,006 | 387 | 2,229 |
| A process whose own ticks keep coming late waits up to 3 s longer for its peers (two runs) | 1,145, 460 | 147, 132 | 2,190, 2,006 |
| It also asks them for that time, and a shard that is being founded waits up to 60 s | 319 | 136 | 1,358 |

The last is kept, with 20 s (`connections/starvation.rs`). It carries less, presumably because more groups still write four copies. **Starved nodes still split, though a third as often.**
Another pair of runs had 940 before and 185 after during the import, and none in either under 1,000 writes a second.

We first guessed that running members lose each other. Most suspicions were instead of members that had never met, during the founding. In the second row, most connections were closed by a process that had seen no late tick of its own.
So what is left is probably the onset: the evidence takes four late ticks. Trusting one would make every failover on a busy machine slower.

## The onset
The kernel counts the time for which a thread is ready and has no core, and a pause adds nothing to that. So it needs no repetition to be believed.
Each lane now reads it about ten times a second. Waiting for over two thirds of the time builds up arrears, and from 250 ms of those the process is patient and asks for patience.

Twenty nodes were pinned to one core, and given 3,000 volumes in 600 groups. After a calm of 11 s they were offered 3,000 requests a second for 13 s.

| On that core | Evidence | Needless arbitrations in the import | Under load | Writes carried a second, and their p99 |
|---|---|---|---|---|
| The nodes | Late ticks | 230 | 0 | 2,708; 0.7 s |
| | Also the run queue | 0 | 0 | 2,696; 6.2 s |
| Also the link, the gateways and the witness | Late ticks | 1 | 1,640 | 130 |
| | Also the run queue | 5 | 1,575 | 17 |

No request failed in the first two rows. Other work shared that core, so their latencies cannot be compared.
**With the link starved too, the lab still splits.** The link then gets a twenty-fourth of a core, and presumably holds heartbeats for longer than any patience.

A founding member could also hear of its placement over a second after the others, with nobody starved. It now gets 2 s more. That was not measured by itself.

## A node that hardly runs
In a history, one node of two ran for 5 or 30 ms in every 0.55 to 3.7 s, and both sites kept writing. Two rules kept it a member although it never held a lease, so every write failed for as long as that lasted.

- *It asked for patience without end*, on the ground of its arrears. It now stops once gaps of over 0.6 s fill 4.2 of the last 10 s, and says so in its first heartbeat after the gap.
  With 5 s a write failed. With 3 s it was removed in the history of a sudden starvation that passes.
- *Each connection that its pause ended was excused*, and 30 ms were enough to connect again before it was suspected. A close is now excused only if the process had run for 0.4 s before that pause.

| Of 52 patterns | Those in which a write fails |
|---|---|
| The node is starved | 0 |
| It is frozen, so that the kernel tells it nothing | 2, at 0.79 s, for 8 writes |
| It is starved, and its peer was for 0.5 s just before | 22, for up to 6 writes at a site |

In all of those it is then removed. In the last row the peer's own patience has to run out first, which takes 10 s.

## An idle node
This was before [it was halved](idle-wake-ups.md#towards-03). With one lane and 23 sockets, a node took 1.9% of a core, nearly all of it in waking up.

| Thread | Of a core | Wake-ups a second |
|---|---|---|
| The lane | 1.30% | 136 |
| The disk's watchdog | 0.19% | 20 |
| Free space | 0.11% | 10 |
| The exchange with the manager | 0.10% | 5 |
| Six others | 0.15% | 21 |

0.3% would allow about 30 wake-ups, and the lane's ticks alone are 40.
