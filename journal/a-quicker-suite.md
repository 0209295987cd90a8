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

## A search for tests that fail now and then
After [one failure in CI](bugs/new-a-new-node-keeps-a-cut-path.md), the 98 end-to-end tests that are new since 0.4.1 ran three times, and the other 518 that need a lab ran once, without the audit and the pass on etcd. The load was 80 to 120 on 32 cores.
The property tests of NVMe ran with 30,000 cases, and those of the journal and of crashes with 6,000. One run failed.

`a_deleted_snapshot_is_hidden_and_its_data_goes_with_its_last_clone` waited in vain for its clones to share their blocks. It then passed about 50 times, and a script of its steps 120 times, half of them with a process paused.
The first guesses were a checkpoint that rests too long, a resync that sends blocks twice, and a read that holds an old root. None showed.

The manager erases such a snapshot when a disk is nearly full, and a lab's nodes measure the machine's disk. On one of 252 GB that is below about 11.5 GB free. The machine had 14 GB a quarter of an hour later, and its free space at the time is not known.
With a shortage staged, the rebuilt copy took 64 MiB in place of 32, which the test would wait on for ever. So that is the likely cause, and the test's nodes now have small disks of their own.
**Other labs still see the machine's disk, so run the suite with more than a twentieth of it free.**

Two more faults were found without a failing test.
- `scripts/test` ended before its first test on a machine without Perl's `IO::Socket::SSL`, because the colons in that name spoilt the package's.
- The console may replace an element between the request that finds it and the one that clicks it. The harness now finds it again.

The next whole run failed in `in_memory_an_errand_makes_a_record_durable_and_a_read_is_answered_when_the_call_returns`, which the search had left out. With 16 copies at once it failed 160 times in 1,000.
It seemed to try 10,000 records, but left a checkpoint undone, so its small ring soon filled, and the journal's thread rightly took the rest. It now makes the checkpoints and waits for an errand, and failed in none of 2,500 runs.
So **run a new test that has threads in many copies at once**, and not only many times. Sixteen other sets of such tests passed 7 to 13 runs each that way.
