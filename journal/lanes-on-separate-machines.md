# Lanes on separate machines

## The question
One machine of 32 cores carries under 300,000 writes a second, because the load, the link and both sites share its cores.
**Do 400,000 writes a second on 12,000 volumes stay within 1.5 times the floor's p99 once they do not?** And is every acknowledged write there after such machines lose power under that load?

The plan is to find what the floor carries on two machines a site, and to add machines only until it keeps up at 400,000.

## The machines
Each was virtual, with 8 cores, and ran a node, a gateway, a floor server and its part of the load. Disks were in memory. One more machine had the witness and the manager.
The network ran through a tunnel in user space, with one thread a machine, and **a round trip within a site took as long as one between them:** 1.2 to 2.5 ms when idle. So a write had two round trips where the floor had one.
The hosts withheld 26 to 35 of the 192 cores, and up to 60% of single machines. Each row is one run of 6 to 10 s. No run read wrong data.

## `d2b987b3`
Times are p50/p99 in ms.

| Machines a site | Offered | Carried | The mirror | The floor |
|---|---|---|---|---|
| 2, with 2,000 volumes | 33,000 | All | 7.9/36 | 4.8/50 |
| | 66,000 | All | 11/31 | 7.5/65 |
| | 100,000 | 95,000 | 13/3,649 | 34/1,840 |
| 12, with 12,000 volumes | 100,000 | 99,000 | 18/2,347 | 4.5/94 |
| | 200,000 | 164,000 | 38/10,687 | 7.7/1,515 |
| | 400,000 | 248,000, and 44,699 errors | 178/11,207 | 35/6,497 |
| The same, with one lane and no polling | 100,000 | 99,000 | 18/2,026 | 4.5/93 |
| | 200,000 | 167,000 | 23/10,637 | 6.4/178 |

- **Six times the machines did not carry six times as much, for the floor either.** The worst of 24 machines decides the p99. And with twelve gateways that each talk to twelve nodes, hardly two requests share a packet.
- **The gateway held back a journal that was no flood.** With one lane at 100,000, reads and other writes had the floor's p99. One journal of about 2,800 writes a second got 1,800, and waited in `gateway_queue` while the nodes' queues were empty.
  A lab with `--rtt 2ms --jitter 10ms` did not show that.
- **One machine that kept freezing spoiled a whole series,** which is left out above. It was removed and admitted again for minutes, and hosts on sound machines got errors. We replaced it.

## With the new admission
This is the tree of `52bd1425`, on another 24 machines, from which 9 to 18 cores were withheld. No delay was added between the sites.

| Offered | Carried | The mirror | Its groups but the busiest 1% | The floor |
|---|---|---|---|---|
| 100,000 | 99,000 | 9.6/212 | 8.4/101 | 2.8/151 |
| 200,000 | 188,000 | 29/6,275 | 19/292 | 3.3/25 |
| 200,000, after 40 s of balancing | 199,000 | 19/9,639 | 14/111 | Not run |
| 400,000 | 287,000, and 9,613 errors | 272/10,008 | 37/9,362 | 9.0/4,349 |

At 200,000 the stages' p99 were 1,343 ms in the gateway's queue, 43 in the network, 24 in the node's queue, 2.9 in the journal and 204 for the peer.

**The question stays open, since the floor itself had a p99 of seconds at 400,000.** But at 200,000 it kept up, and the mirror did not. The floor spreads each group's connections over all machines. The mirror keeps a group on one
pair of nodes, whose load ran from 4,600 to over 25,000. We believe that the tunnels of the hottest pairs were full, but did not show it. Nine moves in 40 s raised what was carried, and had not cleared the busiest groups' backlog.

What to try next: the threshold of 25,000 assumes a node that can carry that much. A node whose requests wait could count as hot at any rate.

## Losses of power
The same 24 machines then kept their data on disks, where a loss of power drops what was not synced, but keeps direct writes and tears no block. `twinsite-audit record` ran on the witness's machine for 80 s, on 18 volumes in six groups.
Site a lost power once, beside `peak` at 50,000, and then all 24 machines twice. Each machine's part of `peak` ended with its first loss of power.

The record of 257,569 requests broke no promise, though it had no notes and so judged no stall. 1,267 requests failed. All 614 groups were in sync afterwards, and no process had logged an error.
