# Floods and limits

*The flood limit has since been [replaced](short-queues.md).*

## The problem
A gateway let each flow have 300 ms of its throughput in flight, and each node 150 ms. Everything beyond the gateway is first in, first out, so every other group of the lane waited as long. In the simulator a flood took
the journals' p99 from 23 to 323 ms, and of two floods the one with the longer queue got 3.4 times as much. There were no limits for an operator to set.

Figures marked *model* are from `cargo test -p twinsite-protocol --lib admission::flood -- --nocapture`, which has a path of 1.7 ms and a queue that serves 71,000 requests a second.
Those marked *simulator* are from `cargo test -p twinsite-sim --lib overload -- --nocapture`, whose link carries 12 MiB/s and holds one message in fifty for up to 15 ms.

## Where a flood waits
| Option | |
|---|---|
| A fair queue at the leader, as in [the first attempt](one-flow-control.md) | Not built. When a lane's thread is the limit, the queue is in its socket, before any code can sort it. |
| A short window for each node | [Tried before](floods-and-storms.md). It also holds back groups that cause nothing. |
| **A limit for each flow, at admission** | Chosen. The backlog stays in the host's socket. A light flow pays two comparisons, and has no state for it. |

Each queue has one loop that aims at milliseconds: this one for small writes and all reads, and the leader's window for bulk writes. The older bounds of 150 and 300 ms keep requests from expiring when many light flows
overload a path together, which this limit does not see. **They were not deleted,** so there is one more mechanism than before, and not one in place of the others.

## Finding the base
The p99 of the queue in ms, with over 99% of the server used in every case (model):

| Floods | 1 | 2 | 3 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|
| Each probes a second after the lowest latency that it has seen, as in BBR | 0.7 | 1.1 | 0.9 | 3.8 | 21 | 47 |
| **All probe at the wall clock's whole seconds**, with clocks up to 3 ms apart | 0.7 | 1.1 | 1.1 | 1.2 | 1.9 | 2.7 |
| The same, with the final target | 0.5 | 0.6 | 0.7 | 0.8 | 1.5 | 2.4 |

We expected the first to fall into step by itself. But a flow that probes alone removes only its own share, and from four flows on the target lets the queue grow faster than that. No later dip is then a new minimum.
Nodes use the witness's clock for this, but a gateway does not hear the witness.

## Latency against throughput
One flood beside four journals, three seeds (simulator):

| Target | Share of the link | The journals' p99 over their usual |
|---|---|---|
| No limit | 0.99 | 14 |
| 1.25 times the base | 0.74 to 0.79 | 1.4 to 1.7 |
| **1.1 times, and 0.3 of the smoothed jitter** | 0.80 to 0.87 | 1.6 to 2.0 |
| 1.1 times, and 0.45 of each round's jitter | 0.81 to 0.87 | 1.8 to 2.2, and shares of 1 to 1.8 |
| 1.25 times, and 0.5, 1 or 2 of it (one seed) | 0.90, 0.95, 0.96 | 2.0, 2.2, 3.4 |

**On a path that stalls, both cannot be had.** Two labs of one lane ran side by side on a machine with more busy threads than cores, and were offered `peak` at 60,000 and 85,000. With the first target they carried
69 to 102% of what the lab without a limit did. With one or two jitters it was 89 and 90%, in one run each. The busy group of an overloaded `peak` is a flood like any other.

Two ways round that were only reasoned about. To allow a flow as much as all the others have in flight protects nobody once the others use half of the path. To loosen the limit as a backlog ages rewards the longest queue.

**A burst is no flood.** At first one round of 25 ms was enough. A burst of 20 ms that overfills a lane then got a probe, and its backlog lasted 43 ms where it needs 37 (model). A queue must now stand for 250 ms.
The price is at the start of a flood, when each flow may have 1 MiB in flight. That is some milliseconds on a lane, but four floods on the simulator's link delay the journals by up to 290 ms for 3 s.

**It costs the main job nothing on a calm machine.** Two runs at 200,000 with a p99 of 270 ms had cast doubt on that. So `e71920af`, which has no such limit, ran in turn with three variants of `e461a6a2`.
That was on 32 cores without AVX-512, with 3,000 volumes, for 4 s, and with the seeds 41 to 43. A star marks a run with over one core stolen.

| | p99 at 200,000, ms | Thousands carried of 330,000 | Their p50, ms |
|---|---|---|---|
| `e71920af` | 5.6, 5.8, 5.4 | 263, 277, 254 | 99, 68, 93 |
| No limit | 5.1, 4.9, 6.8 | 279, 246\*, 282 | 74, 106\*, 74 |
| **A target of 1.1 times, from 1.5** | 4.5, 4.3, 4.7 | 276, 289, 278 | 10, 9, 10 |
| 1.6 times, from 2.2 | 5.4, 4.2, 3.9 | 268, 278, 255\* | 21, 18, 36\* |
| The same with five lanes | 6.8, 9.2, 11\* | | |

No request waited at the gateway in any run at 200,000, so the three middle rows differ there only by noise. The two slow runs were of a build that carried only 229,000, whose busiest lane was probably full.

## Old backlogs starved the others
A shard whose next request was 3 s old went first at its node's window, and the time in the socket counted. Beside 40 groups with backlogs, a light group's p99 was therefore 3 s. Only the time in the router counts now, and it is 0.3 s (simulator).

## An operator's limits
They apply at each gateway, for the reason given in the first attempt. That one reserved a time for every queued request, and failed those that would be late. Now a connection reserves for one request at a time, so a group's
limit is shared by connections and not by the lengths of their queues. And the deadline stops while a limit holds a volume back, since 128 writes of 1 MiB under 10 MiB/s would otherwise give a guest `EIO`.
Such a write still counts as a second old, so its host is checked. With `twinsite-sim --limits`, 500 seeds each of `mixed`, `failovers` and `hot-blocks` passed.

## One stall made every client slow
`a_burst_of_large_writes_waits_in_the_sockets` was said to fail once in 30 runs, and its message was not kept. It passed 80 runs of 80. With the gateway paused for 1.5 s as the burst began, it failed in four runs of four: the gateway took 369 to 401 MiB, where it
usually takes 180. After [one slow payload](bugs/H7-slow-host-fails-others.md), a client that could not be read ahead had 1 ms for its own, and so all 36 were read without admission. A hurried client now earns time by what it sends.
Runs with such a pause then took at most 190 MiB. **That this was the original failure is an inference.**

## What remains
- Shares are equal for each shard, gateway and kind of request. A group that floods through two gateways gets two.
- Many flows that each have under 64 requests in flight can still queue 150 ms together.
- A write that has waited for 100 ms still has its host checked. No function of that was among the 40 costliest of a gateway that was offered four times its limit over the Unix socket.
- Anonymous connections that all begin to write one volume still take turns. Each waiter looked at all the earlier ones at every poll, and now looks at 20. 3,000 then connected in 6 s where they took 13, but 1,853 writes failed where 2,098 had, in one run each.
- **The cost to `peak` near its limit is not known.** At 200,000 on a quiet machine, with one lane nearly full, two runs of five had a p99 of 272 and 284 ms, half of it before the gateway sent the write. The others had 10 to 20.
  The limit may have caused that backlog, or only have moved it. There was no run without it. The one quiet run of `scripts/bench-overload` was void, since cores were taken and its loads started late.
