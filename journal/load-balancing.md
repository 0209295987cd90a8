# Moving copies off hot nodes

*This was built in `64be1f4`, [which did not ship](refused-write-path-work.md), and [ported to lanes](#the-port-to-lanes).*

**Problem.** Placement knew sizes and nothing of traffic. In the `peak` profile the busiest group of each site makes about 48,000 writes a second, and the mean node of twelve has a load of 36,000.
On separate machines 0.2 carried 363,000 of 400,000 writes a second, with a p99 of 11 s, while most nodes had room. A replay of that skew shows why. With copies placed by size, the busiest
of 12 nodes has 1.5 to 1.8 times the least load that any placement could give it, and over twice when the two busiest groups meet.

docs/placement.md states the rules. Options without figures were reasoned about, and not built.

## Counting
| Where | For | Against |
|---|---|---|
| At the gateways | They see whole requests. | Every protocol for hosts would need it, and a gateway is not believed about anything else. |
| At every copy, as it journals | The daemon can do it alone. | It costs two to four times as much, and the manager must tell duplicates apart. A copy that has just moved has no history, so its node looks idle and attracts more. |
| **At the node that a gateway sends the request to** | Each request counts once, so the samples of all nodes simply add up. | A request that is sent again counts again. |

The count is one lookup in a hash table, which is emptied for each report. With 2,000 volumes in the table and a warm cache it took 12 ns, or 0.8% of the 1.5 microseconds that a write may spend in the state machine. A sample therefore names only the volumes that had requests, and the manager
keeps an exponential moving average for those alone. The average is linear, so it does not matter which node reports, or how often. A lost report is not repeated, and lowers
the average by 8% for a moment.

The counts are not part of a copy's status. Every busy group's status would then change in every report, and each change makes the manager reconcile the group.

**Load is counted, not measured.** A node's processor time would allow for unequal machines. But it does not say which shard causes the load, it stays near its limit once the node is
overloaded, and batching makes it far from linear. The weights of bytes and of reads are estimates, and have not been fitted.

## Choosing moves
| Design | Why not |
|---|---|
| Spread every group over many shards | With `--shards 6`, 0.2 did carry 400,000. But every node's failure then stalls half of all groups instead of a twelfth, and the manager and the witness have six times the copies to track. |
| Move the hottest shard | It has the most new data, its hosts feel the move, and it makes its destination hot. |
| Solve for the best placement | It moves hundreds of copies for gains that nobody sees, and a small change of traffic changes the answer. |
| Change which of two copies leads | It copies nothing. But the other copy still journals and applies every write, and the default is one copy. The leader follows from a seed in the configuration, so this needs a new field there. |
| **Move warm, small shards, greedily** | Chosen. |

Three rules keep the moves few:
- **A node must have been hot for as long as the move will take.** This is the rule for renting or buying: nobody knows how long the heat will last, and at worst the copying takes
  as long as the heat has. One constant for all shards would be too slow for a gigabyte, or would copy terabytes because of a burst.
- **The destination ends at no more than 85% of the source's load.** The sum of the squares of the loads falls with every move, so the moves end. To undo one, the traffic must really change.
- **Loads are computed from the placements that are wanted,** and not from what each node reports of itself. A move counts from the moment it is decided, so no second move is made for the same reason.

No group has a timer that keeps it from moving again, because the replay undid no move without one.

The size of a shard is the data that it holds, because a resync skips holes. The store estimates it from a sample of its index leaves, for the shards that have traffic.

## The replay
`rules/placement/tests/hot_spots.rs` replays 600 groups and 400,000 writes a second. The hot spot moves six times, and every measurement is off by up to 10%.
The loads are multiples of the least possible, which is the load of the busiest copy, 48,000 to 54,000.

| Nodes a site | Copies a site | Highest load when the hot spot has moved | A minute later | Moves in that minute | In the next three |
|---|---|---|---|---|---|
| 12 | 1 | 1.49 to 2.01 | 1.18 to 1.23 | 16 to 21 | 0 to 4 |
| 24 | 1 | 1.25 to 1.54 | 1.07 to 1.13 | 21 to 38 | 0 to 2 |
| 24 | 2 | 1.73 to 2.13 | 1.19 to 1.25 | 33 to 43 | 0 to 6 |

Without errors of measurement nothing moves after the first minute. What remains above the least is the many cold shards, each too small to be worth a move.
A group of 1,000 volumes with a third of all writes gets 11 shards by its size, and the highest load ends at 55,000.

**Wrong guesses.** The first version expected a move to copy 200 MB/s, and moves no shard that is written at over half of that rate. So when the two busiest groups met on one node, neither could
leave, and the node stayed at 2.08 times the least. The rate is now 500 MB/s, which is an estimate. With that change, ranking by relief for each second of copying chose to move a shard
of 40,000 rather than two of 5,000, since all three held as much data. That only moved the hot spot, hence the rule that a copy with over 60% of the load stays.

## Moves under load
These are single runs of `peak` in a lab with three nodes a site, on a machine with about three times as much work as cores. So only the counts and the orders of magnitude mean much.

At 8,000, 12,000 and 40,000 writes a second, 13 moves took 0.2 to 1.9 s each, with no error and no wrong answer. In the seconds with a move the slowest write took 30 to 110 ms, where other seconds had 10 to 170 ms.
Once it took 327 ms, for much of one site's traffic, and that was not explained. With five nodes and two copies a site, and `--when-stale refuse`, seven moves also caused no error, and the slowest write took 130 ms.

**A saturated node could not give up anything.** To imitate one, all groups were put on one node, which was stopped for two thirds or three quarters of the time, under 30,000 writes a second.
That is the case that matters most, and neither the replay nor the runs above had shown it.

| Moves at a time | Least rate within a site | The first move ended after | Errors |
|---|---|---|---|
| 4 | None | 36 and 44 s, when the load ended | 25,000 and 119,000 |
| 4 | 100 MB/s | 14 s, but the other three only when the load ended | 7,600 |
| 1 | None | 37 s, when the load ended | 22,000 |
| **1** | **100 MB/s** | 15 s, and the second 18 s later | 0 |

The node was stopped for three quarters of the time in the first two rows, and for two thirds in the others. Many of the errors came before any move, from the overload itself.

Resync's throttle yields to delay, and it took the node's own delay for a queue on the link. A path within a site now has a floor, which is 100 MB/s times its round trip. And a node has one move at a time, because
moves share its spare capacity, and a move that is slower than twice its shard's writes has to slow those writes down. In the replay, one at a time reaches the same balance within the minute.

Such a move still copies only about 20 MB/s. The likely cause is the comparison of digests, which finds the data 2 MiB at a time with one round trip for each step. A blank joiner needs no comparison, so
the source could mark its blocks from its own index. That has not been built.

## Splitting a live shard
This is designed, and not built. It is needed only when one small group, of several busy volumes, outgrows a whole node.

The smallest change is to split the log in place, and then to move one half like any other shard. That copies nothing until the split is complete. But a node holds at most one copy of a group, and the node's
id names the copy throughout membership. Lifting that rule touches every message.

The alternative keeps that rule, and reuses the end of a resync:
1. The layout names a new shard, its nodes, and the volumes that it takes from an old one. Its copies are joiners, each fed from its own site, with a dirty map of those volumes only.
2. When all have converged, the old shard's members freeze and seal them at one index of the log. With the seal go the volumes' fences and the table by which repeated writes are recognised.
3. One configuration adds the new shard and reassigns the volumes. It is the only commit point. The old shard's first entry in the new view drops them, and its members refuse their requests from then on.
4. Gateways learn of the change from that refusal, since the manager is not on the path of I/O. A write that is in flight keeps its id, so that the new shard can recognise a repeat.

A split must be refused unless every copy is a member, since an absent copy's image has the old division and a promotion must never combine the two. The hard parts are that request ids are now counted
for each shard, that both sites must seal at the same index although each has its own source, and that a catalog which is older than the split must learn of it from the nodes. Each needs a planted bug in the simulator.

## The port to lanes
A copy is now all of a group's shards on one node, and they move together. The replay's figures above are unchanged.

A lane is hot by the same rule as a node, with its equal share of the threshold. Only a group with one lane of its nodes can change it, and all its copies do so at once, so that the lanes stay matched across the link.
In a replay of an upgraded node with 150 groups on the first of four lanes, 23 moves left the lanes with 29, 23, 24 and 25% of the load, and nothing moved afterwards.
In a lab whose nodes went from one lane to four under `peak` at 10,000 writes a second, three moves began 10 s later and 1.5 s apart. No request failed, and no read was wrong. The machine was too busy for latencies to mean anything.

**A wrong first version** moved copies whether or not the gateways could hear of it. A gateway that was cut off from the manager would have lost the group after one fault. Waiting for all gateways to be in reach leaves the 1.5 s that it takes to miss one.
So a destination is first listed to the gateways as a possible member, and the move begins once all have confirmed that.

Two things were left out. A group with hot shards does not get another set of nodes with its next volume: the threshold is far below what a node carries, and a second set gives up the safety of one shard.
The floor of 100 MB/s for a move within a site belongs to the flow control, which has not been ported, so the saturated node above may again be slow to give anything up.
