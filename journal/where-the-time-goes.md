# Where the time goes

One table for each state of the code, taken before choosing what to make faster and again after large changes.

## Method
The job is `peak` on 12,000 volumes, with both sites, the link and the load on one quiet virtual machine of 32 AMD EPYC cores, in memory that has been touched before. The builds are `cargo build --release`.

    scripts/bench-where /dev/shm -- --profile peak --rate 400000 --span 2MiB --no-floor --duration 15s

`perf` samples every core for 4 s, and a sample counts by the kernel's functions on its stack. **Send** is sockets in either direction, **disk** is tmpfs and page faults, and **wait** is polling and sleeping.
The job has no phases that machines finish one after another, so the tail is that of single requests, and of groups by their heat.

**The limit** of a write's latency is the link's round trip of 1.5 ms, and the floor comes within 0.1 ms of that. The limit of the rate is the lesser of two.
The link carries 2 × 1.25 GB/s, which is 590,000 writes a second at 1.035 times 4 KiB. The cores allow 444,000: a write needs about 34 µs of the product, by unit costs of its system calls, cipher, checksums and copies,
and takes 31 µs of the load and 7 of the link.

## Before the work of 0.5
Three runs each, in turn, with seeds 5, 6 and 7. The runs at 200,000 had the first two.

| | 0.4.1 (`9a8089a6`), offered 400,000 | `c45b7d8f`, offered 400,000 | `c45b7d8f`, offered 200,000 |
|---|---|---|---|
| Carried, in thousands a second; the limit is 444 | 228, 228, 226 | 199, 203, 188 | All |
| Seconds for 6 million writes; the limit is 13.5 | 26 | 30 | |
| A write's p50 and p99, ms; the limit is 1.5 | 470 and 11,000 | 2,300 and 11,500 | 5.8 and 374; 3.8 and 16 |
| The p50 of the busiest 1% of groups, and of the others, ms | 8,000 and 220 | 8,600 and 350 | Alike |
| Errors | 11,000 to 23,000 | 38,000 to 88,000 | None |
| CPU time a write, µs; the limit is 34 | 87, 87, 87 | 100, 98, 103 | 102, 103 |
| Nodes' cores: compute, send, disk, wait | 8.8, 1.2, 2.5, 0.1 | 9.8, 1.0, 2.4, 0.1 | 9.4, 1.3, 1.5, 0.4 |
| Gateways' cores, likewise | 3.9, 2.9, 0.1, 0.2 | 3.7, 2.5, 0.1, 0.2 | 3.5, 3.0, 0, 0.6 |
| The load's cores, and the link's | 7.9 and 1.5 | 7.9 and 1.1 | 4.0 and 2.0 |
| The p50 by stage, ms: gateway's queue, network, journal, peer, save | 22, 55, 0.8, 82, 0.5 | 55, 60, 1.0, 87, 0.6 | 0.03, 0.8, 0.3, 3.0, 0.05 |

**The machines were busy, and not waiting.** The nodes compute for 39 µs a write in 0.4.1, where their share of the limit is under 10. The stages `network` and `peer` are the queues in the sockets in front of full lanes.
**The last requests were last because they had more work ahead of them:** the busiest groups' lanes are full first, and their writes wait for the whole 10 s.

The table also showed a regression that the shorter runs on 3,000 volumes had not: the fences and repeats of version 20 had added a quarter to the nodes' computing.
So the order of work was the nodes' time in user space, then checkpoints, and then threads that follow the heat.

## Midway through 0.5
Three runs each, in turn, with seeds 7301, 7302 and 7303, and the load generator of `339a8c4f` for both. Cores and stages are the medians of the three.
The runs at 200,000 used `scripts/bench-profile` with the floor and a warm-up of 5 s, so `perf` did not sample them. No answer was wrong in any run.

| | 0.4.1 (`9a8089a6`), offered 400,000 | `339a8c4f`, offered 400,000 | `339a8c4f`, offered 200,000 |
|---|---|---|---|
| Carried, in thousands a second; the limit is 444 | 209, 219, 214 | 193, 215, 213 | All |
| Seconds for 6 million writes; the limit is 13.5 | 28 | 28 | |
| A write's p50, ms; the limit is 1.5 | 1,900, 890, 650 | 3,700, 2,600, 3,000 | 3.01, 2.85, 2.74 |
| Its p99, ms | 11,300, 11,200, 11,400 | 11,500, 11,100, 11,300 | 8.52, 7.97, 6.28 |
| The floor's p99, ms | | | 3.67, 2.90, 2.48 |
| The p50 of the busiest 1% of groups, and of the others, ms | 8,300 and 230 | 8,900 and 310 | 2.9 and 2.8 |
| Errors | 46,000, 14,000, 26,000 | 65,000, 65,000, 29,000 | None |
| Requests not sent within 10 s, in millions | 1.6, 1.5, 1.4 | 2.0, 1.5, 1.5 | None |
| CPU time a write, µs; the limit is 34 | 91, 89, 91 | 100, 94, 95 | 103, 103, 103 |
| Nodes' cores: compute, send, disk, wait | 8.5, 1.1, 2.4, 0.2 | 9.1, 1.1, 2.3, 0.1 | 12.5 in all |
| Gateways' cores, likewise | 4.1, 2.7, 0.1, 0.2 | 4.0, 2.6, 0.1, 0.2 | 8.0 in all |
| The cores of a node's busiest thread | 0.96, 0.95, 0.93 | 0.80, 0.88, 0.86 | 1.00, with polling |
| The load's cores, and the link's | 7.9 and 1.4 | 7.9 and 1.4 | 4.0 and 2.5 |
| The p50 by stage, ms: gateway's queue, network, journal, peer, save | 32, 57, 0.9, 82, 0.5 | 55, 76, 0.8, 54, 0.5 | 0.03, 0.4, 0.08, 2.0, 0.04 |
| Memory of the nodes and gateways, MiB | 1,710, 1,644, 1,679 | 2,409, 2,015, 2,017 | 1,328, 1,466, 1,299 |
| Cores that the hypervisor took | 0.6, 0.3, 0.6 | 1.2, 0.1, 0.2 | 0.3, 0.0, 0.1 |

**The most that is carried has not risen.** It is level with 0.4.1, where `c45b7d8f` was 13% behind. A write still costs 5% more CPU time than in 0.4.1, and under this overload the median write waits longer and more writes fail.
At 200,000 the p99 is 6 to 9 ms, where `c45b7d8f` had 16 and 374, though those runs were on another machine and had a longer warm-up.

**The nodes' time in user space still stood in the way.** They compute for 44 µs a write, which is their computing cores over the rate carried. 0.4.1 takes 40, `c45b7d8f` took 49, and their share of the limit is under 10. The gateways compute for 20 µs more.
The machine has 28.5 to 29.8 of its 32 cores busy, and the nodes and gateways wait for 0.3 of a core, so more threads have little to gain. To carry 400,000 on their 20 cores, a write must cost 50 µs in place of 95.

At 200,000 the busiest groups are no slower than the others, and the disk's stages are short. The 1.2 ms that the median has over the floor's is in `peer` (0.5 over the round trip), in `network` (0.4), and outside the gateway (0.3).

## After the work on turns and checkpoints
This is after [a node's cheaper turn](half-a-turn.md), [cheaper checkpoints](cheaper-checkpoints.md), [the gateway's slots](two-lanes-for-one.md) and [haste](haste.md). They were measured only together.
Three runs each, in turn, with seeds 8411, 8412 and 8413, and the load generator of `00a81dec` for both, which [naps under overload](a-cheaper-load.md). The rest is as in the table above, on another machine of the same kind. No answer was wrong in any run.

| | 0.4.1 (`9a8089a6`), offered 400,000 | `00a81dec`, offered 400,000 | `00a81dec`, offered 200,000 |
|---|---|---|---|
| Carried, in thousands a second; the limit is 444 | 229, 222, 223 | 274, 272, 276 | All |
| Seconds for 6 million writes; the limit is 13.5 | 27 | 22 | |
| A write's p50, ms; the limit is 1.5 | 360, 738, 580 | 226, 278, 237 | 2.48, 2.49, 2.24 |
| Its p99, ms | 11,200, 11,300, 11,200 | 11,000, 10,900, 10,800 | 5.46, 5.62, 5.30 |
| The floor's p99, ms | | | 2.58, 2.58, 2.88 |
| The p50 of the busiest 1% of groups, and of the others, ms | 8,000 and 200 | 7,000 and 180 | 2.5 and 2.5 |
| Errors | 5,100, 19,000, 13,000 | None | None |
| Requests not sent within 10 s, in millions | 1.3, 1.4, 1.3 | 0.9, 0.9, 0.8 | None |
| CPU time a write, µs; the limit is 34 | 88, 89, 89 | 74, 75, 74 | 95, 95, 95 |
| Nodes' cores: compute, send, disk, wait | 8.8, 1.1, 2.3, 0.2 | 8.5, 1.4, 2.4, 0.1 | 11.0 in all |
| Gateways' cores, likewise | 3.9, 2.7, 0.1, 0.2 | 4.6, 3.1, 0.1, 0.2 | 8.0 in all |
| The cores of a node's busiest thread | 0.98, 0.98, 0.96 | 0.96, 0.96, 0.96 | 1.00, with polling |
| The cores of a gateway's busiest thread | 0.91, 0.93, 0.93 | 0.99, 0.99, 0.98 | 1.00, with polling |
| The load's cores, and the link's | 4.5 and 1.3 | 5.0 and 1.9 | 4.0 and 3.2 |
| The p50 by stage, ms: gateway's queue, network, journal, peer, save | 13, 49, 0.8, 79, 0.4 | 14, 103, 0.5, 18, 0.4 | 0.03, 0.3, 0.05, 1.85, 0.04 |
| Memory of the nodes and gateways, MiB | 1,741, 1,630, 1,652 | 1,593, 1,755, 1,506 | 1,292, 1,102, 1,269 |
| Cores that the hypervisor took | 0.0, 0.1, 0.0 | 0.2, 0.0, 0.0 | None |

**It carries 23% more than 0.4.1, with 16% less CPU time a write, and no request that was sent failed.** The target is still missed by far. The nodes compute for 31 µs a write, where 0.4.1 takes 39. The gateways take 29 µs in all, where 0.4.1's take 32.
So [the disturbed run](half-a-turn.md#on-real-processes-the-gain-is-not-confirmed) that carried 111,000 showed no regression. 0.4.1 itself carried 4% more here than in the table above, so comparisons between the two tables flatter this build a little.

**The gateways' lanes now stand in the way.** Each gateway uses four, and together they take 7.9 to 8.0 cores, of which 0.2 is waiting. The queue has moved from `peer`, between the nodes, to `network`, between a gateway and its node.
The nodes are close behind, since their busiest thread takes 0.96 of a core. The machine has five cores to spare, and at 74 µs a write those would carry about 50,000 more once the load and the link have had their part. That is an estimate.
So [second lanes](two-lanes-for-one.md) are worth measuring again, but they cannot reach the target. For 400,000 on 20 cores, a write must still cost 50 µs.

At 200,000 the p99 is 2.12, 2.18 and 1.84 times the floor's. The median has 0.9 ms over the floor's: 0.35 in `peer`, 0.3 in `network`, and about 0.2 outside the gateway. The stages' p99s are 3.6 to 3.7 ms for `peer`, 1.2 to 1.4 for `network`, and 0.6 for the journal.
