# A cheaper load

**The problem.** Offered 400,000 writes a second, the load generator took eight of a machine's 32 cores. Users gain nothing by a cheaper one.

**What it spends.** In a profile at 36,000 requests a second for each thread, a request took about 3 µs of the generator's own code and 4.5 in its sockets. The rest was polling.
So its threads are about two thirds used when all is carried, and fewer would make it late. Under overload most requests only join a queue, and the threads mostly poll.

**The change.** A thread that has nothing to do naps for 100 to 250 µs, if its recent answers have taken 500 times that long (`crates/tools/bench/src/engine/slack.rs`). A server that keeps up never sees a nap, and the floor has the same rule.
Requests keep the times at which they are due, so a nap counts in their latency. On Unix sockets a site also has at most one thread for four cores, where five times the limit used to start 16 on 32 cores.

| Single runs, `peak` offered 400,000, [with second lanes](two-lanes-for-one.md) | The generator's cores | Its lateness at p99, ms | Carried |
|---|---|---|---|
| Polling | 7.5 | 5.4 | 187,000 |
| Naps | 4.1 | 6.5 | 193,000 |

**It frees 3.4 cores, and they bought 3%, which is within the noise.** Without second lanes 232,000 were carried both by the old build with the old generator and by the new one with naps.
So the machine's cores were not the limit, as had been thought. Single lanes were. In that pair the lateness rose from 1.2 ms to 5.6, beside latencies of over 200.

**Not done.** The link is as it was: its 1.4 to 2.5 cores are copies through loopback, and polling. The checker's table of versions misses the cache for each request, which could be fetched ahead.
