# A convoy at the gateway's pool

## The problem
Offered 250,000 writes a second, a survivor carried 138,000, 139,000 and 138,000. `d2b987b3` carried 188,000, 233,000 and 179,000 in turn with it.
A write seemed to cost the node 39 µs in place of 22 to 27, and the gateway 27 in place of 17 to 21. The witness took 3.4 cores in place of 0.8.

    scripts/bench-profile /dev/shm -- --profile survivor --cut --volumes 1500 --rate 250000 --warm-up 1s --duration 3s --read-back 500 --no-floor --allow-errors --seed 611

## The suspects
These are single runs of a release build on 32 cores, from which the hypervisor took at most 0.3 unless a row says otherwise. The branch `try-survivor-knobs` has the switches.
*Longer lists* lets a span of the dirty map list 64 blocks before it replaces its bitmap. *Long rounds* are 300 to 500 µs.

| Change | Carried | Cores: gateway, node, witness |
|---|---|---|
| None | 141,000 | 3.6, 5.3, 3.5 |
| None, with 4.1 cores taken | 135,000 | 3.5, 5.1, 2.1 |
| A witness with two lanes | 141,000 | 3.8, 5.5, 1.4 |
| A fixed limit of 8 MiB for each flow, with 4.3 cores taken | 134,000 | 3.5, 5.1, 2.0 |
| Rounds of 500 µs | 145,000 | 3.6, 5.5, 2.9 |
| Longer lists | 141,000 | 3.8, 5.3, 3.5 |
| Longer lists, long rounds, and two lanes of the gateway for each of the node's | **All** | 6.4, 6.4, 3.3 |
| That, the fixed limit and the witness with two lanes | 143,000 | 7.2, 5.5, 1.7 |

None was the cause. A figure that four lost cores hardly move is no limit of CPU time. The lanes were polling, so the costs of a write meant nothing.
The quieter groups had a median of 12 ms, and the busiest group one of 3 s.

## The cause
Beyond 256 KiB on a lane, a group borrows from the gateway's pool. No lane could borrow while another had an older request waiting. Once the pool had been full, each lane admitted its waiters,
and their connections' next requests were then younger than the other lanes'. So they waited too, and the lanes took turns for as long as any backlog lasted.
A trace (`try-admission-trace`) showed 20,000 such refusals a second on one lane, with under 1 MiB of the 64 lent.

`d2b987b3` had the same rule. The new flow control probably fills the pool more surely, since it let *each* flow with a backlog queue twice what the unhindered ones have in flight.

## A collapse in 12,000 groups
`CUT_AT=-3 scripts/bench-stampede /dev/shm 12000 1 250000` had never been run. It carried 6,000 a second, and **1.8 million writes failed.**
Every flow that had been refused memory tried again in every turn. With 3,000 on a lane, the gateway was so slow that its node closed the connections.

## What was built
| Change | Result |
|---|---|
| A loan is refused only if it would use up an older request's room. | With the next row, 189,000 carried while the hypervisor took 2.9 cores |
| The flows that wait share the extra queue. | Not measured alone. In the simulator, light groups beside 12 floods on one lane have a p99 of 17 ms. |
| Only the eight oldest flows that lack memory try in each turn, and a tick wakes about 256 flows. | Two lanes of a busy machine, dev profile, 100,000 offered to 5,000 groups: 32,000 and 27,000 carried with no error. In turn with those, the code without all three changes carried 16,000 and 22,000, and 193,000 and 76,000 writes failed. |

The hypervisor took 6 to 18 cores from nearly all other runs of the first two changes. So **no calm figure exists here** for a survivor, for `peak` at 400,000, for five times the limit, or for the death of a site's only node.
Offered 600,000, which is twice the limit, a pair carried 208,000 of the surge beside the steady load's 40,000 or less, with 1.6 cores taken and no error. That is at most 82% of the calm best.

## What remains
**A p99 of 13 ms is missed.** These are the runs above that escaped the convoy, with longer lists and long rounds. Times are p99 in ms.

| Remedy | Journals, other writes | Gateway's queue | Network | Journal | Recorder | Generator late |
|---|---|---|---|---|---|---|
| Eight lanes of the gateway on four of the node | 310, 26 | 23 | 7.1 | 0.8 | 14.2 | 0.6 |
| `--lanes 8` | 20, 20 | 0.06 | 4.6 | 0.3 | 13.0 | 1.9 |
| The same in 600 groups, where it carried 244,000 | 1,307, 832 | 134 | 161 | 19 | 78 | 27 |

The wait for the recorder alone uses up the target. The rest is a queue at the lanes in the busiest group's bursts. With default settings the gateway's four lanes were 96% busy, and the node's 82%.

Neither remedy became the default. More polling lanes [slow `peak` down](how-many-lanes.md) where both sites share 32 cores, and the run that was to test that for the gateway's alone was void.
So were those of longer lists, of long rounds, and of a witness that saves at most every 150 µs. None of those was kept. The witness's cores are the price of its eight lanes, which a [stampede](witness-lanes.md) needs.

**The collapse is eased, and not shown to be gone.** With all three changes, 12,000 groups ran only on a busy machine, where a gateway's lane got about a third of a core. Two runs of the dev profile carried 17,000 and 15,000 of 250,000,
and 674,000 and 765,000 of a million writes failed. With only the first change, one had carried 1,700. No function took over 6% of the gateway's lanes. The likely costs are reading ahead, the check of each late write's host, and the pool's lock.

The generator takes a polling thread for each share of the *offered* rate, up to one a core at each site. At five times the limit it therefore competes with the lanes, which may be part of that figure.

Flow control is still several mechanisms. The removal of the windows was not tried.

## Runs at the window
A second look at the crowd found no step whose cost grows with the number of waiting flows. With 12,000 groups, admission took about 10% of the gateway's lanes and reading ahead 3 to 5%.
Lookups in tables took about a fifth, and the rest was spread thin. Nearly every write that was sent to the node succeeded.

The cost is that of visiting a group for a single write. The figures below are single runs of the dev profile on a busy machine, where a lane got about 0.7 of a core.
They come from `CUT_AT=-3 scripts/bench-stampede`, edited to use `--lanes 1` and three generator threads. Costs are the lanes' CPU time for each write that succeeded, until the last answer.

| Without runs | Gateway, node in µs |
|---|---|
| 100 groups with a backlog of seconds | 15, 13 |
| 3,000 groups, 512 writes in flight and no backlog | 37, 48 |
| 3,000 groups with a backlog | 44 to 61, 27 to 34 |

A backlog could share that cost among a group's writes. But each answer frees room for one request in the window, and the next of thousands of queues sends one.
On the branch `try-window-runs`, a queue of small requests that has waited for the window sends about 64 KiB in its turn. The window is exceeded by about that much.
**It is not merged,** because it delays light groups (see below). It was not measured with 12,000 groups, or with more than one lane.

Each pair below ran at the same time, with 60,000 a second offered to 3,000 groups for 11 s. The counts include the warm-up.

| Remedy | Succeeded | Failed | Gateway, node in µs |
|---|---|---|---|
| None (`56754aca`) | 216,000 | 441,000 | 61, 33 |
| **Runs at the window**, with unrelated changes merged | 306,000 | 345,000 | 44, 21 |
| None | 213,000 | 447,000 | 59, 34 |
| Runs after any wait of 20 ms, and a permit that holds 60 KiB for the requests behind it (`try-followers-room`) | 291,000 | 363,000 | 39, 20 |

The larger permit showed no gain alone (45 µs against 44, in turn), and was not kept. It may matter more where four lanes share the pool.

**The gateway still carries less the more it is offered.** To refuse a write it must read it and answer. In the two seconds in which it refused 110,000 a second, it carried 3,400 in place of 13,000.
With runs the worst two seconds had 7,800 in place of 17,000. Once the budget for reading ahead has run out, one overdue request also fails its connection's whole backlog.

Runs make a lap of the waiting queues longer. That is probably why they fail the simulator's `the_old_backlogs_of_many_groups_do_not_starve_a_group_that_has_none`.
Beside 40 backlogs, a light group has a p99 of 575 ms, and the limit is 500. The test passes without runs. Shorter runs were not tried.
Two costs of waiting remain: the check of a late write's host, and a connection's look every 100 ms at whether its request is overdue. Neither was measured alone.
