# The long cut

**Problem.** After a cut under writes that fill 82% of the link, the way back took at least 2.3 times the least that the link allows. The aim is 1.5.
[A new order](one-turn-for-each-group.md#the-order) should have given 1.5 to 1.75 by a fluid model, and gained nothing in a lab.

## The bottleneck
Hosts dirty 70% of the link's rate while no group is admitted, and take 85% of it once all are. So the backlog falls by between 30 and 15 points, **less every point that resync leaves unused.**
The fluid model had the link full. In a lab at 64 Mb/s it carried about 89%, and the way back took 2.7 times the least.

Labs side by side on a busy machine could not tell remedies apart, since the emulated link itself fell short of its rate. So the load was rebuilt in the simulator (`race/long_cut.rs`), with the real nodes, witness and store.
It has a link of 134 Mb/s, three nodes a site, 31 groups and a cut of 24 s, and other groups are the busy ones every 12 s. It gave 2.6 times, with 88% of the link carrying data.

The throttle aims at a queue of 0.1 ms, or of the path's noise. At 10 Gb/s that is thirty blocks, but here it is half of one. Live writes come at random, so a queue that short is often empty.

## Remedies
Each is one run of seed 0 ("Try a longer queue, one order for the link and levelling in a long cut"). A queue is given in the time that one block takes on the link.

| | Times the least | At risk, GB-seconds | Data, as a share of the link | Mirrored writes: p50 and p99, ms |
|---|---|---|---|---|
| As it was | 2.60 | 33.5 | 88% | 3.9, 95 |
| One group at a time on the whole link | 3.08 | 42.4 | 86% | 3.6, 284 |
| Levelling: always the group with the most left | Over 4 | | 70 to 90% | |
| A queue of 3 blocks | 2.06 | 22.4 | 91% | 5.0, 237 |
| A queue of 6 | 1.89 | 23.0 | 92% | 6.7, 183 |
| A queue of 6, and two groups at a time | 1.93 | 21.0 | 93% | 5.9, 132 |
| A queue of 6, and levelling | 2.91 | 116.9 | 85% | 5.0, 180 |

Seeds differ by as much as some remedies do, so close rows do not rank. The old and the chosen code were run on three:

| Seeds 0, 1 and 2 | Times the least | At risk | Mirrored p50 | p99 |
|---|---|---|---|---|
| As it was | 2.60, 3.30, 2.67 | 33.5, 47.2, 35.7 | 3.9, 4.0, 4.5 | 95, 145, 201 |
| Chosen | 2.35, 1.97, 2.20 | 30.9, 23.2, 26.1 | 4.7, 4.8, 5.5 | 195, 148, 132 |

A lab agrees: 64 Mb/s, a cut of 40 s, one run each on a busy machine. It took 282 s before and 223 s with a queue of 4 blocks, where the link allows 104, and 58 and 37 GB-seconds were at risk.
The second run was of a debug build, and the first of an optimised one. The chosen target is up to 3.9 blocks, since small windows aim higher.

**Chosen:** a target of three blocks, which is what 0.1 ms is at 1 Gb/s. So faster links, for which the bound on live writes' p99 was tuned, are as they were.
A slower one gets the same queue in blocks, up to 2 ms, which a probe pause still drains. That costs mirrored writes about a millisecond here, and takes about a quarter off the time and 30% off the data at risk.

**Wrong guesses.** The order was thought to be the bottleneck. Levelling, which the fluid model had soonest at 1.2 to 1.4, was the worst.
The likely cause is that it changes its group all the time, so that paths keep starting, and ends with every group outrun at once. One group at a time leaves the link idle at each change.

## What is left
**The aim of 1.5 is missed.** Probe pauses take 3% of the link and headers 2 to 3%, so 93% is close to all that there is. With that, and groups admitted evenly, the backlog falls by 22 points at first and 11 at the end, which makes 1.85 times.
To do better, resync must pause less, or groups must be admitted later and stay at risk for longer. A [share](a-share-for-resync.md) is the way to be quicker.

Hosts are also still slowed at times. The p99s above most likely come from groups that become busy during their turn, and set off auto-converge.
At 2.2 times the least, a cut of three hours under this load projects to about 15 hours. That is an extrapolation from 24 s on a slow link.
