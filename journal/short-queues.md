# Short queues

## The problem
The [flood limit](floods-and-limits.md) failed in both directions on real processes.

**It did not protect the other groups.** Their p99 went from 2.1 to 20 ms. We thought that the limit never engaged, since the flood's latency was its depth over its rate. But that holds wherever requests wait.
A trace of every round, on two lanes of a busy machine, showed that it did engage, after 0.3 s, and then aimed at the wrong thing:
- It steered the *quickest* answer of each 25 ms. A lane answers in turns, so the mean was 1.3 to 2.3 times that.
- Its probes put the base at 2.5 to 2.8 ms, where the first had found 1.8. It also allowed for jitter, which its own window caused. So the limit crept from 180 to 490 requests at each gateway.

No trace was taken on the quiet machine that gave the 20 ms. The simulator saw none of this: its threads cost nothing, it had one gateway, and its usual p99 was 23 ms.

**It starved ordinary traffic on a disturbed path.** There the shortest latency is far below the mean whatever the load, so a busy journal counted as a flood.
`scripts/bench-profile DIR --lanes 1 --rtt 2ms --jitter 10ms -- --profile peak --volumes 200 --rate 20000` carried 16,300 a second with a p99 of 4.5 s. It now carries all, with 95 ms for the busiest groups and 88 for the others (one run each).

The simulator now has both cases (`world/turns.rs`). *Model* means `cargo test -p twinsite-protocol --lib admission -- --nocapture`, and *simulator* `cargo test -p twinsite-sim --lib overload -- --nocapture`.

## The rule
A flow may have in flight its best recent rate times its path's latency, and 32 KiB. That replaces the detector's four phases, the 300 ms bound for small writes and reads, and the wall clock: drains follow a node's clock, which heartbeats carry anyway.

We did not build one window for a node with a fair queue in front. Equal allowances give equal rates without a scheduler, and a stalled shard holds only its own.

The hard part is the path's latency. *Starved* is the backlog over the requests in flight, for a steady flow on a path with a median of 12 ms and a p99 of 100 (model).
*Stalling link* is the others' p99 beside a flood, where they usually have 22 ms (simulator).

| What counts as the path | Starved | Stalling link | Branch |
|---|---|---|---|
| The shortest latency, and more of the mean as rounds differ more. The mean steers the limit. | 230 to 4,300 | Not run | `try-noise-by-unsteadiness` |
| Four times the noise of the requests in a drain | Up to 57 | Not run | |
| The same, or the sudden falls between rounds | Up to 2.5 | 97 ms | |
| That, and at most the best rate times base and noise | Up to 1.2 | 30 to 43 ms, with 60 to 83% of the link | `try-limit-by-mean-latency` |
| The best rate alone, with one probe in each drain | Up to 0.6 | Up to 47 ms, and shares of 1 to 1.7. One sample a second varies too much. | `try-noise-by-probes` |
| **The best rate, and only the falls** | Under 1.5 | 35 to 37 ms, with 77% | |

Steering by the mean shrinks the limit in every slow round, so any underestimate starves. With the best rate, an underestimate only stops growth.
The threshold and the weight of a fall were fitted to these tests: 1.5 and 3 starved the model's flow, and 2 and 8 left one seed 67% of the link.

Beside a flood from both sites, where the threads are the limit, the others' p99 is 3.9 ms against 2.6 (simulator). The flood gets 38,000 of the 66,000 writes a second that are spare, since short turns leave the threads idle at times.
Variants that gave it 48,000 and 55,000 had 4.2 and 5.9 ms.

## Sparing the main job
- **Credit.** A flow may exceed its limit at twice its usual rate. It was in every variant, so its gain alone is not known. A busy group that turns into a flood keeps it for some seconds.
- **Twice what the unhindered flows have in flight.** This came after the run at 200,000 below, and has not been timed on that machine. It has a price: in the simulator's overloads by four groups the journals' p99 rose from 54 to 230 ms.
  And where the other groups use over a third of a lane, a flood can queue 2 MiB from each gateway.
- **A group that has a gateway's lane to itself** may queue 512 KiB. Groups at other gateways then wait behind that.

## On real processes
A release build on 32 cores, one run each, before the second of those rules. The hypervisor took up to 2.4 cores, so **the floods are void**: the usual p99 was 7 to 12 ms.

| Case | Result | Cores taken |
|---|---|---|
| `flood 50000 2048` | 14 to 18 ms against 9 to 13. With half the allowance, 9 to 11 against 7 to 9. | 1.9, 1.1 |
| A flood of 1 MiB reads | 11, 13, 13 and 2.8 ms, against 8 before it and 2.1 after | 0.9 |
| `peak`, 400,000 | 269,000 and 273,000 carried. The old code had 202,000, with 1.1 cores taken. | 0.1, 0.3 |
| `peak`, 200,000 | The busiest groups' p99 was 688 ms and the others' 23. The old code had 284 and 54. | 1.0, 0.9 |
| The disk, 75,000 | 23 ms for the busiest groups, and 21 for the others | 0.4 |
| `survivor`, 100,000 | 18 and 17 ms | 0.9 |
| `surge 40000 1400000` | 212,000 carried, with no error. The generator sent only about half. The steady load's p99 was 390 ms at most, and usual as soon as the backlog had gone. | 2.4 |
| `kill 150000 b-node-0` | Steady 5 s after the death, as before | 0 |

Two runs of the final code with one lane, on a machine with twice as many busy threads as cores, were void too: 7 to 27 ms against 2.4 to 5.5, and 34 to 105 against 5 to 53.
**So the target of twice the usual p99 has been shown only in the simulator.**

There, too, that lane carried 59,000 writes a second when 160,000 were offered, and 50,000 when 400,000 were, with no error. With one flooding group it had carried 74,000, and the best for `peak` was not measured.
The steady load's p99 was 130 to 360 ms meanwhile, since every group with a backlog queues its allowance. At the higher rate the surge's p99 was 12 s, which includes the wait in the generator.

## One bound on memory
Each group had 256 KiB of each class on each lane, with no bound on the sum. Those shares now come from a reserve of 40 MiB a lane. Its last 15 MiB go only to groups that hold nothing,
so a small request still passes beside 3,000 stalled groups (unit test). A gateway's memory was not measured again.

## What stays
- Bulk writes keep their bound of 300 ms, because they queue at the leader.
- The windows of 150 ms, in the router and at the leader. They bound the sum of many flows, each of which always gets one request, so that writes do not expire on a slow link. Their removal was not tried.
- A request can wait over 10 s under an operator's limit. With a longer queue than the limit clears in that time, the only other choices are to fail it or to break the limit.
  With `--limits --lanes 4`, 53 seeds of 150 also found such waits. The simulator gave each lane of a gateway its own clock, while a group's account is shared. They now have one, as in a real process.
- Anonymous connections that all begin to write one volume still take turns. Each could be the reconnection of the one before, so each waits for that one's stamp and write.
