# A quicker suite

## The problem
`scripts/test` took 25 minutes on 32 cores, and every change waits for it. The aim is 14, with no change to any fault test's seed, limit or workload.

## Where the time went
Each test of `9a8089a6` ran once under a wrapper that adopted its lab's processes, and so could count their CPU time. The machine was busy, and the wall times include waits for the pool. The pass on etcd was left out.

| Tests | Count | Minutes of wall time | Core-minutes used | Cores used | Cores taken |
|---|---|---|---|---|---|
| End to end | 463 | 123 | 82 | 0.66 | 2 |
| Audit | 84 | 38 | 61 | 1.6 | 2 or 8 |
| Scripts | 70 | 25 | 10 | 0.4 | 2 |
| Sweeps | 27 | 12 | 63 | 5.1 | 8 |
| The manager's own | 215 | 18 | 1.6 | 0.09 | 1 |
| The rest | 1,700 | 35 | 20 | 0.6 | 1 |

A cold build took 60 core-minutes more. So most of the run was cores that were set aside for labs that waited.

## What was tried
| Step | Effect | Kept |
|---|---|---|
| A scripted lab takes one core, on machines with eight or more. | It sets aside 148 core-minutes less, by the table. | Yes, but the disk allows only 16 at once. See below. |
| The second pass on etcd keeps only the tests that touch the catalog. `--all` runs the whole pass. | 55 end-to-end tests in place of 385 | Yes |
| Tests without a lab run beside the scripted labs. | They no longer queue behind the labs. | Yes |
| Guests start before the sweeps. | The longest takes over four minutes, and no longer ends last. | Yes |
| The manager at `opt-level = 1` | Building it and the binary took 268 s of CPU time in place of 335. | No. It gains under 3% of the build. |
| The manager at `opt-level = 0` | 51 s | No. The tests with 12,000 groups would then run another program than ships. It suits a checkout in which one only edits the manager. |
| Labs in memory | Not tried | No. A folder in memory takes another write path. |

The guess was that `opt-level = 1` would save a minute. Nearly all of the cost comes with the first level.

## The disk was the next limit
The feared cost of 32 labs at once was missed leases. In a whole run beside other work, at a load of 80 to 166, none was missed, and two tests failed by [a race of their own](fault-model.md#an-old-sector-that-was-the-newest).

A second run had the machine nearly to itself for its last third. Its short labs then wrote 500 to 700 MB a second, and the cores waited for the disk for over half of the time. The suite writes about 240 GB in all.
Two nodes took 8 s to start, so a host's handshake was refused, and `an_empty_catalog_deletes_nothing_and_a_backup_restores_it` failed. That run took about 20 minutes.

The next try, `9ef7d093`, kept them to 16 but ran them from the start, beside the sweeps and the stampedes. With two other labs on the machine, a node took 2.7 s to start, and rightly counted as lost in a test that allows 2 s.
That test, `nothing_moves_for_a_site_that_is_down_or_a_node_that_only_the_manager_misses`, now stages again if that node counted as lost, which must be at least 2 s after its site was started. A first version went by the length of the start, and a review found that it excused other moves too.

So at most 16 scripted labs run at once, after the heavy tests, as before. **The aim of 14 minutes is missed.** Only the steps together were timed.
What is left to gain lies in the 177 MB that even an idle lab writes.

## Scripts that could not fail
38 scripts of known issues only printed their outcome, and any script passed if it could not stage its fault. In the run above, 36 of the 38 showed their bug, so few depended on a race at all.
An open bug must now show within four stagings, and a fixed one must be staged and absent at the first.

- `rolling_restart_fails_a_long_write` rarely wins its race. It is deleted, since a unit test has the same row.
- `node_outgrows_its_memory` took 924 MiB of 976, and has once taken 991. It is now a guard at a quarter above the allowance.
- `slow_disk_fails_hosts` could not be a guard while the sound copies lay on the machine's own disk, which may be slow too. They are now in memory.
