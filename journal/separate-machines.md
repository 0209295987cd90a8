# The audit on separate machines

The lab shares one kernel, one page cache and one clock, so its [power loss](power-loss-as-kill.md) is an imitation. These
runs used separate virtual machines, where a power loss drops what was not synced and closes no connection.

## Method
`scripts/deploy-files` wrote the settings. The sites were 2 ms apart and 10 ms from the witness, whose machine also ran the
manager. Each site had a machine for its gateway. One more machine, which no fault touched, ran `twinsite-audit record`
against both gateways, so that the record has one clock, and polled `status`. A throwaway script then added those
answers to the history, with the duties that each fault implied, for `twinsite-audit check`. Broken
connections were excused only around the times when that gateway was paused or lost power.

| Promise | How it was checked |
|---|---|
| P1, P4 | Each group is read whole at both sites at the end, and must hold every acknowledged write. |
| P2 | During cuts and site losses, `at_risk` must lie within what the clients saw acknowledged. |
| P3, P8, P9 | Every sector's history must be linearizable. Two groups refuse to forward, so each site's own copy is read. |
| P5, P7 | During a partition at most one site may serve a group, and an isolated one may acknowledge no write. |
| P6 | No volume may go 10 s without a write while it owes service, and a running gateway must answer in 10 s. |

Not checked here: P4 on a copy whose resync was cut short, which takes a promotion, nor old disks or the catalog on etcd.
A virtual power loss keeps direct writes and tears no 4 KiB block, and heavy writing saves some data early, so it is kinder
than a real disk. Traffic ran through tunnels on the machines' own cores, and processors differed by up to twofold.

## Faults, on 10 machines
Build 0537f94, three two-core nodes a site, and 16 MiB journals. Of five groups, two had two copies a site and one had two
shards. All but the first run added `--scatter 128`. **No promise was broken.**

| Run | Faults | Requests | Written | Longest stall while service was owed |
|---|---|---|---|---|
| 1 | Link cut both ways and one way; a site cut off, and one only mute; all three apart; the witness cut off; a node cut off; a node and a site paused; power loss of a node and of a site | 697,584 | 2.8 GiB | 1.17 s |
| 2 | Power loss of everything 8 times, once in recovery and once in resync; of a node; of a site, again as it resynced, and then of the survivor; a cut | 647,594 | 7.1 GiB | 1.03 s |
| 3 | A node destroyed and replaced with an empty disk; power loss of it while it was rebuilt, and then of the other site | 689,100 | 7.9 GiB | 1.02 s |
| 4 | Power loss of everything 12 times, at random moments | 396,249 | 4.5 GiB | None owed; writing again within 1.91 s of each restart |

Afterwards `group verify` found all copies alike, and no process had logged an error or exited by itself (the destroyed
machine's log was read only up to the end of run 2).

## Scale
12,000 volumes of 800 TB in 600 groups, with two copies a site. `twinsite bench` sent 3,000 verified requests a second to one
volume of every group, at its preferred site, while the audit recorded four groups at both. The build was 978442f with
the series around f8c2ecf, "Tune resync's throttle on a model of the link and on busy hosts". CPU is a share of one core.

| | 10 machines | 100 machines |
|---|---|---|
| Nodes | 6, of two cores | 96, of one core |
| Import; then `wait in-sync`, which takes a second at least | 0.94 s; 1.25 s | 0.97 s; 1.25 s |
| `status --json` | 28 ms | 52 and 60 ms |
| Idle node: CPU | 0.8 to 2.5% | 0.8 to 2.9%, median 1.8% |
| Idle node: memory, before any load | 57 to 72 MiB | 44 to 54 MiB |
| Idle node: connections | 13 to 17 | 27, before a gateway had connected |
| Witness: CPU idle; under load and faults; its busiest second | 1.0%; 4.9%; 16% | 4.1%; 6.7%; 18% |
| Witness: most memory; connections | 60 MiB; 13 | 117 MiB; 193 |
| Manager: CPU likewise, with `status` polled twice a second under load | 0.6%; 5.3%; 14% | 3.9%; 9.6%; 22% |
| Manager: most memory; connections | 120 MiB; 9 | 110 MiB; 99 |
| A node loses power for 6 s: longest stall | 1.20 and 1.11 s | 0.98 s |
| All in sync after its restart | 6.5 s | 2.9 s |
| Link cut for 11 s: longest stall | 1.38 s | 1.11 and 1.05 s |
| In sync after the heal | 12.7 s | 574 groups in 6 and 3 s; all in 49 and over 22 s |
| Every node loses power for 2 s: longest stall; in sync after the restart | | 3.9 s; 2.8 s |

The benchmark got no error. The last groups at 100 machines waited for two machines whose tunnels stayed down after
each heal; a plain TCP connection from one of them failed too. An idle node is at the edge of its 2% here, and some are over it. The witness
and the manager each took about 0.035% more of a core for each idle node, which would be a third of a core at 1,000.

## What it found
**Resync starves where round trips vary.** Under load, groups with two copies a site and 256 MiB of data stayed `degraded` for
over a minute, though further faults fell in that time. So a node was restarted on an empty disk with no load at all, where bare TCP carried
257 MB/s between the sites:

| Build | Across the link | Within the site |
|---|---|---|
| 0537f94 | 23 MB/s | 4.5 MB/s |
| That of the scale runs | 5 MB/s | 0 to 9 MB/s, after a faster start |
| The same, with the throttle's `TARGET_MIN` at 1 ms instead of 150 µs | 140 MB/s | About 230 MB in under 2 s |

The throttle takes the hosts' own delays for a queue on the link. The larger target was not kept, because what it costs
live writes was not measured.

**`status` calls groups `unavailable` for a moment while their copies are admitted**: up to 121 of 600 at once after a heal,
when the benchmark saw no error.

## Our own mistakes
- In run 2 some volumes took no write for 25 s, which looked like a stall. The audit's clients were waiting on connections to a
  gateway that had lost power, so several power losses met little load. They now send keepalives, and run 4 was added.
- The first benchmark at 10 machines reported 12,743 reads of zeros. We had started the next one, which zeroes the same
  volumes, before it had finished reading back. Alone, with the same seed and fault, it found none wrong in as many reads.

**Since then** the larger target applies within a site, and across the link while no mirrored write has passed through the
node for 5 s. A node with about 680 MB, emptied on an idle deployment of two nodes a site, was in sync again 3.6 s after it
started. Across the link and under load the starvation remained until [lulls](lulls.md), which have been measured only in the lab.
