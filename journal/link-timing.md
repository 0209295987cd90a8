# How the emulated link keeps time

*The threads described here have been [replaced](a-lab-that-polls.md). The timing, the queue and the cuts are as they were.*

**Problem.** Every latency figure of the project is taken across this link, so it must add its delay to within
0.1 ms and carry 10 Gb/s each way. It must need no root (which rules out netem) and must not burn a core, because
tests run several labs on two cores.

All figures are from `cargo run --release -p twinsite-link --example measure`, one run each unless a range is given, on a
32-core virtual machine that was doing other work. A round trip of 4 KiB over bare loopback takes 0.08 to 0.11 ms there,
nearly all of it the two ends waking up. So a perfect link of 1.5 ms shows about 1.6 ms.

## Accuracy
| Idle link of 1.5 ms, round trip in ms | p50 | p90 | p99 |
|---|---|---|---|
| Sleep on a timerfd until a fixed 30 µs before the deadline (three runs) | 1.68 to 1.76 | 1.77 to 1.84 | 1.90 to 1.94 |
| **Learn the lateness, wake that early, poll through the rest** | 1.605 | 1.655 | 1.726 |
| The same, confined to two idle cores | 1.608 | 1.641 | 1.699 |

One way, to a receiver that never sleeps, the chosen design gives 0.740 ms at p50 and 0.787 ms at p99, for 0.750 asked.
The guess that a timerfd alone would do was wrong: an idle virtual core takes about 0.1 ms to wake, and that varies.
Polling is rationed to an eighth of the time, so under dense traffic delivery is late by one wake-up instead (reasoned,
not measured). Spinning all the time was not tried, for the reason above.

Waking up to *read* costs as much again. Both designs avoid paying it by dating each packet from the kernel's receive
timestamp instead of from the read.

| Two cores shared with two busy loops, round trip in ms | p50 | p90 | p99 |
|---|---|---|---|
| Default scheduling | 1.480 | 3.221 | 5.851 |
| **Threads ask for a 0.1 ms time slice** (no privilege; Linux 6.12 or later) | 1.470 | 1.488 | 3.425 |

The p99 that remains includes the measuring threads, which have no such help: in that run bare loopback had a p99 of 3.2 ms.

## Throughput
| Eight streams, echoed, so both directions at once | Each way |
|---|---|
| One thread per direction, packets of 62 kB, a ring buffer per flow (four runs) | 5.2 to 6.0 Gb/s |
| **A reading and a writing thread per direction, packets of 125 kB, buffers handed over** | 10.000 Gb/s |
| The same with the cap at 100Gbit | 11.3 Gb/s |
| The same as the second, with everything confined to two cores | 8.5 Gb/s |

The guess that one thread would do was wrong too: a profile showed it spending its time on copies, on zeroing the
kernel's pages and on waking receivers. The headroom above 10 Gb/s is thin on this machine. `splice` would save the
copies but gives no timestamps, and was not tried.

## The queue
It holds 4 MiB, or 20 ms' worth on a link slower than 1.7 Gb/s: 4 MiB at 100Mbit would be a third of a second, which
no lease survives well. TCP cannot drop, so when it is full the senders take turns, one packet of 0.1 ms each. A small
message still waits out the whole queue: with 64 streams flooding a 100Mbit link both ways, its round trip was 46 ms.

## Cuts
A cut holds a flow's bytes, and its end of stream, at the far end of the wire and stops reading it. They do not occupy the
queue, and they arrive after the heal, as retransmissions would. A new connection is not put through while either
direction is cut, and is forgotten if its caller leaves. Two differences from a real network remain: `connect` itself
succeeds during a cut, and in a one-way cut the other direction of an open connection keeps flowing although its
acknowledgements would be lost.

## Several outlets
With four nodes a site and 150,000 writes a second, a lane's one outlet thread was fully busy. The floor gave it away: with
its journal in memory it should take 1.7 ms, and its p50 was 2.41, 2.38 and 2.17. So the link was adding 0.5 to 0.7 ms of its own.

A lane now has up to five outlets, by the machine's cores, and each flow belongs to one. There is still one queue,
since the intake alone decides when a packet arrives. The floor's p50 became 1.70, 1.74 and 1.70.

We had guessed that the mirror would gain as much. It did not: its p50 went from 4.7, 5.2 and 3.8 ms to 4.1, 4.8 and 4.3,
and nothing changed at 80,000 a second or at depth 1. So its ratio to the floor is now worse at that rate, and truer.
