# Towards half of a node's turn

**The problem.** The nodes computed for 44 µs a write, where their share of the limit is under 10, and the profile was flat. The aim was to halve the instructions and the misses of their lanes.
**That was not reached.**

## The method
The example `steady` now has what a lane has under `peak` on 12,000 volumes: 600 shards of five volumes, whose heat follows Zipf's law. It had 150 shards, and no longer ran, since it did not answer a check of its hosts.
Callgrind counts both nodes' turns, with a first cache of 32 KiB and a last of 1.25 MiB. About 3,700 of the instructions copy and sum the payload, and 2,800 are the example's own network.
Of the misses in reading, 81 are copies, mostly of payloads.

Callgrind knows nothing of prefetching, so the builds were also timed. They ran at the same time on one core of a busy machine, which gives each the same neighbours.
That is the whole example's CPU time for 200,000 writes, of which the nodes had about 60% at first. The three figures are of three cores.

| Each row adds to the one above | Instructions a write | Misses of code | Misses of the last cache, reading | CPU time, s |
|---|---|---|---|---|
| Before | 43,900 | 639 | 252 | 14.5, 13.5, 14.5 |
| A decoder of our own, shorter steps for a number, and one allocation for a write (`util/decode.rs`) | 41,600 | 621 | 253 | |
| Slots for replicas, hints for connections, no locked instruction to reach a copy, and smaller events | 38,400 | 529 | 254 | 13.8, 12.5, 13.6 |
| A steady advance looks only at what has changed, and rare code is kept out of line | 34,700 | 396 | 243 | 12.8, 11.9, 13.2 |
| A turn's state is fetched for all its messages at once (`node/warming.rs`) | 35,500 | 416 | 244 | 12.2, 11.2, 12.5 |
| Reads' volumes and the counts of traffic are fetched too, and an empty queue begins again at its first line | 35,600 | 412 | 234 | See below |

The last row took 14.0, 12.5 and 13.9 s, beside 14.8, 13.4 and 14.9 for the row above and 16.6, 14.9 and 17.8 for the first. But its build also had changes to the gateway, so that is only a bound on its gain.

None of this is meant to change the order of effects, unless a node has dropped a copy. The traces of 30 seeds were the same, line for line, before and after all but the last row.

## On real processes, the gain is not confirmed
Six runs were begun in turn on 32 AMD EPYC cores, each with `scripts/bench-where` offered 400,000 and then `scripts/bench-profile` at 200,000. Four were cut off by a limit of 130 s, which was too short.
The two that ended had different seeds, and the hypervisor took 4.1 cores from the saturated half of *after*. So they show nothing about the rate.
[Later runs](where-the-time-goes.md#after-the-work-on-turns-and-checkpoints) found a gain, for this and other changes together.

| One run each | Before | After |
|---|---|---|
| Carried of 400,000, and the cores that were stolen | 196,000 and 0.3 | 111,000 and 4.1 |
| The lanes' cores in the state machine, its prefetching and its encoding, over those in the cipher and the checksums | 3.4 | 2.8 |
| At 200,000: p50 and p99, ms | 2.88 and 7.15 | 2.65 and 8.44 |

The run *before* also shows how little was to be had. Of the nodes' 12 cores, the lanes had 5.1: 1.7 in the state machine, 0.3 in encoding, 1.2 in the kernel, 0.6 in copies, 0.6 in the cipher and the checksums, and 0.3 in the allocator.
**The checkpoints' threads had 5.6.** So even half of the state machine and its encoding would be 5 µs of a write's 97.

## What a write took, and what it takes
| | Before | After |
|---|---|---|
| Lookups of a group by its hash, with those of the two queues of replicas | About 25 | 9, of which half only warm the cache |
| `Arc::make_mut`, each with a locked instruction | 11 | None |
| Searches of the tree of connections | About 19 | As many comparisons with a hint |
| Advances that commit, and that look at the leases | 5.3 and 5.3 | 3.7 and 1.2 |
| Allocations for the write | 4 | 2 |

## Wrong guesses
- **The decoder was expected to save 3,500 instructions, and saved about 1,500.** Serde's derived code costs as much as the numbers do.
- **The old prefetching of a whole view for each message** took 1,300 instructions a write, since its length was not constant, and came too late to overlap with anything but itself.
- **Fields cannot be ordered by heat in what is stored.** Serde takes its order from the declaration, as `repr(C)` does. So only the view's hot fields lie together, and those of a copy and of a volume's fences are prefetched one by one.

## What remains, and was not built
Fetching now takes a sixth of the nodes' time in the example, and the cold copy of each payload about a fifth. Both probably wait for memory's bandwidth, so only fewer lines would help.

- **A remembered verdict for each volume's last token** would spare about 10 lines and 400 instructions at each node. It would be a second place that decides who may write.
- **Numbers of a fixed width** in messages and records would spare about 3,500 instructions that seldom wait, for 60 more bytes a write on the link and a third encoding.
- **Fewer messages.** There are still 5.8 a write in the example. An acknowledgement costs about 750 instructions, and is 1.85 of them.

These three are estimates.
