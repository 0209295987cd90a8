# Waking before a reply is due

**The problem.** One write in flight took 1.33 times the floor, and the target is 1.2 on one core. It wakes a sleeping lane five times: with the request at the gateway and at each node, and with the answer at the first node and at the gateway.

| Option | |
|---|---|
| Poll throughout | That is [three cores](keeping-vigil.md) for each lane that writes may take. |
| Learn the rhythm of a lane's gaps, and wake before each ends | It could save all five for one volume. Built, and dropped unmeasured: successive writes take different lanes, so no lane has a rhythm. |
| **Time the last four waits for a reply, and set an alarm 0.15 ms before the shortest** | It saves two of the five, for reads too, whatever the order of the requests. |

`peak` on 200 volumes with `--one-in-flight`, on an idle machine of 32 cores. One build ran with and without the alarm side by side, three times. The floor's median was 1.54 to 1.56 ms.

| | Median, ms | Over the floor | Cores |
|---|---|---|---|
| Without | 2.05, 2.06, 2.04 | 1.32 | 0.38 |
| With | 1.99, 2.00, 1.99 | 1.28 | 0.44 |

**The target is still missed.** The gain is 60 µs, where 150 were expected. Of the 0.44 ms that remain, 0.15 are between the gateway and its node, 0.17 are at the other site and the link's ends,
and most of the rest is between the host and the gateway. Each holds one wake-up that cannot be foreseen.

## Cold cores
Timing each turn showed that the wake-ups are the smaller part. A lone write's turn takes 70 to 90 µs on a busy machine, where a small turn under load takes 30, since each lane's core has done other things for 8 ms.

| Option | Median, ms, without and with | |
|---|---|---|
| Sending an entry before the journal is written | 2.33, 2.32; 2.01, 2.01 |  |
| Pinning each process's lanes to one core | 2.39, 2.20; 2.10, 1.97 | A pinned lane cannot escape a thread of higher priority, and a burst would find all lanes on one core. |
| Moving them to one core while the process is quiet, and leaving the kernel free to part them | 2.26, 2.23; 2.28, 2.21 | |
| The same, on the idle machine | 1.88, 1.87; 1.93, 1.90 | On 0.4 to 0.5 cores. |
| The same, on another, with three labs side by side | 2.00, 2.01 | Moving ten times as often gave 1.99. The floor had 1.59. |

The first three rows are pairs of labs side by side on a busy machine. The floor's median on the idle one is 1.53 ms, so **the target is still missed,** at 1.23 to 1.26 times. None of these was kept, and the code is on the branch `try-turn-order`.
The kernel probably undoes many of the moves, since it likes to wake a thread on its waker's core.
