# The simulator's nodes run at version 17

**Found by.** Tracing the seeds in which a resync replaced the last good copy.

**Cause.** Without `--upgrade`, nothing tells the simulator's nodes which version is in force. So those runs say nothing of a node's rules of version 19.

**Fix.** Each new node is told the newest version, which changes every seed. These then failed.

| Test or seed | Cause | Change |
|---|---|---|
| Four seeds of `--upgrade` | [A gateway that had not heard of the finalising](new-gateway-that-missed-the-finalising-waits-for-ever.md) | The product |
| `every_group_that_fits_returns_to_sync` | [A resync lost its room](new-resync-loses-its-room-for-a-moment.md) | The product |
| `a_busy_lane_gets_the_part_of_the_cap_that_the_others_leave` | Each frozen shard passes the cap by what it has left, and the test allowed that for one of four. Four seeds ended 0.9, 2.1, 5.4 and 5.6 MiB over, and were within 0.25 MiB until their last 0.45 s. | The test checks four seeds at every step: 0.25 MiB until the last second, and then 7 MiB where it had 4. |
| `hot-blocks` 180 and 105 | A benign slow disk may take up to 0.3 s a batch. In 105 its syncs took 0.17 s on average for over 4 s under load, so the promise removes it. | The checker times the syncs, and excuses only the removal of such a disk's site, and the refusals there while it is out. |
| `availability --lanes 8` 100 | Four nodes stopped within 0.115 s. A read waited for 2.048 s, which was 1.93 s from the last. | The 2 s count from the last loss, for the reads that came before it. |
| `mixed --lanes 8` 856 | Four nodes stopped, and came back after a second, three with old or empty disks. Two were chosen as members, and had to wait out a lease from their start, as in 0.4.1. Three changes followed, and a read waited for 2.003 s. The trace was of the same seed without lanes, which stays just within its limit. No rule can skip that lease. | If nodes are back before they can have been suspected, the reads that already wait have until 1.1 s after the last return. The manual says so. |
| `mixed` 285 | A site left cleanly while the other's hosts were held after an unordered promotion. The checker knew only the holds of `--resume manual`. It also hid two planted bugs, whose search stopped at that seed. | The checker knows both holds. |

Timing only the journal's own steps did not explain seed 105, at 0.12 s a batch. Its syncs also waited for checkpoints to free the small journal.

**Fresh seeds.** On `bf889125`, 3,600 seeds from 8100000000 all passed: 400 each of `mixed`, `locks`, `hot-blocks`, `failovers`, `rollbacks`, `--upgrade` and `--snapshots --restores`, and 200 each of `decay`, `stopped-clocks`, `availability` and `--starved`.
A sweep of `--lanes 8` was stopped for lack of time, and gave no result.

**What remains.** Under `--upgrade`, a gateway hears of the finalising only when it restarts or finds a seat occupied. A trial that told the gateways with their site's nodes passed 1,200 seeds, and is not included.

The following seeds are from before the fix.

| Seed of `--scenario restores --lanes 2` | Cause |
|---|---|
| 7300007366 | The rule for rollbacks from before version 19 |
| 7202001358 | The same, with repeated rollbacks and an erased snapshot, which is a known issue |
| 7202001989 | The joiner applied a write 1 ms before the cut, which the survivor counted as missed. A fix needs a new stored record. |
| 7202000177, 7300003219, 7300005958 | A promoted copy had erased a clone's origin, and repaired the clone from its sibling. Nothing was lost. |
