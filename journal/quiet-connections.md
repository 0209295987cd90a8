# Quiet connections

## The problem
Every pair of lanes that had a connection exchanged 20 heartbeats a second. A fleet of 134 nodes and 40 gateways has up to 1,200 pairs of nodes' lanes, 268 pairs with the witness,
and over 5,000 pairs of a gateway and a node. It took 5 cores when idle, and 9 to 14 under only 3,000 requests a second. 500 nodes collapsed at 1,500.

## Rounds that set one another off
Any heartbeat in the second half of a period began a round, also a read's lease check, and that round began those of the peers. One reader made 14 nodes that did not hold its volume send 1.9 times as much.

| Option | Verdict |
|---|---|
| Let a round start only 5 ms early. | A trial of it ended the collapse, but idle labs cost 12 to 26% more, since they no longer beat together. |
| Let only another's round start one, and let the rounds gain at most a fiftieth of the time. | Chosen. The phase can still jump by half a period. Alone, it took that 1.9 to 1.01. |

## Which heartbeats are needed
| Option | Verdict |
|---|---|
| Bundle the heartbeats of all lanes of two processes in one message. | Not built. It does nothing for the 5,000 pairs with gateways, which are pairs of processes already. We also thought that two nodes have about one lane in common, which was wrong: see below. |
| Beat less often on an idle connection. | [Built earlier](idle-wake-ups.md), and dropped because it blurs when a silence began. |
| Let two nodes that share a shard go quiet too. | Not built. Nobody else sees their path, so a cut would be noticed only at the next request. And that would wait for a lease across the link, which doubles its time. |
| Keep the beat where somebody depends on it, and elsewhere ask when needed. | Chosen. |

The nodes of a shard watch one another, and a gateway hears from the survivors when one fails. It then asks all the shard's copies, and by the time a route opens again, the dead one is late and ranks last.
A node's lanes fail together, so its first lane beats with the witness for all. When that is late, both ends ask on the others, and count the silence from when the first lane's began.
We first thought that enough. The simulator then cut one lane off by itself, and 2 of 80 seeds stalled for over 2 s: the witness still took the lane for connected, and gave it time to answer.
So a node that finds a peer's lane late now tells the witness, which asks it at once.

Nothing about a lease has changed: it is still the echo of a reading of the holder's clock. Only the moments at which heartbeats are sent have. So the model of membership, which has no heartbeats, is as it was.
The simulator runs the new code, and delays a redial that is not in a hurry by up to 2 s.

### What it costs
- A write needs a lease and a recent reading of the node's clock, for its expiry. After 0.3 s of idleness it waits for one round trip within the site. Estimating the clock from an old reading would avoid that, but is wrong when the node's machine has been paused.
- A gateway tells the log whether its path to a shard has lapsed, which decides whether a cluster's member may write after a split. A quiet connection can miss a cut. So a shard with a shared volume stays attended,
  and for any other a route that opens or closes counts as a lapse unless another is known to have been current.

## Redialling
At a heal every gateway dialled every far lane at once. A connection that nobody attends now waits for one of four turns for its site, and each lasts at least 80 ms.
A limit on the rate alone would not do, because attempts that hang in a cut would all finish together at the heal. One queue for all sites would let a dead site hold up a near node.

## Results
`scripts/bench-thousand` on 32 quiet virtual cores, once each. [docs/dev/scale.md](../docs/dev/scale.md) has the rest of the table. The build also let a gateway's idle lanes skip their ticks,
which is on the branch `fleet-gateway-rest` and was not measured alone. The earlier figures are from another machine, of 16 cores, so they show only the direction.

| 134 nodes of two lanes, 40 gateways | Before | After | Aim |
|---|---|---|---|
| Cores with idle hosts | 5.1 | 2.9 | 2 |
| Of those, the gateways | 1.5 | 0.2 | |
| Cores at 3,000 requests a second | 13.8 | 9.2 to 10.7 | 5 |
| A write's p99 | 35 to 225 ms | 4 ms, and 10 while each volume gets its first write | 10 ms |
| The cut's stall, and errors at the heal | 3.8 s, 699 | 1.2 s, none | None |

Idle hosts now add nothing to that fleet's cost, and 36 more gateways add 0.3 cores. **The aims for the cores are missed, and so is that of 1,000 nodes at 10,000 requests a second.**

| Cores, and wake-ups a millisecond | Nodes' lanes | The link | Gateways' lanes | Manager and witness |
|---|---|---|---|---|
| 134 nodes, idle | 1.3, 13 | 0.85, 15 | 0.14, 1 | 0.2, 2 |
| 134 nodes, 3,000 requests a second | 4.7, 41 | 1.6, 29 | 0.85, 7 | 0.8, 4 |
| 1,000 nodes, idle | 8.2, 80 | 5.2, 80 | Under 0.1 | 1.2, 11 |
| 1,000 nodes, 3,000 requests a second | 16.1, 175 | 5.2, 66 | About 1 | 1.2 |

A lane spends about 0.1 ms for each wake-up on such a machine, with or without load. So the count of wake-ups is what stands in the way: 80 a second for an idle node with eight peers, although its rounds are meant to fall together,
and 9 more for each request with one copy a site, or 30 with two.

**A wrong guess.** We took a group for one pair of lanes. An imported group has a shard on every lane of its nodes, so two nodes beat once for each lane. With eight lanes, the 134 nodes took 27 cores during their import,
lost 348 copies needlessly, and never finished it. That run was not profiled, so the heartbeats are the suspect and not the proven cause.

## What to try next
1. Bundle the rounds of two nodes' lanes after all. A round's heartbeat can take any path without harm to a lease, if it names its connection. A late echo already falls back to the lane's own channels.
2. Have a resting lane read its heartbeats once a round. [An earlier trial](idle-wake-ups.md) took 83 wake-ups a second to 25.
3. Find why 1,000 nodes took 65 s to get over a node's loss, where 134 took 14.
