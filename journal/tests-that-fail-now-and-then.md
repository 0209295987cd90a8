# Tests that fail now and then

**Problem.** CI refused two submissions for three tests that seldom failed, and two more had failed once each. A review then listed patterns that might fail next.

## The five failures
| Test | Cause |
|---|---|
| The console's search after a reload | [A browser ignores quick changes of the address](bugs/T4-console-forgets-what-was-typed.md). |
| The package | [A process outlived the removal](bugs/T5-removed-package-leaves-a-process.md), as far as could be staged. |
| The order of resyncs | [The next group took the cap](bugs/T6-next-group-takes-the-cap.md). |
| `command settle` on etcd | [A replaced manager gave the wrong status](bugs/T7-settle-fails-at-a-replaced-manager.md). |
| A new node behind a cut | [It noticed the cut late](bugs/new-a-new-node-keeps-a-cut-path.md), which had been fixed already. |

All five were bugs of the product. **The wrong guess was that a busy machine caused them.** The first two need a fast one, and the third depends only on which lane ticks first.
So a test that passes beside load has not been shown to pass on an idle machine. Where it can be done, a test should meet its race every time, as the first two now do.

## The runs
The load was 45 to 150 on 32 cores. About half of the labs were on the disk, and the rest in memory. The project's own crates were less optimised than in CI. No run was made on an idle machine.

| Tests | Runs of each | Failures |
|---|---|---|
| The 16 other tests on real processes that came with `059b765c` and have stayed, with the audit's `paths_break_under_shared_writes` among them | 20 | None |
| The five above, once they were fixed | 20 | None |
| Five that came with the fixes of repeats and of NVMe hosts | 20 | None |
| The replacement of a witness | 20 | None |
| Fourteen with an upper bound on time, a sleep, a short timeout, a browser or a demand for no errors | 6 | None |
| 31 scripts of known issues and of fixed bugs | 3 | None, and each open bug showed at its first staging |
| `disk_within_its_limit_fails_large_writes` | 8 stagings | Its bug was absent in 4 |
| `twelve_thousand_groups_are_imported`, with an unoptimised manager | 4 | 3 |
| The same, with the manager optimised as in CI | 10 | None |

The slow disk can just clear the 192 MiB that its script queued, so that test would have failed in about one run of sixteen. With 384 MiB the bug showed in all of 20 stagings, and the control had no error.
The import gives up after 20 s without progress. An unoptimised manager had used 30 s of CPU by then, so that is taken for starvation, and was not traced further.

## The patterns
| Pattern | What was done |
|---|---|
| Fresh seeds for property tests | `scripts/test` fixes the seed. Plain `cargo test` still draws one. |
| A short timeout with exact words | In the witness's test the command must fail every time, and is repeated until it gives the expected reason. |
| A port that is freed and then used | The browser's harness holds the port until the driver has it. The tests of joining use port 7400 on an address that they draw from about 65,000, and stay. |
| A guest that runs all three sites | Its clock counts instructions, and it waits for every process before it creates a group. |
| Upper bounds on time | They stay, since they are what those tests check, and to excuse a stall would loosen them. The one in the gateway's `points` is on a paused clock. |
| Sleeps | In `claiming` and `late_writes`, one that is too short only stages less, and cannot fail the test. In `backlogs` and `doctor` it is the time that the product is allowed, so a wait for the event would be a wider limit. |
| No error allowed | Those assertions stay. A stall of the machine that outlasts a request's deadline would fail them. |

The five scenarios of the audit that [broke P13 over NVMe](audit-results.md) need `--nvme`, which CI does not use, and were not run again. Its one scenario over NVMe has a single fault at a time.
