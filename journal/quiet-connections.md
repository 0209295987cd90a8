# Quiet connections

## The problem
Every pair of lanes that had a connection exchanged 20 heartbeats a second. A fleet of 134 nodes and 40 gateways has about 600 pairs of nodes' lanes, 268 pairs with the witness,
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
| Bundle the heartbeats of all lanes of two processes in one message. | Not built. It divides by the lanes that two processes have in common, and that is about one for two nodes of such a fleet. The 5,000 pairs with gateways are pairs of processes already. Each lane would still wake for each round. |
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
  and for any other a route that opens counts as a lapse unless another is known to have been current.

## Redialling
At a heal every gateway dialled every far lane at once. A connection that nobody attends now waits for one of four turns for its site, and each lasts at least 80 ms.
A limit on the rate alone would not do, because attempts that hang in a cut would all finish together at the heal. One queue for all sites would let a dead site hold up a near node.
