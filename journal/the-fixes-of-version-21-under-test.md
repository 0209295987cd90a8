# The fixes of version 21 under test

Three independent tests tried `059b765c`, and five independent reviews tried the fixes that followed. Each find was shown on the real programs, repeated, and absent in a control.

## What was found
| By | Finds | Of what kind |
|---|---|---|
| A test of the core, with a recorder and a model | 1 | An NVMe repeat was bounced without end. |
| A test of clients | 7 | New NVMe writes failed after a reboot, zeros without a hole failed, and the hook and the keeper misjudged guests in five ways. |
| A test of the operator's tools | 5 | The upgrade from `342a106d` shut out NVMe hosts. A restored, adopted or old catalog lost attachments, an undeletion, a fence or a group's encryption. |
| A review of repeats | 4 | Commands outlived an abort, and deallocations starved writes. Two were new: an endless bounce, and failed writes after a clean restart. |
| A review of hosts' identity | 5 | A second machine wrote after the finalising, and readers of snapshots still changed images. |
| A review of splits | 4 | A loser wrote on in two ways. A node's death newly fenced sound members. |
| A review of erasure | 6 | Backups newly left out some volumes. Snapshots still gave way for nothing. |
| A review of guests | 5 | A fenced run newly took its disk back, and the upgrade spoilt some saved memory. |

None of the three tests lost an acknowledged write. The bugs' own files have the fixes, and [the known issues](../docs/dev/known-issues.md) have what remains. The fixes that answered the reviews have had no review of their own.

## What the reviews teach
Every fix of some size brought a new bug, although its own tests and the simulator passed. Most lay at the upgrade: a rule that needs a stored fact met a process, a volume or a guest from before that fact was stored.

## Tests that became less strict
A review of the changed tests found these. They are yet to be made as strict again.

- The simulator's check of fences now excuses the fencing of any grant with company whose site was ever lost, where it wanted a seat and a rival's write.
- Its ordinary clients are always anonymous in calm weather, where half had grants.
- The histories of brief splits run only at version 20.
- The model of guests' lives always takes a plugging run for the latest, so it cannot see an older one take a disk back.
- One test of a resync's order awaits the first group over 1 MiB, which outlasts the hosts' writes.

## Speed
`3a761f29` ran in turn with `342a106d`, three times each, on one machine of 32 cores with disks in memory. Each used its own load generator. No read was wrong.

    scripts/bench-profile /dev/shm -- --profile peak --volumes 12000 --span 2MiB --warm-up 5s --rate 400000 --no-floor --duration 20s
    scripts/bench-profile /dev/shm -- --profile peak --volumes 12000 --span 2MiB --warm-up 5s --rate 200000 --duration 15s
    scripts/bench-series 1 shared-journal

| Load | Measure | `342a106d` | `3a761f29` |
|---|---|---|---|
| 400,000 offered | Writes a second | 126,842, 218,527, 217,940 | 233,348, 262,909, 203,495 |
| | CPU µs a write | 139.3, 93.6, 93.4 | 83.3, 74.8, 83.4 |
| | Failed requests | 213,405, 21,296, 15,396 | 0, 0, 20,968 |
| | Cores that the hypervisor withheld | 0.27, 0.10, 0.13 | 1.74, 0.99, 5.41 |
| 200,000 offered | CPU µs a write | 102.7, 102.0, 101.9 | 95.5, 95.6, 95.8 |
| | p99, ms | 8.30, 8.30, 6.32 | 5.30, 14.27, 6.84 |
| | The floor's p99, ms | 2.74, 2.46, 2.93 | 3.09, 17.12, 2.79 |
| A shared journal | CPU µs a write | 185.1, 184.8, 184.4 | 184.3, 184.6, 184.3 |
| | p99, ms | 2.93, 2.36, 2.24 | 2.52, 2.31, 2.64 |

The ranges of the rates overlap, so only the lower CPU time is established.

The fixes alone were measured by the second command without its floor, with `323ae314` in turn with `059b765c`.

| Measure | `059b765c` | `323ae314` |
|---|---|---|
| CPU µs a write | 111.8, 95.6, 95.3 | 96.2, 96.4, 95.2 |
| p99, ms | 9,941, 5.94, 5.82 | 11.98, 7.27, 5.53 |
| p99.9, ms | 11,014, 8.34, 10.3 | 62.9, 21.5, 13.2 |

The very first run fell behind its rate, for a cause that is not known. The fixes cost no CPU time that can be measured. They may have lengthened the tail, which three runs cannot settle.
