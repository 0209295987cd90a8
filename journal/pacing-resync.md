# Pacing resync by delay

**Problem.** Resync should take 80% of what live writes leave of the link, and keep their p99 within 1.25 times. Many
nodes share the link, and none knows what the others send.

## A fixed rate against delay-based control
"Try a fixed rate for resync" (4e9e304, removed by e03f7fd) leaves only the operator's cap. Its one-line change was measured on
top of the present throttle, with `scripts/bench-resync --bandwidth 500Mbit --rtt 15ms --backlog 3s [--cap RATE] share` and disks in
memory. Each cell gives the share of the spare link and the live p99 over that with resync paused, in three runs.

| | Live writes at 50% | At 82% |
|---|---|---|
| Fixed at 200 Mb/s | 83%; 1.04, 1.06, 1.42 | Overloads the link: a p99 of 0.9 to 1.3 s instead of 18 ms |
| Fixed at 72 Mb/s | 29% by arithmetic, not run | 86 to 87%; 1.09, 1.14, 1.36 |
| **By delay (chosen)** | 98, 99%; 1.20, 1.21; and 51%; 1.08 on a stalling host | 87 to 95%; 1.16, 1.21, 1.23 |

A fixed rate that is right is gentler, since it keeps no queue. But it is right for one load only, and during a resync the mirrored
load rises from nothing to its peak as groups are admitted. Too high a rate costs fifty times the latency. The cap remains, as a limit.

## Tuning
Figures marked *model* come from the real `Throttle` on a model of the link, with no disks:
`cargo test -p twinsite-protocol --lib throttle -- --nocapture`.

- **A target fixed above the least round trip starves resync on busy hosts.** At 15% of it, resync took 26% of an idle link of 1 Gb/s on a
  loaded machine, and 20% in the model. Letting the target grow with the jitter gave 88%, and 90% in the model. A standing queue
  adds no jitter, so this does not feed on itself. Rounds of six round trips instead gave 72%, and would give way more slowly.
- **The price of that is latency.** With 15% of the round trip or three quarters of the jitter, resync took 96 to 100% of the spare link
  and the p99 was 1.12 to 1.41 times, above 1.25 in seven runs of nine. Live writes come first, so it is now 10% or three fifths.
- **The floor was one block in each round trip.** From 500 nodes that is more than the whole link. A window below a block, with rests,
  brings their p99 to 1.32 times at 50% and 1.64 at 82% (model), which still misses. With 3 or 50 nodes it is 1.08 to 1.13 (model).
- **A wrong guess** was that this floor also explained the poor figures on a slow link. There a block takes 0.11 ms, so live writes make
  a queue of their own, and filling the gaps lengthens it. In the model 1 Gb/s gives 1.21 and 1.29 times where 10 Gb/s gives 1.10.
  So to keep the proportions, a link that is slowed down needs a longer round trip too.

**What that left.** At a round trip of 1.5 ms the target was 0.15 ms, about what a virtual core takes to wake. On such machines resync
left 10 to 27% of an idle link unused. The throttle before this tuning took 53 and 59% beside this one's 73 and 79%, on a loaded machine.

**Since then** [lulls](lulls.md) have replaced the least round trip and the jitter as the measure, so the figures above are of the earlier throttle.
