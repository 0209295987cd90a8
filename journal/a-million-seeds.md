# The campaign for 0.4

The aim was a million fresh seeds, over all modes and with groups of up to eight shards. [simulator-checks](simulator-checks.md) has the earlier campaigns.

## The count
**The aim was missed.** 342,520 seeds ran, from 1,100,000,000 up, in 6.7 core-hours. A million take about 20. Batches took the modes and families in turn, and 31,850 seeds had `--lanes 4` or `8`.

| Commit | Seeds | Failed |
|---|---|---|
| `8cf4d705` | 60,030 | 0 |
| `f11de363` | 39,920 | 0 |
| `fadfc7ac` | 75,340 | 2 |
| `9a4887f6` | 45,800 | 0 |
| `77922c52` | 40,710 | 0 |
| `5cd994eb` | 75,930 | 0 |
| `76d7e265` | 4,790 | 0 |

The campaign then went on to 438,760 seeds, on `76d7e265` and `8961e596`. One more failed, and has not been traced: in 1100379195, a large write took 0.53 s at a departure.

## Making seeds cheaper
The profile is flat. The largest single costs were copying (9%), the allocator (10%), checksums (5%), and recovery, which decoded each zero of a checkpoint's padding as a step (4 to 8%).
These are CPU seconds on one thread, of single runs side by side on a busy machine. Each column has the same number of events in every row.

| Build | 200 seeds | 40 with `--lanes 4 --snapshots --restores` |
|---|---|---|
| `--profile sim` at `8cf4d705` | 17.0 | 11.4 |
| `f11de363`, here with frame pointers | 16.3 | 9.1 |
| The same, profile-guided, with fat LTO, `-Ctarget-cpu=native` and `MIMALLOC_PURGE_DELAY=-1` | 10.1 | 6.6 |

The second row skips padding at once, uses mimalloc, sorts the agenda by one number, hashes the counts of coverage, and looks for long messages only on paths that carry any. They were not timed one by one.
They gain little on plain seeds. The third row keeps every assertion, and was used for the campaign. It needs `llvm-profdata` and a second build, so the tests do not use it.

## Stricter checks
**One poll a turn.** The simulator polled a machine until it had no backlog, and never asked a witness for one. It now polls once, and again after up to 1 ms, so events and faults can come between.
Two groups never fill a turn of 256, so one turn in twenty has room for one group or none. The tests of flow control have no such turns.

**`Ended`.** Any rollback that was ordered and not completed used to excuse it for good. So did a completed one after any promotion, or for any guest for which the manager had vouched.
Now the volume's own shard must have logged the rollback's commit. The guest must have begun before that shard served again, or its voucher must name an older fence than the shard then had.
The new planted bug `EndOnAbort`, which the old rule excuses, fails 5 of 48 seeds. After a promotion, guests from before its first service are still excused.
Looking for the kept snapshot in the status raised false alarms in 13 of 400 seeds, since the simulated operator may delete it in the same commit.

**`--starved`** gives processes the event by which they learn that they have waited for a core. No seed had had it.

## A second reading of three earlier changes
| Change | Verdict |
|---|---|
| P9: a lost sector that a rollback or a clone has inherited (`0f47ac0b`) | Stricter. It was excused for good, and now only until a later write. A rollback that never completed still excuses it for good. |
| P11: blocks that a snapshot does not share (`0f47ac0b`) | Stricter. The earliest time is taken over a subset of the same rollbacks. |
| The fuzzer's `Withdraw` and `Repeat` (`0f47ac0b`, `546a24f4`) | As strict. Either now replaces any `Progress` about half of the time, where the message's contents used to choose. Every old input can still occur, and no assertion has changed. |

## Failures
None lost a write or gave a wrong answer. Any change reshuffles a seed, so replay each on its commit.

| Seed | Cause | State |
|---|---|---|
| 1100109636, `--snapshots --restores`, `fadfc7ac` | A site left with a rollback prepared in both shards. A promotion would finish it, but the checker judged the image without it. | Fixed in the checker, which spares a promoted image only the rollback that it has prepared. The seed has the same events, and passes. |
| 1100144971, `--lanes 2 --witness-lanes 3 --limits --upgrade`, `fadfc7ac` | A read waited out an outage, a limit held its volume for a moment, and a second outage followed. Its error came after 10.3 s. | Open. `try-limit-keeps-age` counts the first outage. By our reading a limited host's whole queue could then fail after one long outage, which is worse than a late error. It was not run. |
| 39, `--lanes 8 --scenario slowness`, `9a4887f6` | One lane's paths dropped large packets, but carried none for about 6 s. The checker wanted the stalls over within 10 s of the fault. | Fixed in the checker. The bound of 2 s begins no sooner than 9 s after the first drop, as the demand for the removal did already. Errors count as before. |
| 501, `--lanes 2 --scenario slowness --strict`, `f00e5615` | The link dropped large packets. Its paths were found one after another, in 9.3 s, and requests failed at the winner. | It failed 1 of 1,200 such seeds, and none of 3,000 with one lane. [Fixed](bugs/new-wrong-mtu-found-path-by-path.md). |

An independent reading found the first change to the checker sound. It found the second looser in those 9 s, and in keeping with docs/promises.md.

While crowded turns still drew random numbers in the tests of flow control (`fadfc7ac`), seed 0 of `a_busy_group_on_a_disturbed_path_waits_little_longer_than_a_light_one` gave the busy group a p99 of 440 ms against 92 ms.
Without those draws, 24 seeds give at most 142 ms against 93 ms, and exactly the same figures with one poll a turn as with many. The draws were [not the cause](bugs/new-loosened-tests-of-flow-control.md).
