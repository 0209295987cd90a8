# Threads on a write's path poll between steady writes

*Since 0.4, a thread [polls for only 0.2 ms](the-nodes-turn.md).*

## The problem
At depth 1 a write took 1.20 to 1.27 times the floor, and 1.37 to 1.58 with two copies a site. The targets are 1.15
and 1.25. Little of the excess was work. A write wakes six more threads than the floor's does, and a wake-up costs
about 60 µs on this virtual machine, whose idle cores halt.

Under load the waker pays too. At 50,000 writes a second, 17% of a node's thread went on interrupting other cores, and
6% on its own switches.

## Options
Depth 1, p50 in ms, on an idle machine. The floor's was 1.8 to 2.0.

| | One copy | Two copies | |
|---|---|---|---|
| Sleep | 2.33, 2.29 | 2.66, 2.77 | |
| Spin for 200 µs, then sleep | 2.70 | | Too short for a round trip, so both costs are paid. |
| Naps of 80 or 150 µs, to keep the core from halting | 2.44 to 2.53 | | |
| Spin for 3 ms | 1.94, 1.95 | 2.14, 2.13 | But p99 rose to 4.5 and 4.7, and the floor's rose too. |
| Spin for 3 ms, yielding at every look | 1.98 | 2.21 | p99 2.32 and 2.71. |

The kernel likes to put a thread that it wakes on the waker's core, expecting the waker to sleep. A plain spinner then
holds it up for a whole time slice. Yielding cures that, but a poller that has lost its core must queue to get it
back, where a sleeper would be let in at once. So a yield that takes over 0.5 ms ends the polling for 200 times as long.

**A thread polls for 3 ms after its last write, once writes have come steadily for 10 ms, unless others want the
core.** An idle node never polls, nor does one that only hears beats. A gateway with 256 requests running does not
either: at saturation, polling gained 4% of throughput for 11% more CPU.

## Wrong guesses
p50 and p99 in ms at 70,000 writes a second. Without polling they were 3.16/13.45 and 3.38/5.19, and with it 3.00/4.41
and 3.00/4.43.

| Guess | | |
|---|---|---|
| BBR's pacing delays small sends, so Reno will be quicker. | 2.93/4.58 and 3.28/5.88, polling | No. |
| Shorter time slices let a woken thread in sooner. | 3.26/4.73, not polling | No. |
| Threads lose time by moving between cores, so pin them. | 2.77/3.97 and 3.01/4.35, polling | A little, and an operator can do it. |
| Polling cannot help a thread that is nearly always busy. | | It does, because those who send to it need not wake it. |

## What it came to
Before (`fa0fd42`) and after (`3bbfb97`), alternately, three times. The latter has [slabs](slabs.md) too.

| | Before | After |
|---|---|---|
| Depth 1, p50 over the floor's | 1.27, 1.24, 1.20 | 1.08, 1.05, 1.08 |
| With two copies a site | 1.43, 1.58, 1.37 | 1.16, 1.13, 1.19 |
| 65,000 writes/s, p99 over the floor's | 2.59, 1.76, 1.57 | 1.63, 1.21, 1.12 |
| 90,000 | 84, 39, 2.05 | 1.92, 1.65, 1.43 |
| Saturation, writes/s | 118,000, 104,000, 133,000 | 125,000, 145,000, 150,000 |
| CPU a write at saturation, µs | 37, 40, 34 | 37, 34, 31 |
| At 65,000 | 73, 68, 67 | 77, 76, 75 |
| At depth 1 | 620 to 1,190 | 5,400 to 5,600 |
| The database mix, p50 of writes in ms | 3.9, 3.7, 3.5 | 3.5, 3.7, 3.2 |
| Its p99 | 9.1, 7.6, 7.0 | 8.8, 9.6, 8.2 |
| Its CPU a request, µs | 106 to 112 | 251 to 258 |

## Costs
A trickle of steady writes keeps two cores of a node busy, and one of a gateway. That is why polling is on only with
eight cores or more, and why `poll = false` is kept, for a host that would rather give the core to its guests. The
database mix gains nothing at its tail and may lose a millisecond; why was not found.
