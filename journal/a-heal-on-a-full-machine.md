# A heal on a full machine

## The problem
1,000 nodes on 32 cores [failed 174 requests at a heal](fewer-wake-ups.md#results). We studied it on 132 nodes with two copies a site, at 1,320 requests a second, pinned to six cores:

    taskset -c 26-31 scripts/bench-thousand --nodes-per-site 66 --volumes 1600 --rate 1320

The trials left out the node's loss. They are single runs of the dev profile, on cores that compilers shared, so the counts of messages are good and the times are rough.
That fleet takes 5.1 cores before the cut and 4.9 during it. After the heal it took all six for 36 s, and failed 801 requests.

## The causes
**We guessed at the handshakes and the resyncs, and missed the first cause.** With resync paused, the healed fleet still filled its cores. A count of the messages showed why.

| Messages a second, for about 1,200 writes | During the cut | Healed, with resync paused |
|---|---|---|
| Between the members | 3,500 | 3,200 |
| Positions to the witness | 2,300 | 2,000 |
| Positions to stale copies, each of which journals them | None | 4,100 |
| Answers of recorders | 2,250 | 5,800 |
| Counts that stale copies pass on to the witness | None | 2,300 |

A stale copy becomes a recorder as soon as it is connected. Both members told both stale copies of every write. So a group that waited for its resync cost more than one in sync, and the longer the heal took, the less time it had.

**The second cause is the size of a chunk.** The throttle takes a wait for a core for a queue on the link. Its window stays small, so each chunk has one block, and costs three messages and a record at each end. The fleet then copied about 1,000 blocks a second, while its hosts dirtied up to 2,400.

## Options
Each pair of rows ran side by side, on six cores each.

| Build | In sync after | Requests that failed | The slowest write |
|---|---|---|---|
| Spare recorders | Not within 40 s | 2,386 | 10.3 s |
| That, with four sources a direction, and a queued resync asking for room every 5 s | 38 s | None | 4.1 s |
| Spare recorders, and chunks of eight blocks | 11 s | None | 6.7 s |
| That, with the same two limits | 39 s | 32 | 9.1 s |

- **Spare recorders (chosen).** While a witness answers, a member that has a request waiting tells one stale copy at once. The other three of the four pairs speak twice a second. Positions to stale copies fell from 2,300 to 3,500 a second to 650 to 850 during a resync, and the counts passed on from over 2,000 to about 1,000. By itself that did not end the collapse.
  No rule of safety changes, since any one recorder was always enough. If the witness and the first stale copy both hang, a write now waits up to 0.5 s for the second. That copy's count of the writes at risk is also that much older.
- **Chunks of eight blocks (chosen, but only while the source or the joiner is starved).** On a slow link such a chunk would delay live writes, and it raises the throttle's floor eightfold. So they depend on the evidence that already lengthens a node's patience.
- **A limit on the sources that copy at once (not kept).** It helped with small chunks and hurt with large ones. A group that waits is not free, and its backlog grows. It is the commit "Try a limit on the sources that copy at once, with switches and a count of messages".
- **Pacing the handshakes (not built).** They fill the first second or two after the heal, which is when connections are closed needlessly. On separate machines each node has only a few.

## Result
| One run each, side by side | Before | With both changes |
|---|---|---|
| In sync after | 35.4 s | 9.6 s |
| Requests that failed | 1,314 of 65,404 | None of 66,718 |
| The slowest write in the heal | 11.1 s | 5.4 s |
| Needless removals in the heal, and admissions issued again | 88 | 12 |

The heal still fills those cores, and is far over the 2 s that the script allows. So is the cut on that shared machine, at 4.5 s with either build.

## At full size
**The target is not shown to be met.** Four runs of 1,000 nodes had spare recorders, a limit of 32 or 8 sources, and three sizes of chunk. In each the load lost connections after 15 s without a reply, and a time limit ended the run before it printed its figures.
The hypervisor took about a seventh of the machine during the first. Each run that was ended may have left its lab running beside the next. So they show nothing about any option. The build that was chosen has not been run at that size.

The stall of 2.4 s at the cut, and the 6.3 cores of Halden's shape, were not worked on. With one copy a site no recorder is spare.
