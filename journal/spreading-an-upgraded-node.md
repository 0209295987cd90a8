# Spreading an upgraded node

## The problem
A lab that 0.3 had created carried 107,000 and 116,000 writes a second of `peak` after its upgrade, where a new one carried 304,000. Reading the code gave two causes:
- Only a hot lane lost groups, one at a time, and only those with 2% of its load. Of 151 groups few have that much, so most stayed, and the first lane was hot again whenever the heat moved.
- A gateway deals its saved shards out at its start, by the node's lane. That was the first for all, so it used one thread until it was restarted after the moves.

## Options
| Option | Outcome |
|---|---|
| Move idle groups too, each to the lane with the fewest | Not built. The gateways could not know the lane in advance, and would still need a restart. |
| Move a shard between a gateway's lanes | Not built, [as before](gateway-lanes.md). |
| Give each shard a home lane by its group's id, which manager and gateway both compute | Chosen. Nothing is stored or sent for it, and a wrong guess costs only batching. |
| Split an old shard, so that its volumes get different lanes | Not built. It needs a volume to change its log, which the protocol cannot do. |

The rule looks at counts of shards, and not at a mark of the upgrade. So it also covers a node that is given more lanes later. With fewer than eight groups, the rule for hot lanes is enough.
A gateway cannot tell an upgraded node from one that has only one lane. It spreads the shards of both, but only if it has more lanes than there are such nodes.

## Figures
These are single runs of `scripts/bench-upgraded /dev/shm OLD 3000` on a quiet machine of 32 cores, at `d161a9bf` with seed 611, for 1+3 s. The moves had ended within 21 s, and no gateway was restarted.
The two changes were not measured apart. The figures from before had a restart of the gateways.

| Offered | Before | After |
|---|---|---|
| 100,000: p99 | 19 and 418 ms | 3.2 ms |
| 200,000: carried | 116,000 and 107,000 | 187,000, with 0.7 cores taken |
| 300,000: carried | Not run | 215,000 |

On a busy machine, 108 moves under 5,000 writes a second gave no error and no wrong read, and all copies then compared as identical.

## What remains
At this scale one group makes 40% of a site's writes. An old one has one shard, so one lane of the gateway takes those, and a quarter of the rest. That is 55%, where a new lab's lanes take about 25% each.
This is arithmetic: polling lanes all show a whole core, so the run does not say which was full. With 600 groups, three a site share those 40%, and the gap should be smaller. That was not measured.

## Room
A move between lanes was refused on a disk with under a tenth free, however small the copy, which failed a test on a full development machine. Above that it could take half of the free space, and so make deleted volumes give way.
It now leaves a fifth of the disk free, unless it takes under a twentieth of what is free.
