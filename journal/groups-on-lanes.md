# Groups on lanes

**Problem.** A node runs several lanes, each a whole state machine with an id of its own. A hot group must use them all, and operators must go on seeing one node for each disk.

## Reports
| Design | For | Against |
|---|---|---|
| An exchange for each lane | The node needs no change. | Four times the calls. Many guards ask whether a node has been heard, and each would have to wait for lanes of which it does not know the number. |
| **One exchange for the process** | A node is heard whole or not at all. A lane that it does not run is known to be empty. The limits on what a caller may report stay per process. | One stuck lane silences the node, which is also true of its service. |

## What operators see
A **bundle** is the shards that lie on the same nodes. The API's `shard` and `shards` count bundles, so they mean what they meant in 0.3. Bundles are derived from the placements. A stored field
would have needed a migration, and would have been lost with the catalog.

## How many lanes a group takes
The witness's work at a cut grows with the copies: 12,000 groups of four shards cost it about 3 s of CPU, against 0.6 s with one each. An empty shard carries no load. So an import gives a group no more shards than
volumes, and it gets more as it grows. `group create` takes every lane at once. Growing from one would have cost a reconfiguration for each volume, and volumes that are created in parallel, or during a split, would have shared a lane for good.
It does so only while the catalog has [fewer than 2,000 shards to spare](stampede.md#with-lanes).

Within a bundle, volumes are dealt in turn. Dealing by size would put a group's small, busy journals on one lane.

## Nodes with fewer lanes
A lane holds one copy of a group, so four shards cannot fit a node with two lanes. Splitting the bundle over several nodes gives up the safety of one shard, and a site of one node has no other.
So a shard keeps its lane wherever it goes, and the node starts the lanes that it lacks.

## The order of resyncs
Each lane has its own queue, so at first groups on different lanes resynced side by side, whatever their priority. `groups_finish_one_after_another_by_priority_and_then_by_gain` showed it.
The manager could have paused lanes, but only a report later, and not while it is down. The lanes now pass each other the rank at the head of their queues. The cost is that two groups on different lanes
copy no faster than they did on one. The lanes of one group do copy side by side.

## Cost
12,000 volumes in 600 groups, with one node a site, on a busy machine, two runs each:

| Lanes | Import | `status --json` |
|---|---|---|
| 1 | 0.8 and 1.1 s | 26 and 32 ms |
| 4 | 1.4 and 1.7 s | 43 and 51 ms |

The manager's profile of an import is flat: four times the copies are founded and reported. Sending a layout once for all of a node's lanes would save at most an eighth of its time, and was not built.
A fifth of `status` was a second search for unlisted volumes, which has since gone.
