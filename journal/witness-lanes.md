# A witness on several threads

## The problem
`examples/stampede.rs` put a cut under 12,000 groups of four shards at 3.7 s. Real processes were worse. With the dev profile on a busy machine of 32 cores the p99.9 was **8.9 s, and 880 writes failed**.
The witness's one thread was flat out for over 5 s, and each lane of the surviving node used 2.4 s. A survivor at 250,000 writes a second also filled that thread.

The example never ended at that size on a busy machine. A history then showed a fault that would explain it: the preferred site has 0.7 s to answer a health check, its answers queue behind its own
complaints, and the other site wins. That time now stands still while a member that has yet to answer is sending many reports (`the_preferred_site_keeps_every_group_in_a_stampede`).

## What was built
"Lab" is `scripts/bench-stampede DIR 12000 4`, which writes one volume of each group. "Example" is the CPU time of the cut in the example, with the builds side by side. All but the quiet runs used the dev profile on a busy machine, once each.

| Step | Gain |
|---|---|
| The witness runs a lane for every two cores, up to eight. Each has some connections and some groups, and mails the rest. | Lab: 8.9 to 2.6 s, and no errors |
| A lane that suspects a peer no longer connects to the other lanes of its own site. | Not measured alone. With both steps, a release build on a quiet machine stalled for **2.7 and 2.4 s**. |
| A report or announcement names a configuration by its id, once the connection has carried it. | Example, 4,000 groups: 60 to 31 MB, the witness 777 to 525 ms, a lane 334 to 248 ms. That includes the row above. |
| A node acts on an announcement at once, while the replica is in the caches. | Example, 6,000 groups: a lane 361 to 332 ms |
| The witness saves one shard of a record. It had saved each whole record five times, which is more than its ring holds. | Lab: the saving thread 0.90 to 0.34 s |

With all five, the busy machine had a p99.9 of 2.3 and 3.0 s. **On the quiet machine the slowest write took 1.80 s, which meets 2 s,** with a p99 of 1.58 and no errors. That is one run. Halden's 12,000 volumes make at most about 14,000.

What remains is the surviving node's lanes. After the second of suspicion, each reconciles a group about eleven times, nearly always from cold caches, and over half of that comes after the decision:
the new view, and two requests to the recorder. No function takes over 8%. A checkpoint that falls into the stampede makes the lane copy each replica that it then touches. The witness's lanes are about half busy.

## Leases
One lane may revoke a lease that another grants. A promoted copy waits a lease's length from when it hears of its promotion, so by then no lane may still extend the old survivor's.
All the mail of a poll is therefore posted under one lock before any of its messages leaves, and a lane takes its mail after it has read heartbeats and before it answers them.
`twinsite-sim --witness-lanes 3` runs the lanes with late mail. It does not run the daemon's threads, which the tests on real processes do.

## Options
| Option | Result |
|---|---|
| Prefetch a replica's 6.6 KB before it reconciles (branch `try-prefetch-replica`) | A lane 332 to 318 ms, which is not worth unsafe code. |
| Lanes that nodes know, each with its own connections | Not built. It multiplies every node's heartbeats to the witness by eight. |
| Put off the recorder for shards that no gateway watches | Not built. It would help this benchmark, and no deployment whose volumes are all attached. |
| Give fewer shards to the groups of a large deployment | Not built. A volume never changes its shard, so a group that became busy would stay on one lane. |

## A survivor at 250,000
Release builds on a quiet machine, `survivor --cut` on 1,500 volumes, 3 s, one run each, after the first two steps.

| Lanes, offered | Carried | p50, p99 in ms | Busiest lane: gateway, node, witness |
|---|---|---|---|
| 4, 170,000 | All | 12.6, 171 | 0.98, 0.99, 0.46 |
| 4, 250,000 | 201,000 | 57, 2,873 | 0.97, 0.96, 0.41 |
| 8, 250,000, with 1.8 cores taken by the hypervisor | All | 13.4, 34 | 0.85, 0.93, 0.42 |

**It is missed.** After all five steps, four lanes carried 195,000. With four lanes, both the gateway's and the node's are always busy, at 19 µs a write each with their polling. With eight, the p99 by stage is 9.7 ms for `network`, 19 for the recorder and 1.0 for the journal,
and the generator was 7.4 ms late. With a witness of one thread that case had 55 ms, on 3,000 volumes and an older build. The witness now uses about three cores for it, where it used one.

In a profile of one lane, what only a survivor does is about a sixth of the time: half of that is the dirty map, and the rest the count at risk and the recorder. It saves the traffic to its peer.
The larger difference is that one gateway takes every write, and one node every read.

These runs had seemed to hang. They do not. The generator opens its sockets one after another, each with trips to the witness, which took over 12 s for 1,500 on two threads. Afterwards it waits for the resync of all that it wrote.

## A node's death, with two nodes a site
`VOLUMES=1000 scripts/bench-overload /dev/shm kill 150000 b-node-0 --nodes-per-site 2 --lanes 2`, once, on the same machine. The stall was 1.15 s, with no error. The p99 of each second, in ms:

| | Before | After |
|---|---|---|
| `peak` | 21, 4.6, 7.5, 11.5 | 1,342, 768, 21, 17, 20, 17, 15, 15 |
| Groups that it did not hold | 25, 5.6, 7.8, 9.2 | 4.5, 6.3, 5.1, 5.8, 15, 8.0, 6.7, 5.1 |

The 15 ms is the trip to the witness. The site's other node [still may not record](one-trip-at-a-survivor.md#another-node-of-the-other-site-cannot-record).
