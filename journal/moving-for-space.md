# Moving copies for space

## The problem
Placement weighed what volumes might hold, and nothing moved for what they did hold. Thin volumes filled one node while its site was 78% empty, and a returning copy waited for room for ever beside empty nodes.

## Decisions
- **Level the forecast, and not the present.** The target is a site that is 80% full before any write fails. Nodes that are equally full now fail at different times if they grow at different rates.
  So the rule compares each node's share at a horizon, which is at most the time at which the whole site is full. In a model of 6 nodes of 2 to 8 TiB and 40 groups whose rates differ 49-fold, ten seeds all pass 90%, and copy less than they hold.
- **A forecast uses an average a quarter as long as itself.** With one average of seconds, a burst would move a terabyte. With one of hours, a bulk load would fill a node first. Six averages cost 48 bytes a shard, and the longest gives `capacity` its date.
- **A copy that is most of its node's data counts an eighth larger at a destination that is hardly larger.** At first it did not, and an independent check saw one of 168 MiB make 28 moves in 68 s among equal, empty nodes. A node's room is its free space and its copies' data, so their index and freed blocks shrank only the source, and every twin looked 6% roomier. The model had no such overhead. A quarter for every copy let its site fill to only 86%, and a sixteenth for the smaller ones still missed 90%. A quarter for the large ones alone, at any destination, gave 78% in one seed.
- **A node says which file system it is on.** The first idea was to demand more free space at the destination than at the source, which nodes that share a disk never have. But their reports are of different moments, and it would have forbidden the most useful move near the end: a fast small copy to an equally full node that does not grow.
- **A move for space is not held back by a gateway that is down,** once the forecast is over 90%. A gateway that has not heard of a destination costs its hosts an outage only if the manager fails too. `ENOSPC` needs no fault at all.
- **A returning copy is rebuilt only after 10 s in which nothing on its disk has caught up.** Until then the room may be on its way from other resyncs, or from deleted volumes. A rebuild sends the whole copy over the link, so it needs a node that holds all of it with a tenth to spare, which also keeps two nodes from swapping it for ever.
  Members that have lost blocks forbid it, since the rule that gives such a copy back to its old node would undo it.
- **Spreading reuses the move of a single lane,** which the simulator already draws. A group's lanes are separate logs, so no volume changes its shard. It leaves a node without the group in the site, because a repair never puts a copy on a node that has one.

## On real labs
Each is one run, in memory, with disks whose sizes the lab's files of faults set.

| Lab | Result |
|---|---|
| One copy of 168 MiB, on three equal disks of 256 MiB a site | It did not move in 80 s. |
| 24 groups whose rates differ sevenfold write 16 MiB a second, on disks of 256, 384, 512 and 768 MiB a site | The first write failed after 106 s, with **87%** of the site's disks holding data. The target is 80%. The two sites logged 134 events of placement. |

The second lab's reserves are a tenth of its disks, so it had 31 MiB left that it could have used.

## Not done
A node is still hot by its rate alone, and not by how long its requests wait. No measure has been found for that yet. A slow disk delays its journal at any load, a full link fills every node's window, and a gateway's windows keep most of the queue at the gateway. A group that has spread never gathers again.

**The target for a large, busy group has not been measured under load.** It asks that 1,000 volumes with 40% of the writes, on four nodes a site of one lane each, carry 85% of what they do when spread by hand.
A lab of that shape gave such a group three shards on three nodes a site, whether it was imported whole or grew by 20 volumes at a time. `--shards 4` uses all four. So each of the three has 13% of the writes, and the rest depends on the moves of other groups, which need a load above the threshold.
