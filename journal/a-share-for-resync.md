# A share of the link for resync

**Problem.** Resync yields to hosts, so at 82% of the link no order ends a cut in less than 2.3 times its length. An operator could not trade hosts' speed for a shorter time at risk, nor see during the cut how long it would be.

## Options
These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| A higher floor or target in the throttle | Hosts then queue on the link, and their writes time out. |
| Each node divides its own traffic | One node may have only resync left, and another only mirrored writes. |
| Slow only the groups that are in sync | The others go on dirtying blocks, so nothing is gained until most are admitted. |
| Slow every volume by one factor | Each needs a limit of its own, and every quiet guest feels it. |
| **One limit for each volume's writes, at the gateways (chosen)** | |

A gateway's limits already hold requests without failing them. The manager knows each volume's rate, so it computes the highest limit that leaves the share, and needs no loop that searches for it.
The limit ends every reply to a gateway, and lapses after 2 s. So nothing is stored, and a manager that dies leaves nobody slowed.

**The share is of the gain,** and not of the bytes copied. Just after a heal resync has the whole link, and still gains little, because the groups that wait dirty 70% as much.

**What the link carries** is what crosses while a throttle says that the link's queue holds it back. A first design took the highest rate ever seen instead. Beside a resync that its disk limits, that would either have slowed hosts
further and further for no gain, or have missed a link that had become slower.

**Measured** once each, on a busy machine. After a cut of 120 s, a share of 50% took 186 s where it allows 172, against at least 696 s without. After one of 20 s it took 60 s where it allows 29, because the throttle yielded to noise.
With a share it therefore accepts a longer queue, and then took 34 s.

## What hosts have queued
The bench's hosts queue without bound, and 28,775 of their requests failed in the long run. When the limit ends, every busy connection has a full socket, and the link needs more than 10 s for those.
Each remedy was run once on a very busy machine, with a cut of 40 s, 64 Mb/s filled to 82%, and 240 s of load after the heal. The code without any was not run at that size.

| Remedy | Errors | The hosts caught up | Requests that the bench dropped unsent |
|---|---|---|---|
| The manager goes on holding hosts to what the link carried ("Hold hosts to the link's rate while they work off what a share has queued") | 0 | Not by the end. It had measured the link at about their own rate. | 70,718 |
| The gateway counts a slowed volume as held back for as long as its requests are admitted late ("Let no request fail that a share of the link has queued") | 4,666 | About 55 s after the resync | 31,437 |
| **Both. The manager allows 5% more than it has seen carried, and the gateway excuses any volume while a limit is in force (chosen).** | 0 | About 110 s after it | 46,685 |

**A wrong guess** was that the gateway's rule is enough. Its errors were most likely those of volumes that had never been slowed, and became busy during the others' flood. Only the manager can tell every gateway that the flood may still be on.
The resync took 70 s in the last run, where the share allows 58. The bench drops a request that it could not send for 10 s, which a real host would not do.

## The estimate
It divides the backlog by what the load leaves, with half the groups admitted. In the [model](one-turn-for-each-group.md#the-order) that gives 1.52 times the least, and the chosen order takes 1.53. The lab took at least 2.3, so on a link that full the estimate is too short.
The link's rate cannot be measured during a cut, and a test that filled it beforehand would cost hosts their latency. So it is set, remembered from the last resync, or assumed, and `status` says which.
