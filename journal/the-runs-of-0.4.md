# The runs of 0.4, and of early builds of 0.5

These were the published figures until 0.5 was measured, and the commands are those of their day. The manual has [the current ones](../docs/performance.md).

    cargo build --release
    scripts/bench-series 9171,9172,9173 >docs/dev/performance/runs.csv    # or name some cases, such as peak-200000
    scripts/plot-figures

By default the cases of the main job run for 60 s after a warm-up of 10 s, and overwrite the first 2 MiB of each of 12,000 volumes. `DURATION`, `WARM_UP`, `SPAN` and `VOLUMES` change that.
Each run has a fresh lab and a new seed, checksums, TLS between the processes, and memory that has been touched before. All runs are given in their order. For `peak` in memory, the floor's p99 counts as 3 ms at most.
A \* marks a run from which the hypervisor took half a core or more.

## The main targets
The runs of `00a81dec` measured 15 s each, on 12,000 volumes. `76d7e265` is from shortly before release 0.4, and its runs measured 3 to 10 s, on 3,000 volumes.

| Measure | Target | Runs | Result | Commit | Case |
|---|---|---|---|---|---|
| Writes carried a second, of 400,000 | All | 274,000, 272,000, 276,000 | **Missed** | `00a81dec` | `peak-400000` |
| Their p99, in s | 1.5 times the floor's | 11.0, 10.9, 10.8 | **Missed** | `00a81dec` | `peak-400000` |
| Requests there that could not be sent within 10 s. None that was sent failed. | None | 862,000, 857,000, 807,000 | **Missed** | `00a81dec` | `peak-400000` |
| CPU time for each write there, in µs | 66 | 74.4, 75.1, 73.5 | **Missed** | `00a81dec` | `peak-400000` |
| At 200,000, all of which are carried: the p99 over the floor's | 1.5 | 2.12, 2.18, 1.84 (5.46, 5.62, 5.30 ms) | **Missed** | `00a81dec` | `peak-200000` |
| Its p99.9, in ms. The floor's were 8.20, 11.8 and 34.9. | 10 | 7.54, 7.88, 8.01 | Met | `00a81dec` | `peak-200000` |
| Its median, in ms. The floor's was 1.57. | | 2.48, 2.49, 2.24 | | `00a81dec` | `peak-200000` |
| One write in flight: the median over the floor's | 1.2 | 1.20, 1.16, 1.18 (1.90, 1.83, 1.86 ms) | Met | `76d7e265` | `one-in-flight` |
| A read's median, in ms | One round trip | 1.90, 1.99, 1.91, 1.95 | Met | `76d7e265` | `peak-100000` |
| The same with local reads | 0.3 | 0.20, 0.20, 0.21 | Met | `76d7e265` | `shared-journal` |
| Databases at 37,500 writes a second: their log writes' p99 over the floor's | 1.5 | 0.95, 1.43, 1.62 (2.77, 2.90, 3.18 ms) | Met | `76d7e265` | `database` |
| Writes carried a second by a site that is alone | 250,000 | 219,000, 220,000, 225,000, 230,000 | **Missed** | `76d7e265` | `survivor` |

The hypervisor took at most 0.2 of a core from the runs of `00a81dec`. With four cores taken, an earlier build could not carry 200,000 writes a second.

## The main job on 0.4.1
0.4.1 (`9a8089a6`) ran in turn with `00a81dec`, on 12,000 volumes, with the same seeds and the newer load generator. The runs at 400,000 were sampled by [`scripts/bench-where`](where-the-time-goes.md) for 4 s.
The runs of `00a81dec` at 200,000 had a warm-up of 5 s. 0.4.1 has none at that rate, because its link cannot carry a floor for so many volumes.

| Measure, in the case `peak-400000` | 0.4.1 |
|---|---|
| Writes carried a second | 229,000, 222,000, 223,000 |
| Their p99, s | 11.2, 11.3, 11.2 |
| Requests that failed | 5,120, 19,222, 13,097 |
| Requests that could not be sent within 10 s | 1,283,000, 1,376,000, 1,308,000 |
| CPU time a write, µs | 87.8, 89.0, 88.7 |

## The other targets
Unless a row names another, these figures are of commit `76d7e265`, shortly before release 0.4, and [runs.csv](performance/0.4/runs.csv) has more of each run. A † marks a figure of an earlier commit of 0.4.
The runs measured only 3 to 10 s, on 3,000 nearly empty volumes, which is too short to show every checkpoint. With that load, 0.4 carried 292,000 of 400,000 writes a second.

A single word in the last column is a case of `scripts/bench-series`. The other commands are in `scripts/`, with `M` for a folder in memory and `D` for one on the disk that both sites share.
`twinsite-audit run BIN --strict-timing` checks the stall after each kind of fault, and [scale](../docs/dev/scale.md) has the stalls of large deployments.

| Measure | Target | Runs | Result | Case or command |
|---|---|---|---|---|
| **The main job,** on 3,000 volumes | | | | |
| `peak` at 100,000 writes a second: p99 over the floor's | 1.5 | 1.32, 1.55, 1.17, 5.32 (2.46, 2.90, 2.57, 14.6 ms) | Met | `peak-100000` |
| The same ratio at 400,000, on 12,000 volumes and [separate machines](#on-separate-machines) | 1.5 | 287,000 carried, with errors† | **Missed** | |
| The same at 150,000, with hosts on TCP | 2 | 1.70, 1.61, 1.87 (3.25, 3.02, 3.57 ms) | Met | `tcp` |
| The same at 75,000, on one disk | 3 | 1.35, 2.66, 2.61 (8.72, 8.53, 8.72 ms) | Met | `disk-75000` |
| The same on an aged store, in single runs of 5 s of the trial builds `c1ddec61` and `04a8a5d8` | 2 | 1.4 to 1.5 (9.6, 9.0, 10.0, 9.8 ms), beside slow floors of 6.7 and 6.5 ms | Not shown, since the floor has also had 3.9 ms | [The journal](the-tail-on-one-disk.md) |
| Its p99 at 100,000, in ms, in one run of each | Twice the floor's | 42, 49 | **Missed** | The same |
| The cores that one write in flight takes | 1 | 0.86, 0.86, 0.85 | Met | `one-in-flight` |
| Writes carried a second after an upgrade from 0.3, whose groups have [one lane each](../docs/dev/placement.md#groups-with-one-lane) | As new | 215,000† | **Missed** | `bench-upgraded M OLD 3000 --rate 300000` |
| **Other loads** | | | | |
| A journal that both sites write 20,000 times a second: its p99 over other writes' | 1.2 | 0.99, 0.92, 0.93 (2.27, 2.06, 2.10 ms) | Met | `shared-journal` |
| Bytes on the link for each byte written there | 1.1 | 1.06, 1.06, 1.06 | Met | `shared-journal` |
| `database` at a quarter scale: the p99 of the writes that are not journals', over the floor's | 3 | 0.91, 1.48, 1.63 (2.67, 2.95, 3.19 ms) | Met | `database` |
| `mixed` at a quarter scale: journals' p99 over the floor's | 1.5 | 0.30, 0.27, 0.29 (5.31, 4.96, 5.39 ms) | Met | `mixed` |
| Its other writes | 3 | 0.38, 0.47, 0.51 (9.49, 10.2, 11.2 ms) | Met | `mixed` |
| Large writes from both sites: percent of 2.5 Gb/s | 85 | 93.1, 93.0, 93.4 | Met | `large-2500` |
| Percent of 10 Gb/s | 85 | 81.6, 83.9, 80.3\* | **Missed** | `large-10000` |
| **Overload,** on 1,000 volumes | | | | |
| One group floods: the others' p99 in the median second, over their usual | 2 | 1.8† | Met | `bench-overload M flood 50000 2048` |
| Twice the limit is offered: writes carried, in percent of the most | 90 | 78† | **Missed** | `bench-overload M surge 40000 560000` |
| Five times the limit | 90 | 74† | **Missed** | `bench-overload M surge 40000 1460000` |
| Seconds from the end of each backlog until the p99 is as usual | 2 | 1† and 1† | Met | The same |
| **Failures** | | | | |
| `survivor`: its p99, in ms, when it is offered 250,000 writes a second | 13 | 3,000, 3,100, 2,600, 2,300 | **Missed** | `survivor` |
| Its rate and p99, with eight lanes in place of the default four | The same | 250,000† at 72 ms | **Missed** | `bench-profile M --lanes 8 --` and the flags of `survivor` |
| The same, in 12,000 groups | The same | 136,000† at 8,500 ms, **with 2,753 errors** | **Missed** | `CUT_AT=-3 bench-stampede M 12000 1 250000` |
| One of a site's two nodes dies under `peak` at 150,000: the stall, s | 2, and no error | 1.17†, 1.17†, 1.15† | Met | `bench-overload M kill 150000 b-node-0 --nodes-per-site 2 --lanes 2` |
| Seconds from that death until the p99 is steady | 3 | 2†, 2†, 2† | Met | The same |
| The p99 of groups that it did not hold, in the median second, over their usual | 1.5 | 1.0†, 1.0†, 1.1† | Met | The same |
| A site's only node dies: seconds until the p99 is steady. A cut under this load was not measured. | 3 | 7† | **Missed** | `bench-overload M kill 150000 b-node-0` |
| A cut under 12,000 busy groups of four shards: the stall, s | 2 | 1.76†, 2.03†, 1.98†, 1.98† | Narrowly met | `bench-stampede M 12000 4` |
| A cut, a heal under load, and a power loss of the survivor in mid-resync | Nothing lost | In sync 11.6 s after a cut of 6 s, with identical copies† | Met, for so short a cut | `bench-long-cut M 100000 6 12 1000` |
| The way back after a cut under writes that fill 82% of a slow link, over the least that the link allows | 1.5 | 2.35, 1.97, 2.20 in the simulator, and 2.1 in a single run of a lab, with trial builds of 0.5 | **Missed** | [The journal](the-long-cut.md) |
| **Resync** of scattered blocks from a cold disk | | | | |
| One node's percent of 2.5 Gb/s | 80 | 95†, 95† | Met | `bench-cold-resync D 14 37500 --bandwidth 2500Mbit` |
| The p99 of `peak` beside it, over its usual | 1.25 | 1.53†, 1.57†, 1.7† | **Missed** | The same |
| On 10 Gb/s: percent of fio's random reads. Resync joins adjacent blocks. | 70 | 116†, 99† | Met | `bench-cold-resync D 12 0` |
| Bytes on the link, over what changed: uniform, skewed, and with a crash. This ran in memory. | 1.1 | 1.02†, 1.02†, 1.02† | Met | `bench-resync copy --backlog 3s --pairs 1` |
| **An aged store** with one lane, overwritten twice. The first run had 8 GiB, and the second 4 and a trial build. | | | | |
| `peak`: the most carried, in percent of a fresh store's | 80 | 62†, 70† | **Missed** | `OVERLOAD=4s OFFERED=140000 DURATION=8s bench-aged D` |
| Its p99 at 70 to 90% of that, over a fresh store's, for seconds and not the target's five minutes | 1.25 | 12†, 1.5† | **Missed** | The same |
| Uniform writes: blocks stored, in percent of fio's | 100 | 91†, 111† | Met in the later run | The same |
| Sequential writes: percent of their share of the disk | 80 | 46† | **Missed** | The same |
| Uniform writes a second on XFS and on ext4, with 1 GiB | Alike | 65,000† and 56,000† | Roughly met | The same, with `FS=xfs` |
| **A node with the maps of 50 TB** and a long cut's dirty map | | | | |
| Seconds until it serves after a restart | 10 | 6.3† | Met | `bench-large-store D 50 30000` |
| Its memory, GiB | [14](../docs/dev/limits.md) | 6.2† | Met | The same |
| Its p99 over an empty node's | 1.25 | 1.7†. A node of 500 GB had 54† just after it was made, and 2.1†\* after a rest. | **Missed** | The same |
| **Snapshots and listings,** under `peak` at 100,000, on 1,000 volumes unless a row says otherwise | | | | |
| The longest write while 1,000 volumes get their first snapshot, ms | 50 | 11†, 18†\*, 62†\*, 36†\*, 7†, 6† | Met | `WARM_UP=2 bench-snapshots M hold 100000` |
| The p99 with 24 snapshots of each group while the oldest is deleted, over that with none | 1.25 | 0.92†, 0.90† | Met | `bench-snapshots M deleting 100000` |
| What an idle group's backup reads, over the blocks that changed | 1.1 | 1.0 | Met | The tests in `backups.rs` |
| The slowest listing with 12,000 volumes on 40 hosts, s | 1 | 0.30† | Met | `SNAPSHOTS=2 bench-listings M` |

## The bottleneck
The bottleneck is the CPU time of a write. At `00a81dec` the nodes take 45 µs of it and the gateways 29. The gateways' lanes are full, and the nodes' busiest are nearly so. The lab then uses 27 of the 32 cores, so more lanes alone cannot reach the target.
[Where the time goes](where-the-time-goes.md) has each role's cores and each stage of a write.
In 0.4, the slow fourth run at 100,000 lost no core to the hypervisor, and its cause is not known.

| Target | What holds it back |
|---|---|
| The p99 at 200,000 | At `00a81dec`, it is mostly the wait for the other site's node, whose p99 is 3.6 to 3.7 ms. The busiest groups are no slower than the others. |
| A survivor | Its one gateway and node do the work of both sites. The trip to the witness alone has a p99 of 13 ms or more. |
| Large writes on 10 Gb/s | The nodes' lanes, mostly with TCP and TLS |
| Resync, and an aged or large store | The hosts' syncs wait behind scattered I/O, on the one disk that both sites share. |

## Against earlier releases
The first version (`0d0fc5b`), 0.3 (`7fd818fd`) and 0.4 ran in turn, with 0.4's load generator. Each has its own lab and link, and the first has no TLS.
A cell has the writes carried a second, their p99, and the requests that failed or could not be sent within 10 s. These are single runs.

    BUILDS="0.1=FILE 0.3=FILE 0.4=target/release/twinsite" scripts/bench-series 9174 peak-25000 peak-100000 database mixed survivor

| Profile, and writes offered a second | 0.1 | 0.3 | 0.4 |
|---|---|---|---|
| `peak`, 25,000 | 25,000 at 7.13 ms | 25,000 at 11.0 ms | 25,000 at 3.43 ms |
| `peak`, 100,000 | 85,000 at 4,100 ms | 64,000 at 7,400 ms | 100,000 at 14.6 ms |
| `database`, 37,500 | 26,000 at 6,800 ms; 1,465 failed | 12,000 at 11,000 ms; 80,492 failed | 35,000 at 2.72 ms |
| `mixed`, 20,000 | 20,000 at 82.1 ms | 20,000 at 1,800 ms | 20,000 at 7.91 ms |
| `survivor`, 250,000 | 903 at 11,000 ms; 281,804 failed | 15,000 at 15,000 ms; 603,013 failed | 230,000 at 2,300 ms |

The rate of `database` is a mean over its bursts, so a short run is offered a little more or less. An overloaded release may carry less than it can at best.
**0.4 pays for its latency in CPU time.** It polls, so with both sites busy its nodes and gateways took 16 to 17 cores even at 25,000 writes a second. The earlier releases took 5 to 7.

![The p99 of peak on 3,000 volumes by the rate offered, for each release up to 0.4 and the floor](performance/0.4/peak.svg)

![Writes carried and their p99, for each profile and release](performance/0.4/profiles.svg)

## On separate machines
These are of an earlier commit of 0.4. They are single runs of 7 s of `peak` on 12,000 volumes, [on 24 virtual machines](../docs/dev/benchmark.md#on-separate-machines) of 8 cores, with disks in memory. Each had a node, a gateway and its part of the load.
The network ran through tunnels on those cores, and was as slow within a site as between them, at 1 to 3 ms. The hosts took 13 to 18 of the cores, and processors can differ by a factor of two.

| Writes offered a second | Carried | p99, ms | The floor's |
|---|---|---|---|
| 100,000 | 99,000 | 212 | 151 |
| 200,000 | 188,000 | 6,275 | 25 |
| 400,000 | 287,000, and 9,613 requests failed | 10,008 | 4,349 |

**So the target is missed there too,** though at 400,000 the floor also fell behind. At 200,000 mainly the busiest groups did, each of which is carried by one pair of nodes.

## The projections
Three hours apart at 250,000 writes a second leave 9.4 TB to copy, if 85% of the writes dirty a new block, as they did in the short cut above. Nothing has been run at this size.

| Writes a second after the heal | Time to be in sync on 10 Gb/s | From |
|---|---|---|
| None | 2.6 hours | [The link](../docs/dev/resync.md#how-long-it-takes), if four or more nodes read their disks at the measured speed |
| 100,000 | 4 to 5.5 hours | The link, and the short cut's 1.85 times its length |
| 250,000 | 16 hours or more | The link, of which those writes take 82% once they are mirrored |

In [the rules for sizing](../docs/performance.md#sizing), 40,000 writes a second for a node is 60% of what an aged store carried. In the example, a node gets 6,000 to 12,000 on average, with disks of 15 to 30 TB.
Data is written to the journal and then to the store, with direct I/O, and the index adds up to a quarter to the store's writes.
