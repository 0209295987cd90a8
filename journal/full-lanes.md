# Relief for a node's full lanes

**The problem.** `peak` should have a p99 within 1.5 times the floor's at 200,000 writes a second, which is about 3.3 ms, and should carry 300,000 at 66 µs of CPU a write. The nodes' lanes were the limit.
**Neither target was met here.** One remedy gained something that showed from outside.

**The method.** Release builds on an idle virtual machine of 32 cores with 512 KiB of second-level cache a core, in memory, on 3,000 volumes, with 1 s of warm-up and 3 s measured. Each turn's stages were timed.
Every figure is one run. The two series ran on different machines, and the second had up to 1.3 cores stolen. `scripts/try-lanes` on the branches named below runs them.

## Where a lane's time goes
µs for each write, at one node, with the reads' share included.

| | Writes a turn | Receive, open, decode | State machine | Journal | Encode | Seal, send | Store | All |
|---|---|---|---|---|---|---|---|---|
| A usual turn at 200,000 | 10 | 3.3 | 5.6 | 2.4 | 0.8 | 3.5 | 1.7 | 17.3 |
| At the limit | 50 | 2.7 | 4.2 | 1.7 | 0.7 | 1.9 | 1.6 | 12.8 |
| At the limit, with the small cuts below | 50 | 2.8 | 4.3 | 1.8 | 0.7 | 2.2 | 1.5 | 13.3 |
| **With the assistant too** | 51 | 2.8 | 4.5 | 1.9 | 0.8 | 2.2 | 0.2 | 12.4 |

So a turn costs about 50 µs besides its writes. The last two rows have an hour of other changes in them.

## Wrong guesses
- **Skew.** At 200,000 the lanes took 48, 58, 45 and 46 thousand with one seed, and 55, 49, 46 and 48 with another. At the limit all four are full. Even lanes would take a seventh off the busiest and add nothing to the most carried.
  A busy group also has a shard on every lane already, so there is nothing to move. No quick balancing was built.
- **Bursts.** The busiest group's flush of pages adds 40% to the whole load for 20 ms, much of it on one lane. But with the bursts taken out of the profile, one run still had a p99 of 4.6 ms.
- **Page walks.** A miss of the TLB costs 20 to 30 ns, and a node's heap is on huge pages already. It is the third-level cache that gives nothing: on the shared machine, chasing pointers through 4 MiB took 110 to 150 ns, and through 128 MiB 175 to 195.

## First series: more threads, and copies that pass the cache
`try-lane-probes`. Times are p50/p99 in ms.

| | 200,000 | Carried of 400,000 | µs a write there |
|---|---|---|---|
| As it was | 2.55/4.7, 2.55/6.0 | 269,000, 279,000 | 65, 62 |
| Six lanes; without polling | 3.21/9.7; 3.28/8.3 | 273,000; 270,000 | 71; 71 |
| Eight lanes; without polling | 5.05/27; 4.47/12 | 245,000; 255,000 | 82; 78 |
| Each lane wakes one thread for its journal and one for its store | 3.01/5.8 | 275,000 | 70 |
| The kept copy is made with streaming stores | 2.78/7.5 | 261,000 | 66 |

With more lanes the same work took up to twice as long while cores were idle, so the threads probably shared cores. Waking a thread cost the lane half as much as the work that it handed over.
A copy that has passed the cache must be fetched again at once, for the journal.

## Second series: an assistant
A node has one more thread. Once called it looks for work by itself, so handing over costs a lane no system call. `try-lane-assistant`.

| | 200,000 | Carried of 400,000 | µs a write there |
|---|---|---|---|
| None | 2.72/5.2, 2.70/6.4 | 271,000 | 67 |
| **It takes the store's work of full lanes** | 2.43/4.5, 2.60/6.1 | 276,000, with 1.3 cores stolen | 70 |
| That, and a turn's replicas are prefetched | 2.44/4.2 | 290,000 | 70 |
| It takes all the store's work | 2.75/6.2, 2.70/6.8, each with a core stolen; 2.57/5.0 with prefetching | 286,000 | 70 |
| A second one writes the journals of full lanes | 2.60/5.3 | 269,000 | 76 |

Prefetching left the state machine's time as it was, so that row counts as one more run of the row above. The assistant carries about 5% more and takes about 0.2 ms off the median. Its gain in p99 is within the noise.
The second assistant took the journal off the lanes, but the machine had no core left for it.

These assistants polled, which is what raised the CPU time. The one that was kept naps for 0.15 ms instead. That form was [measured later](what-a-write-costs.md). With `local_reads`, a read on a full lane waits for the nap.

## Small cuts
These were judged by `perf` on a busy machine, with two builds side by side and the samples scaled by those of the cipher and the checksums. Such totals vary by 4%.
The kept ones came to 7% there, and **did not show on the idle machine.**

| Change | Share of a lane saved | |
|---|---|---|
| A view indexes its recent writes only when a volume has a second writer, or ids out of order | 2.2% | |
| A thread reuses the small blocks that it has freed last | 1.4% | [Since deleted.](what-a-write-costs.md) |
| Writes wait for admission in queues, not in a tree | About 0.7% | |
| A record's fields are gathered before they are copied; a write is prefetched for its commit, and a slab for the next | About 1% together | |
| A status report describes 2 groups in a turn, not 16 | None | Reasoned: it added about 0.15 ms to ten turns in a row. |
| Memory is touched ahead only once | None | That thread took 2 to 10% of a core. |
| A generation's patches lie in short runs, which are prefetched for the whole turn | About 1% | Not kept: `try-lane-prefetch`. |
| One unit of code generation for the crates of the write path | Within the noise | Not kept. The build took 70% longer. |

## What remains
Offered 300,000, the mirror carried 290,000 with the gateways' lanes as busy as the nodes', and 29 of the 32 cores in use. The nodes' other threads, mostly checkpoints, took 3 cores, or 10 µs a write.
So on one machine no single stage is the limit any more.

Mapping a journal in memory would save most of its stage. It was not built, since it would help no real disk and would pass the tests' injected faults by. Optimising by a profile was not tried.
