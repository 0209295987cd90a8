# A steady path through the state machines

**The problem.** A write took 61 to 73 µs of CPU time on 3,000 volumes, where the roofline is about 34, and 12,000 volumes carried far less for no known reason.
The target was 400,000 a second on 12,000 volumes at 60% of 0.4.1's cost. **These changes alone miss it.**

## Why 12,000 volumes carry less
The same work takes longer, because more of its state is in no cache. No scan over connections or shards shows in a profile of one lane with its 3,000 of them, and no function but `memmove` has over 5%.

| Offered 300,000, before these changes | 3,000 volumes | 12,000 |
|---|---|---|
| Carried | 285,000 | 189,000 |
| A node's four lanes, which are full, µs a write | 14 | 21 |
| The rest of a node, mostly checkpoints | 7 | 15 |
| Both gateways | 25 | 36 |

The second and third rows assume that the lanes had four cores. The load used 1 MiB of each volume, so 12,000 also have four times the blocks, fewer of which a checkpoint finds rewritten, and the store takes more new pages.
That part belongs to the load. The rest is inferred, since these machines have no counters of misses.

## The method
The example `steady` runs a gateway's lane and a node's at each site on a simulated clock, with their encoding but no sockets. Under callgrind, with a last cache of 1.25 MiB, it counts the same in every run.
For a write and its quarter of a read, over both sites, it began with:

| | Instructions | Misses of the instruction cache | Misses of the last cache, reading |
|---|---|---|---|
| Nodes | 50,600 | 1,420 | 317 |
| Gateways | 19,400 | 280 | 87 |

About 90 of the misses are copies of payloads. Each write advanced its copy about three times at each node, and each time the copy asked its resyncs, joiner, laps, recorders, repairs, scrub, snapshots and witness whether they had work.

## The changes
| Change | Why | Gain alone |
|---|---|---|
| **A steady copy only commits and serves** (`node/replica/steady.rs`), and knows whose leases it needs | See above | 3,500 instructions, 270 misses of code and 32 of data, in a run in which a scrub that the example never answered kept over half of the advances full |
| Numbers are encoded without a loop (`util/encode.rs`) | Postcard's took 4,900 instructions, and its callers as many | Not counted apart |
| A frame that is sealed at once has no checksum | The cipher's tag covers the same bytes from a few microseconds later. A frame that waits keeps its checksum. | Half of the passes of XXH3, which had 4.5% of a node's lane and 2.5% of a gateway's |
| A queue of one write has no buffer | Two queues for each write | Not counted apart |
| A view, a log, a volume's fences, a shard and a connection are each prefetched whole | Their lines were missed one after another | Callgrind cannot show it |

A steady copy stays so only through the hosts' traffic, so an event that somebody adds later ends it by default. In the simulator, half of the steady advances are followed by a full one, which must do nothing.

## On real processes
Release builds on 32 quiet AMD EPYC cores, in memory, with four lanes, 2 s of warm-up and 4 s measured, in turn. *After* has the first three changes. No read was wrong.
The last two have not been measured, and should go if they gain nothing. *Before* is `c45b7d8f`, which itself took about 15% more than 0.4.1 (98 to 103 µs against 87, offered 400,000). That cause was not isolated.
The first run of all met memory that had never been touched, so it flatters the change.

| Volumes | Offered | Carried before, and µs a write | After |
|---|---|---|---|
| 12,000 | 300,000 | 134,000 at 132 (the first run); 166,000 at 115; 189,000 at 109 | 221,000 at 94; 199,000 at 101; 222,000 at 94 |
| 12,000 | 360,000 | 190,000 at 109 | 217,000 at 97 |
| 3,000 | 300,000 | 285,000 at 66 | 292,000 at 66 |
| 3,000 | 360,000 | 284,000 at 67 | 316,000 at 62 |

## Wrong guesses, and what was not built
- **A deep queue was thought to make every write dearer,** by pushing it out of the caches. It does not. One lane with 2,000 volumes took 28.0 µs a write at a node with 8,000 requests in flight from each site, 28.0 with 1,000, and 32 to 40 with 256 or 128 (a busy machine).
  Larger batches gain more than the misses cost, so no window was shortened.
- **Admitting a write as it arrives,** with no advance until it is durable, saved two advances of six, and was taken out again. Beside 12 backlogs, the light groups' p99 was 14 to 22 ms with it and 14 to 19 without
  (`the_backlogs_of_a_busy_lane_share_one_short_queue`, eight seeds, of which three exceeded its 20 ms with it). Without it, the four seeds compared give the same figures whether or not copies are steady.
- **One table of requests in the gateway.** All four are a `Series`, whose insertion and removal took under 700 of a gateway's 19,400 instructions in the three that the example has. The tables hold different fields, so one would touch as many lines.
- **Sealing in the frame's buffer** saves a copy within the cache, which is under 1%.
- **Acknowledgements for each lane.** They are 1.5 of a write's 5.4 messages, but they share their packets, and each must still visit its copy.
- **A decoder of our own** could save about 2,500 instructions, on input that peers control.

## What stands in the way
At saturation a node's lane spends 23% in the kernel, 11% copying, 7% in the cipher and 40% in the state machine with its encoding. A gateway's spends 38% in the kernel, nearly all for the one `recv` and `send` of each request.
The largest misses left in a node are those of applying a write: a volume's size, its fences, their table and its seat lie in four places, which take about 35 misses a write.
