# One trip for a survivor's write

## The problem
A survivor commits an entry only once a recorder has saved its position. A shard had one request unanswered at a time, so under load a write waited for the
rest of the last trip and then for its own: a p99 of 24 ms with the witness 10 ms away. Three costs came with each request:

- The node cloned the shard's whole log, tail and fences included, to count the writes at risk.
- The witness ran the group's proposer twice.
- It rewrote the group's whole record in its database, in a transaction with a sync.

Every busy shard also sent its progress ten times a second, for which a timer woke it and it worked out its whole position again.

## The decision
The rules are as they were. The recorder gets the same requests, and more of them.

| Change | Where |
|---|---|
| Requests that differ only in a rising position form a **series** with one id. Any number may be unanswered, and an answer names its index. | `node/replica/watermark.rs` |
| The witness is sent all but the first in a short form: the id, the position and the count. It fills in the rest from the last whole request on that connection. | `witness/questions.rs` |
| A recorder has one save of answers under way for a group, and meanwhile keeps only each member's newest request. | The same, and `node/replica/recording.rs` |
| The node keeps a second log that applies each entry once, ahead of the commit. | `dirty/at_risk.rs` |
| A short request does not run the proposer, and a shard whose witnesses have saved all its commits sends no progress. | `witness/mod.rs`, `node/proposer_client.rs` |
| If nothing else in the record has changed since it was saved, only the position and the count are saved. | `RecordChange::Raise` |
| Every save is one append to a ring of 32 MiB, and one sync. A thread folds the ring into the database. | `crates/roles/daemon/src/witness/` |
| A lone member may have 16 MiB of small writes uncommitted, where 4 MiB held 910 of them. The gateway's windows already grow with the latency, and the lane's own end at the local sync. | `node/view/service.rs` |

A request that changes the list of stale copies waits until its series has been answered. An older answer would otherwise allow a copy that the witness no longer lists.

## Results
These are single runs of 4 to 7 s on a quiet machine of 32 cores, with the disks in memory, 3,000 volumes and the witness 10 ms away. No read was wrong, and no request failed.
0.3 had a p99 of 24 ms at 20,000, and on a disk carried 10,000. The changes were not measured one by one, nor with the witness on a real disk.

| Load | Carried | p50 and p99, ms | Cores: node, gateway, witness |
|---|---|---|---|
| `survivor` at 100,000 | All | 11.0, 15.5 | 4.5, 3.3, 1.1 |
| At 250,000, with the default four lanes | 179,000 | A backlog of 6 s | 4.7, 3.8, 0.9 |
| At 250,000, with `--lanes 8` | 248,000 | 13.4, 55 | 9.2, 7.0, 1.0 |
| 12,000 groups, evenly, at 60,000 | All | 11.0, 26.7 | |

**The aim of 250,000 with a p99 of 13 ms is missed.** The median shows one trip. The rate is limited by the four lanes of the one gateway and node that now take every write, and not by the witness.
At 100,000 the wait for the recorder has a p99 of 14.2 ms, and every other stage one under 1 ms. We have not found those 4 ms. They are one tick of this machine's scheduler, and the witness's two threads sleep between batches.

With 12,000 groups the witness gathered all their statuses for the manager in one turn. It now does so in steps, as a node does. That is the likely cause of the last row's tail, but the gain was not measured.

When a node was killed under `peak` at 150,000, the stall was 1.3 s and no request failed. But the survivor has little to spare at that rate, so the p99 reached 2.8 s, and was still 0.46 s five seconds later. The aim was a steady p99 after three.

## Options
These were reasoned, and only the chosen ones were built.

| Option | Why not |
|---|---|
| A message for a whole lane, with one numbered answer | A lane's turn already sends one frame to each peer, and the witness already saves all that has arrived with one sync. The node must visit each group on an answer anyway. It would save the answers' bytes, and need its own validation, refusals and resending. |
| Send every request in full | It has the key, the configuration's id and the claim, and is about three times as long. The key is hashed for each. A stale copy does get them in full, since the link is fast. |
| Count every write in the tail as at risk | Repeats and refused writes would count, and the figure is promised to be a lower bound. |
| Append only positions, and write other changes to the database | Saves must become durable in order, so a position would wait for the database. A stampede gains from the ring too. |
| One file that begins with a snapshot | Replacing it needs a second file to be written in full beside the syncs, and the database must stay for 0.3's folders. |

## Two files that can go back apart
The database names the last batch that it has taken in, by the salt of its run and its number. A start needs that batch or a later one, and no hole after it.

| Fault | Before | Now |
|---|---|---|
| The power fails | The last commit may be lost, unanswered | The last batch may be lost, unanswered |
| The folder goes back | An old disk | The same |
| One file goes back | An old disk | The disk of some moment, or else an empty one |
| A file is missing or cut short | An empty disk | The same |
| Rot | An empty disk, or an old one if it is in the last commit | An empty disk, or an old one if it is in the last batches. A fold begins every 5 s, which bounds those. |

The simulator's witnesses apply the same changes with the same code, and lose any suffix of them. It does not run the ring, which has tests of its own.

## Another node of the other site cannot record
When a disk is lost, its site may have other nodes 1.5 ms away. We looked at letting one of them record and confirm reads. It is not as safe.

1. Site b's copy is cut off, and site a's goes on alone. It uses b2, which has no copy.
2. Site a and b2 lose the witness. The copy at b reaches the witness again, but not site a.
3. The operator takes site a for lost, and promotes b. The witness and the copy wait out their leases, and stop recording.
4. Nobody has told b2. Site a goes on writing through it, and b2 confirms its stale reads.

A stale copy is safe because it is itself what a promotion promotes. The simulator has this history as the planted bug `ServeCrossedAfterPromotion`, in which any node across the link is enough
for a lease and a check. Two of its first eight seeds with `--scenario crossed-shards` fail with "a removed copy still serves", and [a lab](crossed-shards.md#what-a-lab-found) once had both sites write.
The model of membership takes leases to do their job, so it cannot show this, and was not changed.

| Remedy | What is left |
|---|---|
| Keep the witness's lease as well | Step 4 needs a clock that stands still. Today no clock can make a read stale or a write succeed after a promotion. |
| Have a promotion stop b2 first | The copy left before b2 was chosen, so only the witness knows of b2, and its disk may be old or empty. |
| Name b2 in the configuration while both sites are in sync | It seems safe, but a promotion then waits for a node that holds nothing, in the site that has just had a fault. It was not modelled. |

A second copy in each site avoids the wait. So does a new copy on b2, which records as soon as a rebuild places it there.

That last case showed that the history exists already, wherever the promoted site has a second stale copy which neither the witness nor the promoted copy reaches. It is now listed with the
promotion beside a hidden survivor, and `histories/one_trip.rs` replays it. Letting any node record would extend it to every group with one copy a site, from the moment of the first fault.

## The switch for a recorder in the survivor's own site
Such a recorder can be lost, paused or rolled back with the survivor, so it is off by default. [The manual](../docs/dev/processes.md#settings-that-trade-safety-for-speed) says what it gives up.

With two copies a site, the sibling has every entry before it commits, and a member that restarts already waits for it. So `record_at_sibling` adds no message and no state: it only stops waiting for the witness.
It does so only while the leases last. A write that was held up at the sibling could otherwise be acknowledged long after a promotion, with no fault of a clock.

A recorder on a node that has no copy was not built, so a group with one copy a site gains nothing. It needs records for groups that the node does not hold, and a choice of the node by the manager.
