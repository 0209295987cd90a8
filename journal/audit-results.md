# What the audit found before 0.3

These are the results of the [audit](../docs/audit.md) on the code of 0.2. "The tables" are the tables of promises on that page. Runs on separate machines are
called **apart**. **By hand** means that a fault was staged in a lab, with nothing in the repository to repeat it.

## Results
The last full audit of 0.2 was of **`eb06d6f`**, in a release build. **No record showed a wrong answer, or the loss of a write that a promotion
had not announced**, and no stall missed its target. The promise of an answer within 10 s is still broken by [some overloads](#overload).

The audit does not find everything. The simulator afterwards found [a wrong answer in that very commit](milestones.md), from
an old disk in mid-resync. Its fix, `40a1227`, has had only the shorter runs below. Since then, shards that
resync together [slow their hosts a little more](shards-in-convoy.md), and a gateway reads ahead by 96 MiB, not 128. Neither has been audited.

### On one machine
It had 32 cores, and was busy with other work throughout. The three soaks shared 12 of them, and the scenarios another 12. The labs' disks were in memory.

| Commit | Run | Requests | Result |
|---|---|---|---|
| `eb06d6f` | All 62 scenarios, with `--strict-timing` | 3.1 million | All passed. Cuts and losses [stalled](#stalls) for at most 1.41 s. |
| `eb06d6f` | Soaks of 61 minutes: one copy a site, two copies, and two shards | 43.8 million | 3,015 faults. All 202 rounds passed. The longest stall was 5.1 s, which is what a hung disk costs. |
| `eb06d6f` | What the tables call by hand | | As promised, but for A6. |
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

## Findings

| | What was found | Now |
|---|---|---|
| A1 | A whole copy that had dropped out before the other copy in its site could not be promoted, even when nothing else was left. | Fixed in `578713a`. |
| A2 | If a survivor died within 0.1 s of its first lone write, `status` showed nothing at risk. | Fixed in `6badb55`: it shows the window, with no count. |
| A3 | Promoting a site whose disk was old lost writes from before the split, without a warning. | Fixed in `578713a`: it takes `--accept-older-image`. |
| A4 | A rolling restart held both sites of a `--resume manual` group, and health was only `WARNING`. | Fixed in `2924fbb` and `c3a2f94`. |
| A5 | A hundred hosts that did not take their replies made a gateway keep 3 GB for good. | Fixed in `817bdaa`: about 600 MiB, given back when they close. |
| A6 | Three writes of 32 MiB from each site, on a link of 20 Mb/s, were answered after 24 s. | **Narrowed** in `5603382` and `eb06d6f`: those take 9.0 s. Queues deeper than the gateway reads ahead are [still late](#overload), and many new connections to one volume can get errors where they used to wait. [limits.md](../docs/limits.md) says both. |
| A7 | A busy group of two shards took 65 s to resync, and copied thirteen times what was left, where four was promised. | [Fixed](shards-in-convoy.md), and four is now promised only for each shard. Apart, it was in sync 3 s after a cut of 8 s, and 6 s after one of 25 s, having copied 136 MiB for 107. With a fault every 3 s it stayed out for 44 s, and copied 438 MiB of a group of 128. |
| A8 | On separate machines and with no fault staged, two nodes did not hear each other for 1 s. Two groups split, and some hosts got errors. | [Explained and fixed](blips.md). By hand, silences of 0.7 s split nothing, and those of up to 1.3 s gave no error. It did not recur apart, but those minutes may have had no such silence. |

Each change to a fault test or to the simulator's checkers was also read, to see that it was as strict as what it replaced. Three were not,
and were tightened in `4f442b9` and `ab83f73`. The project's own tests of overload allow 12 s for an answer, so only the audit holds it to 10.

## Stalls
The longest that any volume went without a write, where the target is 2 s. The figures are from [one run of each scenario](#results)
on a release build of `eb06d6f`, on 12 cores of a machine that was busy with other work. `twinsite-audit run BIN --strict-timing` repeats these.

| Fault | Scenarios | Stall |
|---|---|---|
| The link is cut, or a site cut off | `link_cut`, `partial_cut`, `site_isolation`, `manual_resume`, `events_name_winner_and_rule` | 0.88 to 1.05 s |
| The link is cut one way | `one_way_cut` | 1.41 s |
| A site is lost or frozen | `site_loss`, `long_pause`, `manager_down` | 0.97 to 1.04 s |
| A node is lost, with one copy a site or two | `node_power_loss`, `two_copies_lose_each_node` | 1.05 and 1.00 s |
| Splits with two copies, two shards or a standby | `two_copies_split`, `two_shards_move_together`, `standby_witness` | 1.38, 1.39 and 1.00 s |
| The witness or the other site's gateway is lost | `witness_down`, `gateway_restart` | 0.03 and 0.02 s |
| The link is cut under 12,000 volumes in 600 groups | `stampede_600_groups` | 1.04 s |
| The same in 12,000 groups, on one node a site | `stampede_12000_groups` | 1.28 s; see also [the journal](stampede.md) |
| A disk hangs, for which only the 10 s apply | `hung_disk` | 5.06 s |
| On separate machines: a cut, or a site loses power | [Apart](#on-separate-machines) | 0.90 to 1.04 s, and 1.16 s if cut one way |
| There, one of a site's three nodes loses power or is frozen | Apart | 1.33 to 1.39 s |
