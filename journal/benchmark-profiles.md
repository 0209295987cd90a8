# A benchmark with a large site's traffic

*This describes `64be1f4`, [an attempt that did not ship](refused-write-path-work.md). The profiles came back in 0.4.*

**Problem.** Version 0.2 was tuned on 16 small volumes, for 5 s, and carried about 150,000 writes a second there. With thousands of volumes, a connection
for each, and a few busy groups, the same code carried 71,000, and beyond that its p99 was seconds. The benchmark had hidden this in three ways. Few
connections let a gateway read many requests with each system call. The generator batched its own sends. And all groups were about equally busy.

[docs/dev/benchmark.md](../docs/dev/benchmark.md) describes the profiles. Their shares and sizes are our estimates, and were not fitted to a trace.

## Decisions
The options that were not chosen were reasoned about, and not built.

**One random process for each connection.** One process for each thread, which then picks a volume, is cheaper by a heap operation. But the schedule would then
depend on the number of threads and machines. With a seeded process for each connection and kind of request, any division gives the same requests, and
the floor gets exactly the mirror's writes. A test checks both. The price is that threads are unevenly loaded, since a busy volume is never split.

**An address is a function of the write's number.** A read of earlier data needs the address of an earlier write. A list of them grows without bound, and a small
sample of them stays in every cache. So the address of a volume's nth write is a hash of n, and a read picks an n.

**Skew is set by its result.** A fixed Zipf exponent gives the busiest 1% another share at each scale, so the exponent is found by bisection. Each site
is ranked separately, which keeps the sites even. At a quarter scale one group therefore makes 40% of its site's writes. Rounding the 1% up was a mistake: with
just over 300 groups a site it counted four, and the busiest six of all made 37%.

**Volumes are reused, not zeroed.** Zeroing 800 TB before each run is too slow, and new volumes for each run mean that the store is always empty. Each sector now
names the run that wrote it. Intact data of an earlier run, in the right place, counts as the volume's initial contents. A lost write of this run is still
caught, but the loss of an earlier run's data is not.

**A queue for each connection.** The old limit of 16,384 requests was for a whole thread, so one stalled group stopped the sends of every volume on that thread. That
would have shown up as other groups' latency. Requests now wait on their own connection, without their data.

**The checker keeps 16 bytes for a settled block,** where it kept 64. A minute at the peak touches over ten million blocks.

**The generator does not poll.** It [used to](open-loop-pacing.md), for the last 100 µs of a long wait. Its median lateness is now 0.03 ms, for the floor and the mirror alike.

**The floor is unchanged,** so that ratios can be compared with earlier ones. At 400,000 writes a second, 73% of its CPU time was in the kernel, so a rewrite could save little.

**Histograms are merged, not percentiles.** Earlier runs on many machines quoted the median of the machines' p99s, which hides the machine with the busy group.

## What the tools cost
These are single runs of 3 s, of a development build with the floor's files in memory. The machine had 32 cores and was busy with other work, so the CPU times are rough
and the latencies are not given. Each run was the floor alone through the emulated link, and carried all that was offered. The busiest thread is in brackets.

| Load | Generator, cores | Link | Floor |
|---|---|---|---|
| `peak` at 400,000 writes/s, 3,000 volumes | 7.4 (0.67) | 7.6 (0.83) | 3.7 (0.51) |
| The same rate on 8 volumes | 7.3 (0.54) | 7.2 (0.70) | 2.9 (0.46) |
| The same bytes in writes of 64 KiB, 8 volumes | 1.6 (0.79) | 3.7 (0.44) | 1.5 (0.19) |
| The same on 64 volumes | 1.7 (0.83) | 3.9 (0.34) | 1.6 (0.20) |

The link's cost follows the number of system calls, not of connections. Its one reading thread for each direction is close to its limit when 400,000 small writes cross one by one, as the
floor's do. That would lengthen the floor's tail, and flatter the mirror. The generator's cost for large writes was measured before its data became a masked copy of a table, instead of a hash for each word.

## It shows the collapse
On the same busy machine, version 0.2 with one node a site and 3,000 volumes had a p99 of 2.4 ms at 20,000 writes a second, beside the floor's 1.8. Offered
100,000, it carried 91,000, with a p99 of 1,029 ms beside the floor's 3.7, while the generator's p99 lateness was 0.3 ms.

## What it does not do
- A journal that two machines write to is not read back, because neither knows the other's writes. A machine with one site's gateways reads back only there.
- The old data is only 32 writes for each volume, and seconds old. Cold data needs a long run first.
- The floor gets no reads and does not compress, so `database` puts about twice the mirror's bytes on the floor's link.
