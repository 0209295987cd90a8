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

That left the target missed. The gain is 60 µs, where 150 were expected. Of the 0.44 ms that remain, 0.15 are between the gateway and its node, 0.17 are at the other site and the link's ends,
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

The first three rows are pairs of labs side by side on a busy machine. The floor's median on the idle one is 1.53 ms, so these too missed the target, at 1.23 to 1.26 times. None was kept then, and the code is on the branch `try-turn-order`.
The kernel probably undoes many of the moves, since it likes to wake a thread on its waker's core.

## The host's rhythm
A trace of every turn showed about 70 µs for each wake-up that is not foreseen. No lane has a rhythm, but a host with one write in flight does, and so does the process that it reaches.
So a node's lanes share the last seven gaps between arrivals. If those are alike, each lane that has had a request in the last 25 ms sets an alarm 0.11 ms before the next. They all poll until any of them has it, or it is 0.15 ms late.

These are single runs of a release build on 32 idle cores, from the branch `try-path-cuts`. The floor's median was 1.57 ms. Cores are those of gateways and nodes, and the link took 0.5 more.

| | Median, ms | Over the floor | Between gateway and node | The peer | Cores |
|---|---|---|---|---|---|
| Without, and with its turns timed | 1.94 | 1.23 | 0.15 | 1.67 | 0.43 |
| **Nodes follow the rhythm** | **1.83** | **1.16** | 0.10 | 1.66 | 0.67 |
| Gateways do too | 1.87 | 1.19 | 0.11 | 1.66 | 0.78 |

**That meets the target, in one run.** Another run turned four changes on and off every 34 ms. It was the first on its machine, and had a median of 1.99.

| Change | µs saved | |
|---|---|---|
| Nodes follow the rhythm | 5 | Why so little was not found. The gaps were less even there. |
| **A lone entry is sent before the journal is written** | 23 | Kept, since that is also how long the journal takes in the trace. The table above is without it. |
| The alarm rings 60 µs sooner | 13 | Not kept, since every lane would poll that much longer. |
| Gateways follow the rhythm | 9 | Not kept |

In a third run a mapped journal saved 33 µs. It was [not kept](what-a-write-costs.md#the-cuts).
