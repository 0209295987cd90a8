# All tests run from one pool of cores

## The problem
`.ci/run` took 41 minutes on 32 cores. Cargo ran the test binaries one after another, then the etcd pass, and stopped at the first
binary that failed. Three semaphores limited the labs, each within one process, and the end-to-end tests had four labs on any machine.

## Options
Only the last was built.

- **Larger semaphores.** Each binary would still end on its slowest test, and two runs on one machine would not see each other.
- **A runner of our own**, ordered by recorded times. It would repeat nextest's listing, filters, time-outs and reports.
- **nextest alone.** It counts the cores of one run. Plain `cargo test`, `twinsite-audit run` and a second checkout would be unlimited.
- **Pinning tests to cores.** The daemon and the link look at how many cores they have, so this would change what is tested.
- **nextest, and a pool of file locks under it (chosen).** A lab takes two cores. A sweep of the simulator takes eight, where it ran
  a thread on every core. The audit's three heavy scenarios take eight, where they had the machine: a stampede averaged about two.
  `--strict-timing` keeps the former shares.

nextest cannot run a test twice with different settings. So `scripts/test` enters two binaries again in its list, behind a wrapper that
sets the catalog. The order is by kind of test, not by recorded times, so there is no list to keep.

## Numbers
Both runners list 1,686 tests, and 165 + 7 again on etcd. One whole run, from an export without git, had `--cores 16` on a machine of 32
that other builds and tests kept at a load of 38 to 161 (median 63). **All 1,858 passed, in 34 min 28 s**, of which the build took 2 min 42 s.

| Tests | Count | Cores each | Core-minutes |
|---|---|---|---|
| Sweeps, heavy scenarios, random claims | 18 | 8 | 104 |
| End to end | 212 | 2 | 119 |
| The same on etcd | 165 | 2 | 168 |
| Audit, with etcd | 83 | 2 | 67 |
| Known issues | 22 | 2 | 17 |
| The rest | 1,358 | 1 | 31 |

These times include waits for cores that other runs held, most of all in the etcd pass, whose tests took 72 core-minutes in the first pass.
Divided by 32, and with the build, that projects to 15.5 minutes with that figure, and to 18.5 with the table's. **Neither was measured**, and
nor were 16 labs at once. The longest test, `stampede_12000_groups`, took 273 s, and is among the first to start.

The etcd pass looked twice as slow as the first. The holders of the locks showed that it was queueing behind other runs.

## Costs
- nextest is built from source where it is missing.
- The 20 minutes after which a test counts as hung include its wait for cores. Its lab is taken down only when the run ends.
- The pool does not count compilers, or tests of one thread.
- The pool is in `audit`, because that crate may depend on no other.
- `.ci/unchecked-scripts` names the scripts of 0.3, since a shallow clone cannot ask git which are new.

## One scripted cluster
`protocol`'s suites `lost_sectors`, `omission` and `trust` each had a cluster. All are now in `tests/histories`, on one.
To show that no history changed, the time of every poll and a hash of what it sent were recorded before and after. They were the same
in all 281 tests of the two large clusters that poll a machine. The three tests of `trust` did change: a message takes 5 ms where it arrived at once,
and a machine is polled every 5 ms, not 25. `exposure.rs` and `blank_copy.rs` still drive one node and one witness by hand, to look at single messages.
