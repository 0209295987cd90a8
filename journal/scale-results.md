# The runs on 100 machines and as 1,034 nodes

These were made for 0.2. [docs/dev/scale.md](../docs/dev/scale.md) has what follows from them.

**twinsite has not been run on 1,000 machines.** We asked for them twice, and once for 256, and got none. The most that
it has run on is 100. On those it also ran as 1,034 node processes, eleven to a core. That gives the witness, the manager
and the gateways as many peers as 1,000 machines would, but not as many network paths, and it starves the nodes.
**On `eb06d6f`, the latest code to be tried, that run did not carry its load.**

Each run had 12,000 volumes of 800 TB in 600 groups, with two copies a site. The sites were 2 ms apart and 10 ms from the
witness. The machines were virtual, and their traffic went through tunnels on their own cores. Each column is a single run.
Speeds vary by twofold or more between sets of machines, so **the columns do not compare the commits**. CPU is a share of one core.

| | 10 machines* | 100 machines | 100 machines | 1,034 nodes | 1,034 nodes |
|---|---|---|---|---|---|
| Commit | Older | `4f442b9` | **`eb06d6f`** | `4f442b9` | **`eb06d6f`** |
| Nodes | 6, of two cores | 94, of one core | 94, of one core | Eleven on each of 94 | Eleven on each of 94 |
| **Forming**: from the start until the manager hears all | | 0.3 s | 0.2 s | 2.2 s | 2.7 s |
| Then the import, and `wait in-sync`, which takes a second at least | 0.9 s, 1.3 s | 0.9 s, 1.3 s | 1.4 s, 1.3 s | 3.4 s, 1.3 s | 11.5 s, 1.5 s |
| `status --json` | 28 ms | 14 to 18 ms | 18 to 49 ms | 21 to 29 ms | 43 to 45 ms |
| **An idle node**: CPU | 0.8 to 2.5% | 0.6 to 2.6%, median 1.1% | 1.5 to 3.1%, median 2.5% | 0.5 to 1.6%, median 0.7% | 1.2 to 2.4%, median 2.0% |
| Memory before any load | 57 to 72 MiB | 43 to 57 MiB | 37 to 43 MiB | 39 to 51 MiB | 35 to 49 MiB |
| Connections | 13 to 17 | 23 to 33 | 23 to 33 | 15 to 21 | 15 to 21 |
| **The witness**: CPU idle; under load and faults; its busiest second then | 1%; 5%; 16% | 3%; 8%; 44% | 9%; 15%; 41% | 14%; 30%; 52% | 49%; 55%; 82% |
| Most memory; connections | 60 MiB; 13 | 129 MiB; 189 | 55 MiB; 189 | 749 MiB; 2,069 | 103 MiB; 2,069 |
| **The manager**: CPU likewise | 1%; 5%; 14% | 2%; 7%; 21% | 5%; 14%; 59% | 15%; 36%; 91% | 35%; 72%; 94% |
| Most memory; connections | 120 MiB; 9 | 121 MiB; 99 | 134 MiB; 99 | 139 MiB; 1,040 | 165 MiB; 1,040 |
| **Writes**, p50 and p99, faults included | | 4.5 and 34 ms | 9.2 and 67 ms | 24 and 716 ms | 120 and 2,336 ms |
| **A node is lost**: the slowest request then | 1.2 s | 1.1 s | 1.6 s | 1.2 s | Hidden by the overload |
| All in sync again | 6.5 s after its restart | 18.5 s, with 28 copies rebuilt elsewhere | 19.2 s, with 28 | 21 s, with 3 | Not before the cut |
| **The link is cut** for | 11 s | 35 s | 20 s | 15 s | 15 s |
| The slowest request then | 1.4 s | 1.1 s | 1.2 s | 1.3 s | 3.5 s |
| All in sync after the heal | 12.7 s | 4.5 s | 8.2 s | 18.7 s | **Not after 83 s**: 596 groups of 604 |
| **The longest stall of the whole run** | | 1.3 s | 1.6 s | **2.8 s**, during resync | **27 s** between a volume's good writes |
| Copies dropped out with no fault | | Six times in 3 minutes | Never, in 80 s | Every few seconds | All the time, under load |
| Errors at the preferred site | | None in 898,696 requests | None in 898,696 | None in 449,674 | **2,014** in 538,984 |

\* An [earlier run](separate-machines.md#scale), with half the load. The others' rebuilds include the 15 s for which the
manager was set to wait for a lost node. Beside `eb06d6f` a probe of the network ran on every machine, and its latencies are those of the slowest gateway.

**No run gave a wrong answer.** Afterwards `group verify` found the four copies of every group identical, except in the last column: there
it got through 386 groups in the time allowed, 32 of them with copies missing, and found no difference. The audit, which recorded four
groups at both sites, found no wrong answer and none later than 10 s.

## What was missed
- **Service with 1,034 nodes.** On `eb06d6f` the nodes lost their leases as soon as the load began, before any fault, and requests took
  up to 8.8 s. The machines were 78% busy when idle and 91% under load, counting 19% that their hosts took away. `b7341df`, from before the last changes,
  [failed alike on those machines](a-thousand-nodes.md#a-second-try). So we blame starvation, which [has the same effect on 44 nodes](bugs/H23-senseless-record.md), but only 1,000 real machines could prove it.
  The better run, on `4f442b9`, missed the target of a 2 s stall too.
- **An idle node under 2% of a core.** The busiest nodes missed it in four runs of the five, and most nodes on the 100 machines of `eb06d6f`.
- **No drop-outs without a fault: not shown.** That network at times [holds packets for a second](blips.md), which `eb06d6f` is designed to tolerate.
  But the probe saw no such silence during its run on 100 machines, so that run did not test that fix.
- **A heal that leaves some paths down.** In a rehearsal on `b7341df`, two machines could not reach parts of the other site for up to 100 s after the heal. The 45 groups
  that used those paths waited for them, three of them current at one site only. See [limits.md](../docs/dev/limits.md).

## To repeat it
Write the files with `scripts/deploy-files` (these runs had `JOURNAL_BYTES=67108864 REPAIR_AFTER_SECONDS=15`), start every process at
the same moment, and import the volumes. The witness, the manager and two gateways a site each had a machine of four
cores. Beside each gateway run, on a quarter of the volumes, of groups that prefer its site:

    twinsite bench --nbd a=127.0.0.1:10809 --volume g4-0,g4-1,... --rate 1500 --volume-skew 0 --volume-size 1MiB \
        --warmup 0s --duration 150s --allow-errors --json

That is 6,000 requests a second in all, nine in ten of them writes, to the first MiB of each volume. So resync had little
to copy, and its times say nothing of terabytes. Run `twinsite-audit record` on eight other volumes, and `status --json`
twice a second. With 1,034 nodes the load lasted 90 s (75 s on `4f442b9`), and a process was killed where the others lost a machine.
