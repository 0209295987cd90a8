# The runs of the audit and of the promise check

Every run is recorded here, failures included. [docs/dev/audit.md](../docs/dev/audit.md) says what the checks are. **By hand** means tried in a lab, with nothing in the tree to repeat it, and **apart** means on separate machines.

## The promise check
A second check, in [`checks/`](../checks/check/README.md), judges records against [a fixed list of 67 promises](../checks/promise-list.md). It decides 52, and [the parts of the other 15](../checks/check/later-scenarios.md) that one machine can show.
It too was written without reading the code. It had 90 scenarios at first, 39 were added for the faults behind the known bugs, one for a regression, one for a crossed group that takes writes, 21 for [harm and commands among other faults](../checks/check/scenarios/mishaps.py),
18 for those 15 promises, 26 [long mixes of faults](../checks/check/scenarios/mixes.py), 32 for [the operator's work among such faults](../checks/check/scenarios/lifecycles.py), 29 with hosts that are mostly silent, three for a bug that those found, 11 for [restarts and trims](../checks/check/scenarios/returns.py) and [shared journals and growth](../checks/check/scenarios/contention.py), 12 for [lost unsynced writes](../checks/check/scenarios/volatile.py) and [wrong or unreadable pages](../checks/check/scenarios/pages.py), and ten for [hosts that trim, fall silent or miss a reply](../checks/check/scenarios/bystanders.py) and [rot in partly written blocks](../checks/check/scenarios/partial_blocks.py). Every run is listed here, with promises by their numbers in that list.
The machine had 32 cores and was often overloaded with other work, and the labs' disks were in memory.

| Commit | Scenarios | Seed | Requests | Failed | Broken promises |
|---|---|---|---|---|---|
| `74beba3` | The first 90 | 41 | 1,907,024 | 12 | B2, B3, B6 to B9, B11, B16 to B18, D5, D32 |
| `74beba3` | 35 of the added ones, and the two that were staged again | 42 | 932,658 | All 37 | B2 to B6, B10, B16 to B18, D3, D4, D9, D16, D18, D23, D28, D30 to D32 |
| `74beba3` | The other four added ones | 42 | 169,460 | All 4 | B2, B3, B5, B6, B8, B9, B16, B18, D27, D31, D32 |
| `a4c1c7d` | 19 that touch the first fixes | 43 | 358,935 | 9 | B2, B3, B6, B16, B18, D3, D30, D31 |
| `b68140d` | 58 that touch the fixes so far | 44 | 1,311,102 | 17 | B2, B3, B6 to B11, B15 to B18, D3, D11, D20, D28, D31, D32 |
| `b68140d` | `standby_out_of_touch_promotion` | 42 | 11,679 | 1 | B4, D20 |
| `b68140d` | `stampede` again | 44 to 46 | 20,172 | None | |
| `4a83f2b` | The 44 of the first 90 that those 58 left out, `stampede` and `survivor_dies_at_once` | 47 | 855,834 | 4 | B2, B3, B6, B8, B9, B17, D5, D32 |
| `21b44d5` | All 129 | 58 | 2,079,128 | 4 | B7, B11, D13, D27, D32 |
| `21b44d5` | The three that were made stricter, and `two_copies_site_returns_alone` | 58 | 67,713 | 1 | D13, D32 |
| `21b44d5` | `survivor_reads_with_distant_witness`, which is new | 58 | 3,435 | 1 | D8, D32 |
| `74beba3` | The same | 58 | 3,035 | None | |
| `bf9d36e` | 23: those five that failed, and those of the catalog, rot and takeovers | 59 | 250,755 | 4 | B7, B11, D8, D13, D32 |
| `171daed` | 13, among them the soaks and `survivor_reads_with_distant_witness` | 60 | 382,592 | 1 | D8, D32 |
| `72eb749` | 16 of witnesses, standbys and loss of power | 61 | 284,133 | None | |
| `3490014` | All 130, and 16 new ones | 7101 | 2,826,034 | 5, and one new one had an error in its script | B5, B7, B11, D8, D13, D32 |
| `3490014` | That one again, and five more new ones | 7101 | 265,555 | None | |
| `3490014` | Nine of the new ones that choose their faults at random | 7103 | 510,784 | None | |
| `73e8a62` | All 151 | 7102 | 2,839,290 | 4 | B5, B7, B11, D13, D32 |
| `219d5b9`, with the later changes to membership | 18 of promotions, crossed groups, takeovers and soaks | 7104 | 567,680 | 3 | B7, D17, D32 |
| The same | Two of those again, and `crossed_shards_cut_while_writing`, which is new | 7104 | 61,691 | 2 | D17, D32 |
| `76f0811` | 16, nearly all of rot, failing disks and resync | 7105 | 346,734 | None | |
| `7ace6c3` | All 152 | 7201 | 3,054,555 | 5 | B7, B11, D13, D17, D32 |
| `c4dc17e` | 24 that touch the later changes to storage, routes and probes | 7202 | 401,447 | None | |
| `586193b` | All 152 | 7301 | 3,205,111 | 5 | B7, B11, D13, D17, D32 |
| `4728470` | All 152 | 7401 | 3,192,449 | 5 | B7, B11, D13, D17, D32 |
| `4728470` | The 18 new ones for promises that had no check | 7402 | 368,040 | 1, in which the check was wrong | D38, by that check |
| `4728470` | Four trials of new mixes | 7402, 7420 | 327,579 | None | |
| `4728470` | 14 mixes, three times | 7410 to 7412 | 4,405,348 | 1, and four had an error in their script | B7, D23 |
| `e5ce48d` | The six mixes with forgetting or damage, three times | 7421 to 7423 | 2,313,075 | 3, in which the scenario was wrong | B16 and D28, by that scenario |
| `e5ce48d` | Two mixes with damage, corrected, eight times | 7430 to 7437 | 1,401,158 | None | |
| `f039c78` | All 20 mixes | 7440 | 2,121,902 | None | |
| `228e10e` | 47: those 18, 12 mixes, and those of links, disks and standbys | 7450 | 1,684,571 | None | |
| `228e10e` | Eight mixes | 7460 | 658,549 | None | |
| `228e10e` | Two mixes of one round | 7470 | 70,759 | None | |
| `be2450e` | All 190 | 7501 | 4,621,042 | 5 | B7, B11, D13, D17, D32 |
| `660b989` | 49 of fences, the catalog, promotions and two copies a site, which the later fixes touch | 7502 | 1,139,606 | 1 | D13, D32 |
| `6d1d918` | All 190 | 8101 | 4,450,336 | 6, in one of which the recorder was too slow | B7, B11, D13, D17, D32 |
| `6d1d918` | 87 runs of new lifecycles, mixes and quiet scenarios | 8110 to 8115 | 4,072,260 | 5, in four of which the scenario was wrong, and one had an error in its script | B7; B11 and D5, by those scenarios |
| `6c38303` | 30 lifecycles and mixes | 8116 | 1,175,056 | 3, in one of which the recorder was too slow | **B2, B18**, B7, B11 |
| `6c38303` | `two_copies_last_good_copy_replaced`, which is new | 8118, 8119 | 31,938 | Both | **B2, B18** |
| `05dd6a2`, with the fix | The same, ten times | 8120 to 8129 | 139,376 | None | |
| The same | 12 of moves, rot and two copies a site | 8116 | 407,637 | None | |
| `1e4c3c7`, with the fix | 12 lifecycles and mixes, most of fences and the catalog | 8130 | 525,469 | None | |
| `721f059` | All 260 | 9101 | 7,305,437 | 6, and one had an error in its script | B7, B11, D13, D17, D23, D32 |
| `721f059` | That one again | 9101 | 15,105 | None | |
| `721f059` | 34 runs of the 11 new ones | 9102 to 9106 | 1,615,062 | 2 | **D7** |
| `c011203` | All 272 | 9201 | 8,668,631 | 7 | B7, B11, D7, D13, D17, D23, D32 |
| `470afde` | All 272 | 9301 | 7,418,191 | 7 | B7, B11, D7, D13, D17, D23, D32 |
| `470afde` | The eight new ones with volatile disks | 9302 | 944,691 | None | |
| `470afde` | `exclusive_takeover` again | 9303 | 17,275 | None | |
| `470afde` | Three new ones with wrong or unreadable pages, three times | 9304 to 9306 | 1,397,176 | None | |
| `470afde` | Six trials with too few file descriptors, or journals that change size, which are not in the tree | 9310 | 520,461 | None | |
| `470afde` | `former_survivor_unreadable_hot_blocks`, which is new | 9312, 9313 | 10,208 | Both | **D24** |
| `470afde`, with the fix | The same, and `former_survivor_unreadable` | 9312, 9313 | 449,442 | None | |
| The same | Six of promotions and resync | 9314 | 375,155 | None | |
| `c417783` | All 284 | 9401 | 9,641,478 | 7 | B7, B11, D7, D13, D17, D23, D32 |
| `c417783` | `life_guests_two_copies_standby_quiet` a second time | 9401 | 21,325 | None | |
| `470afde` | Seven new ones, two of them drafts | 9402 | 156,210 | 5 | **B2, B3, B18, D8**, D31, D32 |
| `470afde` | `parts_and_rot_*`, which are new | 9403 | 6,941 | None | |
| `470afde` | `exclusive_reply_never_arrives`, which is new | 9404 | 3,370 | 1 | **D5** |
| `470afde` | `cuts_under_long_trims*`, as they are now | 9405 | 61,050 | Both | **D8**, D32 |
| `c417783` | 30 runs of those ten | 9402 to 9406 | 439,366 | None | |
| `ef86b67` | All 345, five of them from the real 0.3 | 8401 | 10,161,876 | 6, and one not staged | B7, B11, D13, D17, D23, D32 |
| `ef86b67` | `strangers_are_refused`, repaired | 8401 | 23,343 | None | |
| `ef86b67` | Ten new ones, for snapshots and planned work | 8401 | 333,358 | 1, a draft | D31, D52 |
| `ef86b67` | That one as it is now, and `former_survivor_unreadable*` | 8401 | 127,195 | None | |
| `ef86b67` | `snapshots_*`, `rolling_upgrade_*` and `former_survivor_unreadable` | 8402, 8403 | 878,636 | None | |
| `e4e41a3` | The ten new ones, and 20 of upgrades, overload, fencing and credentials | 8404 | 973,571 | 1 | B11 |
| `76d7e265` | All 368, seven of them from the real 0.3 | 10201 | 11,267,269 | 10 | **B5**, B7, B11, D13, D17, D23, D32 |
| `76d7e265` | `upgrade_then_spread`, which is new | 10202, 10203 | 317,455 | None | |
| `76d7e265` | Four trials of one round of `restart_without_link_one_whole_log`, with added waits, which are not in the tree | 1, 2 | 21,155 | None | |
| `b030050d` | Seven upgrades, six of them on the settings that 0.3 wrote | 10204 | 522,861 | None | |
| `b030050d` | Four of pauses, a cut and etcd, which the later fixes touch | 10205 | 102,165 | None | |

The twelve that failed at first were all known: `copy_lacks_blocks`, `survivor_short_rollback`, `survivor_last_batch_rot`, `survivor_and_witness_old_disks`,
`survivor_old_witness_empty_disk`, `standby_out_of_touch_old_disk`, `ex_survivor_meets_old_witness`, `crossed_shards_cut`, `crossed_shards_one_after_other`,
`host_moves_gateway`, `exclusive_fenced_host_reconnects` and `overload_deep`. The added scenarios were tuned on `74beba3` with seeds 41 and 42 until each showed its bug, and those trials are not listed.

The failures from `a4c1c7d` to `4a83f2b` were of known bugs that they had not yet fixed, with three exceptions:

- **In `stampede` a node stopped in mid-run, and that is not explained.** It logged the orderly stop that follows `SIGTERM`, which the scenario does not send. Process ids were being reused quickly,
  so another program may have sent it. This one run accounts for B10, B15 and D11.
- In `survivor_dies_at_once` the check was wrong. It demanded a count of six writes that were acknowledged while the loss of power was being staged.
- In `standby_out_of_touch_promotion` the check was wrong. It demanded the writes at risk from a manager that could reach neither the survivor nor its witness. It did so on `74beba3` too, where the table leaves that out.

Both rules were corrected, and those two records then passed.

From `21b44d5` on, no record showed a wrong answer or a loss that had not been announced. These scenarios failed, and the first three are [expected to](../checks/check/expected-failures.md):

| Scenario | Bug | What the record showed |
|---|---|---|
| `crossed_shards_one_after_other` | [L22](bugs/L22-crossed-group.md) | A promoted image had a write without one from 8.5 s earlier. The promotion had said that the order would be lost. |
| `two_copies_site_returns_alone` | [L11](bugs/L11-sites-disagree-after-a-rollback.md) | The site did not serve until the other returned, which is the cost of that fix. |
| `overload_deep` | H22, which is [A6](#overload) | The slowest answer took 15.6 s. |
| `manual_resume_after_maintenance` | L21 | The site was not held. It was fixed in `ca265f6`, and the scenario passed on `bf9d36e`. |
| `survivor_reads_with_distant_witness` | **A regression** | With the witness 150 ms away, 56 of 96 reads of 1 MiB got errors after 8 s, where `74beba3` answered all in 0.8 s. It has since been [fixed](bugs/new-distant-witness-closes-the-windows.md), and the scenario passes. |

The regression was noticed in the slow final reads of `link_resets_connections`, which passed. Reads now wait for a [lease check](bugs/L13-paused-machine-reads-stale.md), and
those of 1 MiB were answered one to a round trip. In trials that are not listed, they also failed with the witness 80 and 110 ms away, and in sync over a link of 150 ms, but not over one of 2, 20 or 60 ms.

On `21b44d5` two scenarios passed with little tested, because the hosts of their later rounds were refused from the start. `exclusive_takeover` replaced a host that had written in one round of three, and
`exclusive_takeovers_under_faults` made one takeover. They now run `volume unfence`, and made three and 21. In them and in `detach_held_up_writes`, a host that cannot begin to write is now an error.
Where the operator accepts an older image of unknown age, as after `survivor_short_rollback`, the check can show only that the loss was announced, and not how large it may be.

The five that failed with seed 7101 were the three that are expected to, that regression, and `promotions_back_and_forth`, which is new. It showed that an image which a promotion had given up
could be promoted later as if it dated from that promotion. Writes that had been given up came back, and after a third promotion writes from before the announced time were lost.
With seed 7102 the regression was gone, and the other four failed again. With seed 7104 such an image needed `--accept-older-image`, and the scenario passed. But a crossed group
then took no writes until its nodes returned, which breaks D17 in `crossed_shards_cut` and `crossed_shards_empty_disks`. `crossed_shards_one_after_other` still broke the order of writes.

With seed 7201 the five that failed were those that are expected to: `crossed_shards_one_after_other`, `crossed_shards_cut`, `crossed_shards_empty_disks`, `two_copies_site_returns_alone` and `overload_deep`.
No other record showed a wrong answer, an unannounced loss or a panic, although the load average was between 35 and 187. The closest to a limit was `link_drops_large_packets_two_copies`, with a stall of 8.2 s and
an answer after 9.4 s. The slowest recovery took 12.2 s.

With seed 7301 the same five failed, each only in the check that is expected to object. `crossed_shards_cut` and `crossed_shards_empty_disks` took no writes for at least 12.0 s, and `two_copies_site_returns_alone`
for at least 13.0 s. `overload_deep` had 70 late answers, of which the slowest took 15.6 s. In `crossed_shards_one_after_other` the promoted image broke the order of writes, as the promotion had said that it might.
The other 147 passed, and their longest stall was 5.9 s, in `link_drops_large_packets_two_copies`. Every scenario was staged in full, and none was run again.

With seed 7401 the same five failed in the same checks. The other 147 passed at a load average of up to 100, with a longest stall of 6.0 s and a slowest answer of 9.4 s, both in `link_drops_large_packets_two_copies`.
The mixes staged faults for 90 s in most runs, and for 20 to 75 s in the others. No record of them showed a wrong answer, an unannounced loss or a panic. These runs failed or came close:

- In `mix_promotions_three_shards_standby`, with seed 7411, one node of a survivor returned on an old disk, and its older image was accepted. That broke the order of writes between shards, as the promotion had said. It is
  [L22](bugs/L22-crossed-group.md), and the mixes with several shards now expect it of such promotions.
- In three mixes with damage a survivor returned with an old index or data file, and waited for `group promote`. The scenario had demanded that it recover by itself, although it was the only current copy. It now promotes, and allows the image errors but no wrong data.
- `strangers_are_refused` objected that a node, a gateway and a witness may ask a manager whether it is the active one. That reveals nothing else, so the check now allows it.
- With seeds 7431 and 7435, thousands of blocks were lost at every copy while hosts went on writing. The group was shown as `degraded` and being refilled, with nothing to refill it from, and `wait in-sync` took 30 and 23 s.
  In the first, checkpoints reported damage 60 times, and each such report starts a pass of the scrub. A longer wait would fail the scenario.
  A review of the code found [the cause](bugs/L1-copy-lacks-blocks.md), and judged that no promise is broken: the group serves, and `status` errs on the safe side.

An independent review checked the first three of those corrections. That of `strangers_are_refused` is as strict as the API's purpose allows. The other two excused too much, and were tightened:

- The mixes with several shards excused a broken order after any promotion. They now excuse it only where the operator had to accept an older image, as L22 says.
- A sector that a damaged image could not read went unchecked until the next promotion, even once it had been written again. Now only its contents at the promotion are unknown.
  The mixes with damage still promote any group that stays unavailable, and rewrite whatever gives errors. So they show that no answer is wrong, and not that a good copy is always used.

With seed 7501 the same five failed as with seed 7401, each only in the check that is expected to object. `crossed_shards_cut` and `crossed_shards_empty_disks` took no writes for at least 12.0 s, and `two_copies_site_returns_alone`
for at least 13.0 s. `overload_deep` had 70 late answers, of which the slowest took 15.6 s. In `crossed_shards_one_after_other` the image that the operator accepted had a write without one from 9.0 s earlier.
The other 185 passed at a load average of 46 to 185, and their longest stall was 6.0 s, in `link_drops_large_packets_two_copies`. The four mixes that may show L22 did not show it.
Every scenario was staged in full, and none was left out or run again. With seed 7502, only `two_copies_site_returns_alone` failed, in the same way. The other 141 scenarios were not run on that commit.

With seed 8101 the five that are expected to fail did so as before. The longest stall of the others was 8.3 s, in `link_drops_large_packets_two_copies`, and the slowest recovery took 12.1 s.
The load average was 60 to 270 in that run and those after it. These also failed:

- **`life_rot_two_copies`, with seed 8116, lost 25 blocks that one copy had held intact.** [That copy was dropped before its replacement was built](bugs/new-replaced-copy-dropped-early.md). The first fix still lost them in two more scenarios, with seed 78000001, and was replaced.
- `life_disks_two_shards` broke the order of writes between shards with both seeds, after the operator had accepted an older image. That is L22.
- In `largest_requests_and_volumes` three of sixteen reads of 32 MiB took up to 10.8 s. The recorder decodes them all on one thread. When that was timed, the thread ran or waited for a core for 90 to 97% of the time,
  and a client that discards the data got the same sixteen in 1.1 to 3.3 s. The scenario was not changed. With seeds 78000002 and 78000003 it failed again, by up to 13.7 s, and the gateways' `request_seconds`
  was read: they had each of those 32 answers within 1.6 s. That metric leaves out the time to send the answer.
- Two large requests on one connection in `life_rot_two_shards` took up to 13.5 s with no fault staged. No metrics were kept, and the gateway logged nothing. The recorder noted nothing for 7.3 s of that time, and it saw a command
  end 4.6 s after the manager had logged it. The read returned data that was overwritten 3.5 s after it was issued, so it had been carried out by then. That points to the same cause, but the time to send the answer is unknown.
- Three runs of `life_rot_*` held up their own hosts while they searched the disks, and one guest of `life_guests_*` went on writing after `volume unfence` because its task had not ended. Those scenarios were corrected.
  In one run the recorder hung after it had ended, which is fixed, and its record passed.

Three more mixes, with seed 8117 and 266,018 requests, gave each process a file system of its own and shrank it until it was really full. They passed. They need the right to mount, and are not in the tree.

With seed 9101 the five that are expected to fail did so as before, and `life_disks_two_shards` broke the order of writes between shards after the operator had accepted an older image, which is L22.
No other record showed a wrong answer, an unannounced loss or a panic, at a load average of 43 to 224. The longest stall of the others was 8.1 s, in `link_drops_large_packets_two_copies`, and the slowest recovery took 12.6 s.
The 13 [scripts of known issues](../checks/known-issues/README.md) each showed their bug on that commit too, nine of them by lost data or a wrong answer.

- **In `growth_among_faults`, with seeds 9102 and 9106, running gateways closed six connections.** Each had been made while the shard did not answer, and had been told the right size. The volume then grew before the shard had
  [confirmed that size](bugs/L20-old-size.md). No answer was wrong.
- The check of order could not see a promoted image that had a trim or zeroing from after the split, because it gave zeros the benefit of any trim. It now objects to that. All these records were judged again, with the same verdicts.
- `strangers_are_refused` could not fill in the path of a new route of the API. It was corrected, and passed.
- In two runs the recorder hung after it had ended, while it cancelled the start of a command. Both records were complete, and passed. It now ends its sampling of `status` before it takes the lab down.
- As a control, `only_idle_gateway_remembers` was run once with that gateway's folder emptied. It then read old data, which is [L24](bugs/L24-survivor-and-witness-both-old.md). That run is not in the table.

With seed 9201 seven failed, each only in the check that is [expected to object](../checks/check/expected-failures.md):

- `crossed_shards_cut` and `crossed_shards_empty_disks` took no writes for at least 12.0 s, and `two_copies_site_returns_alone` for at least 13.0 s. `overload_deep` had 70 late answers, of which the slowest took 15.6 s.
- `crossed_shards_one_after_other` and `life_disks_two_shards` broke the order of writes between shards after the operator had accepted an older image, which is L22.
- In `growth_among_faults` a gateway closed one connection. It had named the old size while a growth was under way, which is [what remains of that bug](bugs/new-growth-closes-a-connection.md).

The other 265 passed at a load average of about 30 to 100, and their longest stall was 6.0 s, in `link_drops_large_packets_two_copies`. Every scenario was staged in full, and none was run again.

With seed 9301 the same seven failed in the same checks. The stalls were again at least 12.0 and 13.1 s, and `overload_deep` had 61 late answers, of which the slowest took 14.6 s. Both broken orders followed an older image that the operator
had accepted, and the one connection was closed within 0.3 s of the end of a growth. The other 265 passed at a load average of about 75 to 115, and their longest stall was 6.0 s, in `link_drops_large_packets_two_copies`.
Every scenario was staged in full. Until then a loss of power in this check had only killed processes. The new scenarios also undo and tear unsynced writes, and no record of them showed a wrong answer, an unannounced loss or a panic.

- **In `former_survivor_unreadable_hot_blocks` a former survivor was not admitted in four minutes.** It could not read three blocks that hosts kept writing, and [each freeze timed out](bugs/new-writes-outrun-a-joiners-saves.md).
  In a first draft, with seed 9311, writes stalled 26 times for about 3.2 s, and none failed. With silent hosts the copy was admitted in under 90 s, twice. The drafts and those controls are not in the table.
- In `former_survivor_unreadable` an eighth of a file cannot be read. In none of the three runs on `470afde` was the copy admitted in the 150 s that the scenario waits, since each read that fails takes 2 s.
  With the fix it took about as long. Each time it was admitted once the disk worked, and its export was whole.

With seed 9401 the same seven failed in the same checks. The stalls were at least 12.0 and 13.0 s, and `overload_deep` had 20 late answers, of which the slowest took 11.5 s. Both broken orders followed an older image that the operator
had accepted. In `growth_among_faults` the gateways closed four connections, each because the volume had grown. The other 277 passed at a load average of about 65 to 95, and their longest stall was 5.9 s, in `link_drops_large_packets_two_copies`.
Every scenario was staged in full. The last twelve were run beside the others to save time, and the main run was stopped once it had finished the first 272.

The ten newest scenarios stage the requests and faults behind bugs that were fixed after `470afde`. Eight fail on that commit, and all pass on `c417783`:

| Scenarios | On `470afde` |
|---|---|
| `exclusive_reply_never_arrives` | A replaced host's writes [were acknowledged after its fence](bugs/new-reply-that-never-arrived.md). |
| `small_writes_and_rot_*`, `rot_at_promoted_site_in_comparison` | The resync left 76 to 92 of 100 rotten blocks [unreadable](bugs/L2-resync-spreads-loss.md), although each of their sectors had been intact at one site. |
| `host_falls_silent_*` | Another host of the gateway [got `EIO` after 8.1 s](bugs/new-dead-host-keeps-its-permits.md). |
| `cuts_under_long_trims*` | Over a hundred requests [got `EIO`](bugs/new-overtaken-writes-use-up-checks.md) at the site that carried on. |
| `parts_and_rot_*` | They passed. They mix such writes with drains and restarts, and are not aimed at one bug. |

Twelve runs of drafts of `cuts_under_long_trims*` passed on `470afde`. The bug showed only once the hosts asked for structured replies, as `nbdcopy` does. A draft of `exclusive_reply_never_arrives` objected on both commits to the wait
for the reply that it had itself cut off. Its host now gives that write up. Of those drafts, only the runs with seed 9402 of the first are in the table.

With seed 8401, on a dev build, six failed, each only in the check that is expected to object: `overload_deep` (up to 15.4 s, and again with seed 8404), `two_copies_site_returns_alone`, `life_disks_two_shards`,
`crossed_shards_cut`, `crossed_shards_empty_disks` and `crossed_shards_one_after_other`.
- `strangers_are_refused` could not be staged, because it had no name to put in the route of a snapshot. It now has one.
- The draft of `rolling_upgrade_calm` expected `upgrade finalize` to be refused before any process had been upgraded. The command then changes nothing, names the old version and exits with 0.
  The scenario now expects that, a refusal at every later step, and the old version in force after each.
- `former_survivor_unreadable` could pass although no read had met its unreadable stretch. That now counts as not staged. With seed 8401, 3,557 reads met it.
- The volatile scenarios record how many unsynced bytes they undid, and do not demand any. The three new ones undid 33 to 67 MB each.

With seed 10201, on a dev build with 16 jobs and a load average of 55 to 380, seven failed only in the check that is expected to object: those six, and `mix_promotions_two_shards`. Three more failed, and their scenarios were not changed.
- **In `restart_without_link_one_whole_log`, two promotions each lost writes that a disk at the other site still had.** Both had asked for `--accept-older-image`, and the manager logged that the whole copy kept what it gave up.
  In those two rounds the pause for copying the disks lasted 0.7 to 0.9 s, so a node lost its witness. The last whole copy then cannot show that it was not omitted, and waits, as the promises say.
  The scenario promoted a site at random. `status` called both sites' images of unknown age, although the other three copies had resigned to the whole one. That is **not fixed**, and is now a known issue.
  With 0.7 s added to the pause, the group waited in both trials, and promoting the whole copy's site lost nothing. With 0.2 s added before the crash instead, both passed.
- **In `mix_two_copies_standby` and `mix_three_shards_standby`, five requests took 10.0 to 14.6 s,** with no fault staged meanwhile. Each was a read of 28 MiB, or came behind about as much on its connection.
  The load average was over 100. Flushes, which a gateway answers by itself, took a median of 0.12 and 0.13 s, as long as small writes did. The recorder takes at most 256 KiB from a socket in a turn,
  and 113 turns of 0.12 s are 13.6 s. That points to the recorder, but the gateways' metrics were not kept.

Two changed fault tests had a second reading, and both were tightened.
- `upgrade()` still had 0.3's folders and credentials first opened among losses of power. But it no longer ran any process on 0.3's settings. Those are now kept, with the link's new addresses.
- A `gateway-down` note between requests excuses only connections that were open in that time, so the audit is as strict as before. But the same change had let a note pass that says nothing.

The 37 reproductions of the defects of 0.2 were also run on `6d1d918`, and 34 found their defect absent. Four of those speak an old format and would pass for that reason, so they were ported, and passed again.
The three that fail are known: a site that [returns alone](bugs/L11-sites-disagree-after-a-rollback.md), a resync of 23 MB/s when each read takes 100 us, and the [first save of a dirty map](bugs/H14-long-cut-swells-survivor.md), which passes with the witness nearby.

An independent review compared each changed fault test with what it replaced. Four had become less strict, and were tightened: the audit's expected failure stopped at its stall, a later rule hid
the loss of the rule that `OmitUnheard` tests, an expected failure of this check excused its whole run, and `exposure` excused a manager that could hear the survivor.

## Results
The last full audit by `twinsite-audit` was of **`eb06d6f`**, in a release build. **No record showed a wrong answer, or the loss of a write that a promotion
had not announced**, and no stall missed its target. The promise of an answer within 10 s is still broken by [some overloads](#overload).

The audit does not find everything. The simulator afterwards found [a wrong answer in that very commit](milestones.md), from
an old disk in mid-resync. Its fix, `40a1227`, has had only the shorter runs below. Since then, shards that
resync together [slow their hosts a little more](shards-in-convoy.md), and a gateway reads ahead by 96 MiB, not 128. Neither has been audited.

### On one machine
It had 32 cores, and was busy with other work throughout. The three soaks shared 12 of them, and the scenarios another 12. The labs' disks were in memory.

| Commit | Run | Requests | Result |
|---|---|---|---|
| `eb06d6f` | All 62 scenarios, with `--strict-timing` | 3.1 million | All passed. Cuts and losses [stalled](promises-results.md#measured-stalls) for at most 1.41 s. |
| `eb06d6f` | Soaks of 61 minutes: one copy a site, two copies, and two shards | 43.8 million | 3,015 faults. All 202 rounds passed. The longest stall was 5.1 s, which is what a hung disk costs. |
| `eb06d6f` | What the tables above call by hand | | As promised, but for A6. |
| `40a1227` | All 62 scenarios, with `--strict-timing` | 3.1 million | All passed. Cuts and losses stalled for at most 1.43 s. |
| `40a1227` | Soaks of 18 minutes: one copy, and two shards | 8.5 million | 623 faults. All 42 rounds passed. |
| `40a1227` | By hand, a returning node put back on two old disks in turn, in mid-resync | | Right in 12 runs of 12. On `eb06d6f` it served stale blocks in 10 of 10. |
| `40a1227` | The three soaks, for 8 minutes | 5.5 million | 398 faults. All 28 rounds passed. |

In the hour's soaks, the two nodes that were never restarted took 369 and 431 MiB in the first third, 403 and 441 in the second, and 405 and 445 in the
last. Such gateways stayed under 90 and 113 MiB, the manager under 46 and the witness at 27. Descriptors and threads did not grow.

Earlier commits gave no wrong answer either, in 78 million requests of soaks and over 13 million on separate machines.

### On separate machines
Ten virtual machines, with the sites 2 ms apart: three nodes and a gateway in each site, the witness with the manager, and one for all the clients. A loss
of power dropped whatever had not been synced. Three groups had one copy a site, one of them in two shards, and two groups had two. The
clients made about 6,000 requests a second of up to 256 KiB, some with no pause, which kept the busiest nodes' two cores 75 to 95% busy.

| Faults, on `eb06d6f` | Requests | Result |
|---|---|---|
| Four nodes lose power in turn, then the witness, each site, and twice everything | 1,150,218 | Passed. Stalls of at most 1.39 s for a node, and 1.04 s for a site. With everything off for about 4 s, 6.2 s. |
| Cuts of 8 and 25 s, a one-way cut, a site cut off, the witness cut off, and a node frozen | 1,403,082 | Passed. Stalls of at most 1.16 s for a cut, and 1.39 s for the node. All were in sync within 15 s of each heal. |
| The survivor loses power during resync, the other site loses it too and is promoted, and the survivor returns | 288,729 | Passed. Without the note of what was given up the check fails, as it should. |
| 34 random faults in 105 s, 27 of them losses of power | 710,149 | Passed. Stalls of at most 1.42 s. |
| None, for three minutes | 1,052,657 | No error and no split. The slowest answer took 0.27 s. |

Afterwards `group verify` found all copies alike, and no process had logged an error. While the manager was cut off with the witness,
`status` called the groups `unavailable`, although no request failed. Wrong clocks, rolled-back disks, a replaced machine, an empty witness and a lossy link
were staged apart only on `5e90b83`, where they passed.

### Overload
Staged by hand on `eb06d6f`, and timed from when the host queued each write. All hosts of a row write to one volume, from one address.
No overload split a group, and those with no fault delayed another group's small writes by at most 0.6 s.

| Writes | Link, Mb/s | Slowest answer | Errors |
|---|---|---|---|
| *Too much to serve in time* | | | |
| 3 hosts a site, or 30 at one, each 32 MiB | 20 | 9.0 and 9.2 s | All |
| 1 host, 12 of 32 MiB at once | 20 | 9.1 and 9.2 s | All |
| 1 host, 30 of 32 MiB at once | 20 | **18.4 s** | All |
| 100 hosts, each 128 of 64 KiB at once | 20 | **11.8 and 16.3 s** | 93 and 91% |
| 40 hosts, each 16 of 1 MiB at once | 100 | **17.8 s** | 67% |
| 1 host, 128 of 1 MiB at once | 100 | **10.8 s** | None |
| 2 hosts that ask for twice the link, for 25 s | 100 | **25.9 s** | None |
| 3 hosts that each keep 64 of 1 MiB outstanding, while a disk hangs | 400 | **11.7, 10.1** and 9.0 s | 0, 247 and 20 |
| *64 MiB kept outstanding, or 5.4 s each in order of age* | | | |
| 1 host with 64 of 1 MiB, or 2 with 32 MiB | 100 | 5.4 and 5.5 s | None |
| 1 host with 32 MiB, and 8 with 32 of 128 KiB | 100 | 7.2 s | None |
| 16 hosts with 32 of 128 KiB | 100 | 8.4 and 8.5 s | **2 and 6** of about 2,900 |
| 64 hosts with 1 MiB | 100 | 8.1 s | **29** of 327 |

## While the bugs of 0.4 were fixed
The promise check ran 294 of its 361 scenarios on `38bcd1ba` with seed 9601, and was then cut short by the loss of its output folder. 286 passed, six showed known issues, and two failed.

| Scenario | What failed |
|---|---|
| `names_change_behind_a_gateway` | [A bug](bugs/new-stale-gateway-keeps-a-name-in-use.md), since fixed. |
| `snapshots_among_faults_two_copies` | Two snapshots gave way while the scenario kept a disk nearly full, as D57 allows. The scenario does not expect that, and has not been changed. |

The simulator ran 32,000 fresh seeds on `050e7a5e`, in 16 settings. Four failed, and three of those are [explained](bugs/new-simulated-nodes-run-an-old-version.md).

| Flags | Seeds | The checker said |
|---|---|---|
| `--scenario restores --lanes 2` | 7202001358, 7202001989 | A resync replaced the last good copy |
| The same | 7202000177 | Verify raised an alarm |
| `--upgrade --snapshots --restores` | 7203001606 | A needless split |

The 146 scripts for the bugs of 0.2 and 0.3 ran on `a3e5018a`, and 120 found nothing. As on 0.4.0, 21 cannot stage their fault, and one follows an outdated runbook. Four show known issues.
An independent test of the core twice saw a volume that matched no state of its group after a cut, a paused survivor and a promotion. An anonymous writer's late write is the likely cause, but that was not confirmed.

## After seats came to know their owners
The promise check gained promises D79 to D92 and five scenarios. It then ran 100 of its 366 scenarios, in 127 runs, on debug builds and a machine whose load was mostly above 100.
It found no loss and no wrong answer but the known ones of L22.

| Build | Seeds | Runs | Requests | Failed |
|---|---|---|---|---|
| A branch shortly before `e71a9a8b` | 5801 to 5803 | 49 | 1,372,578 | Two could not start, and two showed L22. |
| `38dbc211` | 5803 and 5804 | 42 | 1,172,220 | One failed, and two showed L22. |
| `05cbf805` | 5804 and 5805 | 17 | 574,049 | None did. |
| A branch before `2d79357e` | 5805 | 8 | 533,694 | None did. |
| `7590d388` | 5806 | 11 | 484,706 | None did. |

| Scenario | What failed | What was changed |
|---|---|---|
| `rolling_upgrade_calm`, `rolling_upgrade_among_faults` | They held the older build to version 17, at which no build runs any more. | They hold it to 19, and what must be refused before finalising is `--gives-way`. Both then passed with the same seed. |
| `strangers_are_refused` | A viewer got 200 from `POST /v1/commands`, and the scenario did not know the new paths. | A ticket changes nothing, so a viewer may take one. Every change is now tried with a viewer's ticket too, and must be refused. It then passed with the same seed. |

190 of the 244 scripts for the bugs of 0.2 to 0.4.0 ran on those builds, and 168 found nothing. Thirteen end as they do on 0.4.1: four show their fault, and nine cannot stage it, lack a program or ran out of time.
The other nine pass on 0.4.1, and meet a new rule.

| Scripts | The rule | A copy that follows it |
|---|---|---|
| `detached_host_inherits_again_after_a_deletion`, `edited_backup_purges_a_locked_snapshot`, `old_token_crosses_a_rotation`, `foreign_witness_folder_removes_node`, `witness_disk_hangs_blip_stops_all` | A plain name over TCP needs `anonymous_writes`. | Finds nothing. Nor do such copies of three scripts for links that are slow or reset. |
| `limit_keeps_a_frozen_guests_successor_out` | A frozen holder that is connected needs a claim. | Finds nothing. |
| `deleted_snapshot_frees_nothing` | Only a schedule's snapshots give way. | Finds nothing. Nor do such copies of two that would otherwise pass with nothing to delete. |
| `snapshots_give_way_for_nothing_behind_a_lock` | The same, and the manager does not judge whether a deletion helps. | **Shows what it showed on 0.4.0:** all ten snapshots behind a lock give way, and free nothing. |
| `crossed_shards_brick_group` | Images of different moments need their own consent. | Finds nothing. |

In that last script nothing is written between the two losses, so the images are in fact of one moment. The product cannot prove that today.
A witness's count of writes at risk is only a lower bound, and reads zero both when there were none and when it has not been told. A stale copy or a standby may have recorded the writes instead.
The recorded position does not help, since it also counts entries that are no writes. A proof needs every recorder to state, after the survivor's loss, that it saved no write. That takes a new report and a check in the simulator, and was not built.

## Before the release of 0.5
These ran on debug builds, on a machine whose load was between 60 and 180. They found no loss and no wrong answer, and one needless error.

| Check | Build | Extent | Result |
|---|---|---|---|
| The promise check, seed 11001 | `5b9d10c8` | 134 scenarios, 4,291,795 requests | One showed H22, and one failed. |
| The same, seed 11002 | `ce721acc` | 35 other scenarios, 621,458 requests | One showed L22. |
| The audit's `paths_break_under_shared_writes`, seeds 11 to 13 | `ce721acc` | 35,111 requests | **All three broke P13.** Hosts at the surviving site got [errors in a failover](repeats-of-registered-hosts.md). The product was changed, and not the check. |
| The simulator, in 20 scenarios and 12 modes, from 9,100,000,000 and 9,150,000,000 | `5b9d10c8` and `ce721acc`, with the checkers below | About 37,000 seeds | Five failed, each by a checker's error. |
| The 29 scripts for the bugs of 0.4.1 | `5b9d10c8` | | None found its bug. |
| The 82 scripts for those of 0.4.0 | `5b9d10c8` | | 75 found nothing, one meets a new rule, and six were not staged. |

The scenario that failed was `largest_requests_and_volumes`, in which four reads took up to 12.7 s. A second run with that seed passed, on `ce721acc`. The recorder has been too slow for such reads on a busy machine before, but this time the cause was not shown.

The script that meets a new rule is `limit_keeps_a_frozen_guests_successor_out`, as above. Of the six, two wait for snapshots to give way that no longer may, two fill etcd by attachments that no longer fill it, and two need the binary of 0.3.
Five of the 75 were ported first, for `anonymous_writes`, `trust_gateways` or a moved file. The simulator's `--scenario births --upgrade` fails every seed, because it makes a group be born before the finalising, which the manager refuses. That pair is not counted.

| Seeds | The checker said | Its error |
|---|---|---|
| 9100108932, 9100108937 and one from 9150008900 up, of `locks` with restores | A process took a locked volume | A rollback had ended the lock, as it ends every grant. Only a rollback that a node logged after the holder's start now excuses that. |
| 9100117962 of `lost-takeovers`, with an upgrade and restores | Diverged data was not saved | A configuration goes on naming an old admission. The checker laid a later, unfinished resync's layer over that copy's image. It now does so only if the admission is of the copy's present seal. |
| 9100116352 of `births`, with limits | A cut was logged that did not happen | The first form of the new check below knew only faults of the network and of processes. A node whose disk hangs closes its connections too. |

### Three checks that had become looser
| Check | It believed | It now asks | What it catches |
|---|---|---|---|
| The audit's P13 | A gateway's word that it was cut off | That a staged fault was in force during the write | A doctored history. Any fault counts, not only one that struck that gateway. |
| `p10_fences` | A node's record of a cut, and a loss of either site | That the host's own site was lost. A logged cut of a site that has never been lost needs a gateway there that was parted from a member, or turned away by one. | `DoubtWinner` at the 7th seed, and `InventCut` at the 332nd |
| A steady copy's early end | Any, where there are several members | That it is exactly when acknowledgements were due | An end that is halved, in 20 seeds of 60. The old form caught that too, in 18, but only later and by a side effect. |

### The leads of the check of 0.4.1
**41 checks of block status had failed, all in runs that began on 0.4.0.** Neither their records nor that model were kept, so the cause is inferred. 0.4.0 failed every request for a bitmap since a snapshot that is older than its shard's volumes, which `f3a17ce2` fixed for 0.4.1.
A new exact model then made 600 random steps on 0.5, in five labs with two shards: writes, trims, zeroings, snapshots, deletions, growth, clones, rollbacks, cuts and kills of a site. It asked for 4,181 maps at both sites, of which 1,924 were dirty bitmaps. None failed, called data zeros or missed a change. That script is not in the tree.

The owner of `nbd.acknowledged`, the scheduled snapshot at a promotion and the lock of a snapshot that was given up have been dealt with, by the documents. They were not staged again.
Nor were the two that had only gone untried: a promotion of the other site's image or a finalising in a split with `--resume manual` or `--when-stale refuse`, and the erasure of an origin during a split.

## The independent check of 0.5
Somebody who had written none of the product added D94 to D103 to the list, and ran these on an optimised build of `31cbaf12` with assertions. The machine's load was 50 to 140 on 32 cores, and the labs were in memory.
The audit's own program was from `34a32654`. No failed run was repeated. **No run lost a write or gave a wrong read.**

| Check | Seed | Runs | Requests | Failed |
|---|---|---|---|---|
| The promise check: four soaks, four mixes, the shared journals, silent hosts, long trims, a cut, losses of power and of a survivor, a slow disk, the stampede and mild overload | 6601 | 25 | 1,452,765 | None |
| Its three `heavy_*` scenarios | 6601 | 3 | 231,029, beside the audit's own | None |
| More of it: failing disks, rot in a move, fences, snapshots, rollbacks, lanes, balancing, upgrades and the operator's work | 6604 | 37 | 2,183,511 | None |
| The audit on encrypted nodes, with one scenario over NVMe | 6603 | 16 | 554,337 | None |
| The audit with `--nvme` | 6602 | 21 | 1,308,473 | **Five broke P13.** |

The five were `soak`, `soak_two_copies`, `soak_with_snapshots`, `full_disk` and `resync_interrupted`. The product is the cause, and not the check or the busy machine.
In each, one site had dropped out, and the other stopped serving too for a time. Hosts of the first site then got Reservation Conflict, although they had only waited. Four of the runs ended there, since nothing resumed those hosts.

That is the rule which [keeps a member out after a split](a-lapse-is-a-fact.md), and it errs on the safe side. But the manual said that a host with no serving path gets no error, and excepted only a host with no path to the other site.
A lab showed it in two runs of four with two faults: the witness is killed, the link is cut, and the witness returns. Whether a host stays out seems to depend on whether a rival writes first. `volume resume` ended it.
The manual now says so, and it is a [known issue](../docs/dev/known-issues.md#shared-volumes-and-anonymous-clients). The scenarios were not changed.

The other 302 scenarios of the promise check were not run. [The pairs](pairs-of-0.5.md#the-last-changes) have the runs with deep NVMe queues.

## Findings

| | What was found | Now |
|---|---|---|
| A1 | A whole copy that had dropped out before the other copy in its site could not be promoted, even when nothing else was left. | Fixed in `578713a`. |
| A2 | If a survivor died within 0.1 s of its first lone write, `status` showed nothing at risk. | Fixed in `6badb55`: it shows the window, with no count. |
| A3 | Promoting a site whose disk was old lost writes from before the split, without a warning. | Fixed in `578713a`: it takes `--accept-older-image`. |
| A4 | A rolling restart held both sites of a `--resume manual` group, and health was only `WARNING`. | Fixed in `2924fbb` and `c3a2f94`. |
| A5 | A hundred hosts that did not take their replies made a gateway keep 3 GB for good. | Fixed in `817bdaa`: about 600 MiB, given back when they close. |
| A6 | Three writes of 32 MiB from each site, on a link of 20 Mb/s, were answered after 24 s. | **Narrowed** in `5603382` and `eb06d6f`: those take 9.0 s. Queues deeper than the gateway reads ahead are [still late](#overload), and many new connections to one volume can get errors where they used to wait. [limits.md](../docs/dev/limits.md) says both. |
| A7 | A busy group of two shards took 65 s to resync, and copied thirteen times what was left, where four was promised. | [Fixed](shards-in-convoy.md), and four is now promised only for each shard. Apart, it was in sync 3 s after a cut of 8 s, and 6 s after one of 25 s, having copied 136 MiB for 107. With a fault every 3 s it stayed out for 44 s, and copied 438 MiB of a group of 128. |
| A8 | On separate machines and with no fault staged, two nodes did not hear each other for 1 s. Two groups split, and some hosts got errors. | [Explained and fixed](blips.md). By hand, silences of 0.7 s split nothing, and those of up to 1.3 s gave no error. It did not recur apart, but those minutes may have had no such silence. |

Each change to a fault test or to the simulator's checkers was also read, to see that it was as strict as what it replaced. Three were not,
and were tightened in `4f442b9` and `ab83f73`. The project's own tests of overload allow 12 s for an answer, so only the audit holds it to 10.
