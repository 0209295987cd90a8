# Two seeds and three scenarios that had failed once

The seeds were replayed on `a975e638`, where both still fail. None of the five shows a new bug.

## `--seed 5530905928 --strict`: a copy out of order
Site a stops together with its clocks, and is removed. Site b acknowledges write 33. Site a wakes behind a cut, still believes in its leases, and logs write 45, which it cannot commit.
With `--strict` the checker judges that disk with its whole tail, which has 45 and not 33.

Nothing has been promoted by then. A promotion would cut that tail by what the witness or the manager knows of the removal. Without `--strict` the checker does the same, and the seed passes.
If both have forgotten, this is `known_issue_a_late_write_is_promoted_if_the_survivor_and_the_witnesss_disk_are_both_lost`, which takes four faults.

## `--seed 5510900610 --lanes 4 --witness-lanes 2 --snapshots --restores`: diverged data not saved
This is a false alarm. Both sites have write 11. Site b logs a zeroing of its sectors, which fails for the host, and goes on alone. A rollback brings write 11 back.
Site b's disk then goes back to between the zeroing and the rollback, and is promoted with `--accept-older-image`. So the promotion gave up the rollback, which site a never had. A host's later zeroing replaced write 11.

Printing the verdict of `forgive` in `check/p2_diverged.rs` confirmed that it takes the zeros for overwritten by that rollback. `is_stale` covers such a case only if the later write was acknowledged.
The checker has not been changed, since that would widen an excuse with no seed of today's code to test it by.

## Three scenarios on a starved machine
Their first record is in [audit-results.md](audit-results.md), under seed 10201.

**`restart_without_link_one_whole_log`** lost writes because it promoted a site at random, with `--accept-older-image`, after a long pause had cost a node its witness. That record already traces it to the known issue in which `status` calls
both images of unknown age. It takes four faults, and is still open. One more run with that seed passed, at a load average of up to 90.

**`mix_two_copies_standby` and `mix_three_shards_standby`** had late answers, and the recorder was suspected. Each was run once with only the recorder starved: for 70 s it was stopped for 0.12 s after every 2 ms, which is the turn that it had then.

| Scenario | Requests of over 10 s | The slowest |
|---|---|---|
| `mix_three_shards_standby` | 2 of 29,159 | 11.2 s |
| `mix_two_copies_standby` | 31 of 23,131 | 24.8 s |

Each was of 1 MiB or more, and began while the recorder was starved. The recorder gave 25 of those reads up, and reported their sectors as unreadable. No answer was wrong.
So a starved recorder is enough to give that failure. That it was the cause the first time is an inference, since the gateways' metrics were not kept.
