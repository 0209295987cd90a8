# A short window in front of full lanes

## The problem
Offered 400,000 writes a second, `peak` on 12,000 volumes carried 274,000 at 74 µs of CPU time each. The [last profile](where-the-time-goes.md#after-the-work-on-turns-and-checkpoints) had the gateways' lanes full, and the nodes' close behind.
It also had the median write spend 100 ms in the stage `network`, which is 0.3 ms below the limit. A window of requests grew until answers took 150 ms, so up to 32 MiB lay in the sockets of each lane.

## The method
These are release builds on a quiet virtual machine of 32 AMD EPYC cores with 512 KiB of second-level cache each, in memory, with seed 9101 and 2 MiB of each volume in use.
Each row is **one run** in a lab of its own, with 2 s of warm-up and 5 s measured. A row with a figure at 200,000 ran that first, for 3 and 4 s, and without the floor. No run had an error or a wrong answer.
The commit "Try switches for a gateway's backlog and a flood's allowance" has the switches, and `scripts/try-variants` there runs them.

## Each remedy by itself
| Change | Carried of 400,000 | µs a write | Its p50, ms | p50 and p99 at 200,000, ms |
|---|---|---|---|---|
| None, in the first run and the eighth | 279,000 and 258,000 | 71 and 78 | 219 and 607 | 2.22 and 4.67; 2.50 and 7.13 |
| The gateway gives no memory back | 284,000 | 72 | 299 | |
| That, and huge pages for it | 283,000 | 70 | 326 | 2.35 and 4.85 |
| A poll takes 128 connections, not 32 | 279,000 | 72 | 226 | |
| 4 MiB for reading ahead, not 96 | 279,000 | 73 | 248 | |
| Five lanes in nodes and gateways | 277,000 | 81 | 468 | 2.39 and 9.09 |
| Six | 253,000 | 89 | 1,089 | 3.34 and 54.7 |
| **No window of requests exceeds 4 MiB** | **312,000** | **64** | **47** | |

The four changes after the first row lie within 2% of its better run, so they count as four more runs of the old code. Against those, the short window carries 10 to 12% more.
More lanes lose again, although a node's turn is cheaper now. With five, 30 of the 32 cores are busy at 200,000, since each lane polls. They were not tried together with the short window.

**The wrong guess** was that the gateway's own code and memory were the cost, and that [a deep queue is free](a-steady-path.md#wrong-guesses-and-what-was-not-built). That had been measured on one lane of a busy machine, whose shared cache gave nothing at any depth.
Nodes and gateways took the same cores with either window, so both became cheaper by a tenth. The likely cause is that bytes which have waited 100 ms in a socket have left the caches. These machines have no counters that could show it.

## The choice
| Option | |
|---|---|
| A bound of 4 MiB, as measured | A disk whose writes take 50 ms could then be given only 18,000 small writes a second by each lane. |
| A target of a few times the shortest latency | A standing queue raises the shortest recent latency, and an old one is wrong once a disk has slowed. Not built. |
| **The window grows past 4 MiB only while writes spend under 20 ms between the gateway and a node of its site** (`crates/protocol/src/window.rs`) | Each reply already says how long the write was at the node. The rest is the queue in the sockets, to which no disk and no link between the sites adds. |

The rule first had 4 ms. The simulator's random delays then passed for a queue, and `a_long_queue_beside_short_ones_gets_no_error_while_all_can_be_carried_in_time` had 206 errors on its slow link.
It passed with 8, 12 and 16 ms, and with 20 the rule never applies there. That test also failed for a larger allowance (see below), so [haste](haste.md) has little margin in it.

At 4 MiB that time had a median of 8.5 ms and a p99 of 20, so the rule should hold the window at about 5 MiB. That is an estimate. **The figures above are of the switch,** which also bound a node's window of small writes, and the gateway's of large ones. No write waited at the former, and `peak` has none of the latter.
A load of reads alone keeps the large window, since their replies do not say where the time went. Bounds below 4 MiB were not measured.

## What remains, by stage
Times are p50/p99 in ms.

| | Gateway's queue | Network | Journal | Peer | Save | Outside the gateway, mean |
|---|---|---|---|---|---|---|
| Offered 400,000, before | 0.06/2,410 | 60/163 | 0.48/4.3 | 32/117 | 0.35/3.4 | 1,148 |
| With the short window | 7.8/1,691 | 8.5/20 | 0.41/1.5 | 8.1/22 | 0.29/1.2 | 967 |
| At 200,000, before; the link takes 1.5 | 0.03/0.06 | 0.22/1.09 | 0.04/0.44 | 1.75/3.11 | 0.03/0.10 | 0.18 |

**350,000 is missed, and nothing here shortens the p99 at 200,000,** where a lane has far less than 4 MiB in flight. With the short window the lanes of both roles take 0.96 to 0.98 of a core. A write costs the gateways 25 µs and the nodes 39, and 400,000 allows them 50 together.
This is where the full lanes' time went before the change, by `perf`.

| Share of the lanes' samples | Gateways | Nodes |
|---|---|---|
| Copies in user space | 10% | 12% |
| Copies in the kernel, to and from sockets and the journal | 8% | 11% |
| The cipher and the checksums | 5% | 12% |
| The kernel's release of locks, which includes waking others | 5% | 3% |
| The largest function of our own | 2.5% | 4.1%, which prefetches |

So no single change to the code is left that would gain 5%. Fat LTO was [measured before](cuts-in-a-lane.md), and was not tried again: it gained 0.5 to 7% for a build three times as long.

## A larger allowance for a flood
A flood beside other groups [gets little over half](short-queues.md) of what its lane could carry. Two remedies ran in the simulator's test of that, which wants 50,000 writes a second. The others' p99 is 2.7 ms without the flood.

| What a flow may queue | The flood's writes a second | The others' p99, ms | The other tests of flow control |
|---|---|---|---|
| **32 KiB** | 35,600 | 3.9 | |
| That, and what it carries in 0.6 ms | 47,400 | 4.4 | Floods on a slow link get unequal shares, and a long queue gets 345 errors. |
| That, and what it carries in 1 ms | 52,300 | 4.7 | The model's queue is too long. |
| What it carries in 1 ms, from 32 to 128 KiB | 48,700 | 4.8 | The model passes. The simulator's were not run. |
| The same with 1.1 ms and 144 KiB | 50,300 | 4.7 | Likewise. Its four neighbours that were tried had 47,300 to 49,100. |

**Neither was kept.** Only one fitted pair of constants reaches the aim, and each gain for the flood is paid for by the p99 of the groups that do not flood. The issue stays open.

## The form that shipped
`474718c1` ran for 60 s with 400,000 offered, three times in turn with 0.4.1. It carried 289,000, 288,000 and 296,000 at 66 to 69 µs a write, with no error. That is less than the fixed window's one run of 5 s, and more than the 274,000 of `00a81dec`, which ran for 15 s on another machine.
The median of the stage `network` was 24 ms, where about 10 had been expected and `00a81dec` had 103.
