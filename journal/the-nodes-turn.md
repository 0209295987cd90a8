# A node's turn

**The problem.** A write cost the two nodes 60 µs of CPU, and a few turns a second took several round trips.

**The method.** `perf` on both nodes under `peak` at 30,000 writes a second on 750 volumes, in memory, without polling. Turns were timed by the thread's CPU clock.
The build was the dev profile, and the machine had a load of 35 to 60 on 32 cores, so every cache was cold and no latency from these runs means anything. Figures are µs a write over both nodes, from single runs.

| Change | Why | Result |
|---|---|---|
| On tmpfs the node writes its journal itself, and takes the result in the same turn | Waking the thread cost more than the write. An acknowledgement now shares a send with the turn's other messages. | The journal's threads went from 7.0 to 0.03. About 4 of that moved to the node's. |
| On tmpfs small reads are answered at once | tmpfs refuses `RWF_NOWAIT`, so each read woke a thread. | The readers went from 3.0 to 0. |
| One thread keeps 128 MiB touched beyond the allocator's next free place | The old warm-up held its memory while it touched it, so the node went past it. It also stopped short of what a node uses. | Clearing huge pages on the node's thread went from 1.0, in stalls of milliseconds, to under 0.1. |
| A status report takes up to 16 turns | It described every busy group in one. | Reasoned. |
| Each group's timer for forgetting old writes has its own delay | Groups that became busy together woke in one tick every 1.5 s, and each then reconciles. | Such ticks took 1.6 to 3.1 ms. |
| A checkpoint drops the durable state once it is encoded | Until then, the node copies each replica that it changes. | Reasoned. |
| The store finds a volume's layer by hashing | It searched two trees. | Within the noise. |

**A hung disk** is handled as before. A real disk always has the thread, with one sync in flight. In memory, the thread takes over whenever a fault is injected, the checkpoint is behind, a batch is long or needs the spill file, or a write fails.
Every test of the engine now runs both on a disk and in memory.

**Polling.** Four lanes of two nodes and two gateways must leave cores for the rest, and one write in flight may use one core in all. So the journal's thread never polls, and the others poll for 0.2 ms, and only while such polls find work.
That gives up what [polling for 3 ms](keeping-vigil.md) gained for a lone write, except for the two wake-ups a node that have gone in memory.

**A wrong guess.** XXH3 looks like a tenth of the time. That is the dev profile, which does not inline its inner loop. A release does.
