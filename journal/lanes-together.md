# A disk's lanes leave, return and are trusted together

## The problem
A new group has a shard on each lane of one disk a site. The rules for several shards took each copy for a node of its own, so such a group could be
[crossed](crossed-shards.md), hold its writes or need a promotion where a group of one shard would not.

## How we knew
`twinsite-sim --lanes 8` widens any scenario: each shard becomes one for each lane, and the faults and demands stay as they were. A kill takes the whole process,
whose lanes then start up to 0.1 s apart. In 70% of seeds a pause, a cut, a sick disk, an old or empty folder or a move may take one lane alone.
With the old rules 78 of 240 seeds failed. In 72 a disk's lanes were parted, in 5 a survivor's lane served beside one that had lost acknowledged writes, and in one a write spoilt a site's image.
The model now has a pair of nodes with two lanes each. It searches every state of one removal and of one admission, and takes random walks with a standby and a rollback of one lane or both.

## The rules
| Rule | Where | Planted bug |
|---|---|---|
| A member that is silent, unfit, leaving or loses a dispute takes its disk along. | `membership/proposer/choice.rs` | `RemoveLaneAlone` |
| A joiner is admitted only if its disk then has every shard that the layout puts there. Those resync in [lockstep](shards-in-convoy.md). | `membership/proposer/lanes.rs` | `AdmitLaneAlone` |
| A lane that has restarted serves only once all its disk's members are trusted, or a peer has got that far. | `node/replica/trust.rs` | `TrustLaneAlone` |
| Wherever a rule needs two copies, it counts disks. | `membership/quorum.rs` and others | `VoidOnOneDisk` |

The last closed a hole. Two members that deny a proposal made it void, since only one disk can be old. Two lanes of one old disk did that too, and a standby
then gave the group to the site that had lost it. We found that by reading, and the model replays it.

There is one exception. If the whole disks cannot go on, a disk may stay without a lane that has lost writes for good. Two disks that have each lost a different lane
then mend each other, where one shard would have lost everything. A lane that is only silent never allows it.

## Options
- **Make the sound lanes resign** when one is out. That is one rule fewer, but it throws away the last current copy in the case above.
- **Withhold trust itself** until all the lanes have it. Two disks with different damaged lanes would wait for each other. So trust is as it was, and only serving waits.
- **Have the lanes tell each other.** It needs no witness, but it needs a connection and a message for each pair of lanes, in every group. The witness has the reports already.
  A dead run's connection can seem open, so the lanes of a process share one incarnation, and only reports of the same run count.
- **Forbid two copies of a shard on a disk.** Balancing could then not fill the new lanes of an upgraded node. They count as one instead.

## The same faults, with and without lanes
Each cell has one lane first, and then `--lanes 8 --whole-nodes`. Scripts strike at the same times in both. Storms draw from the same kinds of fault.

| Scenario, seeds | Requests failed | Longest stall | A copy was out | Changes | Promotions |
|---|---|---|---|---|---|
| `availability`, 400 | 6.8, 6.3% | 1.39, 1.41 s | 5.6, 5.6 s | 2.98, 2.93 | 0, 0 |
| `witness-outages`, 200 | 11.5, 11.3% | 1.70, 1.79 s | 6.6, 6.7 s | 4.22, 4.25 | 0, 0 |
| `counterexamples`, 200 | 25.5, 25.8% | 2.48, 2.56 s | 4.8, 4.9 s | 2.25, 2.21 | 0.17, 0.16 |
| `rollbacks`, 300 | 34.9, 32.9% | 1.89, 1.91 s | 8.1, 8.2 s | 4.22, 4.10 | 0.36, 0.37 |
| `slowness`, 150 | 7.8, 5.7% | 5.53, 4.91 s | 15.4, 15.7 s | 1.65, 1.41 | 0, 0 |
| `mixed`, 500 | 24.5, 23.4% | 1.98, 2.09 s | 7.3, 7.9 s | 4.35, 4.32 | 0.12, 0.14 |

## Wrong guesses
- A disk was first ranked by its worst lane, with "does not know whether it reaches the other site" below "does". One lane's ignorance then hid another's knowledge, and the witness
  left the group to a node that was cut off, in 2 of 200 seeds. Only lanes that know now count.
- Lanes hear of a layout at different moments. One that had lost its place still completed its disk, and the others were admitted without it.
- Each lane has a share of the load, so its idle time paid back the deficit of a slow disk, and removal took over 10 s in 1 of 150 seeds. A late sync of half a second is now followed by a probe.

Three faults were the simulator's. A script that demands service now strikes the same lane of a node each time, and `all_disks_are_slow` strikes whole nodes,
because it otherwise staged another fault than the one that its demands are for. The stand-in operator now also vouches for a witness that has no record of a group,
and promotes after a script has emptied both the witness and a member, as it did after a storm.

## What still differs from one shard
- Both sites restart without the link, and each has the shorter log of some shard. Nothing shows which site went back, if either did, so the group waits. One shard goes on at the site with the longer log.
- A promoted disk on which only one lane is old has shards from different moments. One shard would be old as a whole. It needs `--accept-older-image` either way.
- After all of a shard's members have restarted, the witness is needed until the last lane is trusted. One shard needs it only until it has answered.

## The stampede
`cargo run -p twinsite-protocol --example stampede -- GROUPS LANES` gives each machine a clock that advances by its own CPU time. It leaves out sockets, TLS, the witness's
database and the gateways. These are single runs of the dev profile on a busy machine. A stall includes the second before a peer is suspected.

| Groups, shards | Stall at the cut | The witness's CPU: cut | Heal | Founding |
|---|---|---|---|---|
| 600, 1 | 1.00 s | 0.01 s | 0.02 s | 0.01 s |
| 600, 4 | 1.10 s | 0.08 s | 0.18 s | 0.08 s |
| 3,000, 4 | 1.70 s | 0.72 s | 1.01 s | 0.63 s |
| 12,000, 1, before and after | 1.94, 1.80 s | 0.68, 0.61 s | 0.78, 0.74 s | 0.53, 0.49 s |
| 12,000, 4, before and after | 3.60, 3.69 s | 2.69, 2.70 s | 4.78, 3.99 s | 2.59, 2.02 s |

"After" works out once what a group's announcements share, boxes the reports, and no longer sends a configuration back to the witness that announced it.
That gained a fifth at the heal and the founding, and nothing at the cut. **12,000 groups of four shards miss the 2 s.** The time follows the shards, at about 18 messages and 55 us each, whether
they lie in few groups or many. No function takes a tenth of it. So an import gives a group no more shards than it has volumes, which keeps 12,000 volumes to 12,000 shards.

Not built: naming a configuration by its id once the other end has it, and telling the losers last. By the profile each might gain a quarter, which is not enough.
Reaching 2 s would take one report and one announcement for a whole disk, or a witness on several threads.
