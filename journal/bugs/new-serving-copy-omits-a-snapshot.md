# A copy said that it served before it listed all of its snapshots

**Found by** the simulator, with `--lanes 4 --snapshots --restores --seed 7101002988` on `38bcd1ba`, in a campaign of 46,805 fresh seeds.

**How it showed.** A promoted copy reported that it served, without a snapshot that had been confirmed before the split. By the code, a manager that gets that report lists the snapshot as given up until the next, and after a restore forgets its name. It has not been shown on a lab.

**Cause.** A copy lists what it has committed. A new view commits the entries that it inherits only a moment after it has its leases.

**Fix.** A copy reports that it waits until it has committed every inherited entry other than a write. That covers volumes, fences and locks too. Requests are served as before.

**Test.** `a_survivor_that_says_it_serves_lists_the_snapshot_that_it_has_inherited`.

**The campaign's other seven failures** were the checkers'.

| Flags | The checker said | Why it was wrong |
|---|---|---|
| `--upgrade --snapshots --restores --seed 7103001162` | Diverged data was not saved | The write had been replaced in the promoted image. The checker thought that a rollback could have brought it back, although no shard had logged that it takes place. |
| The same with `7103001801`, and five others | A full disk refused a request without data | Each was a trim of part of a block in a group with snapshots, which needs room. Only such a trim is now excused. |
