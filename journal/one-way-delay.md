# Bulk is paced by its own direction's delay

## The problem
Writes of 1 MiB from both sites, 16 in flight at each, on a quiet machine of 32 cores with the disks in memory, carried 158 and 264 MiB/s of a link of 298. On 10 Gb/s they carried 832 and 331.
A write's median was 35 ms and its p99 560, because some lanes starved. [The window](small-writes-pass-bulk.md) had three faults.

- Acknowledgements wait in the other direction's queue, so both sites saw one latency. Only the larger of their windows filled its direction.
- Each lane had its own idea of the base: the quickest write that it had ever seen, and a guess at other delay. One that started late took the others' queue for part of it.
- A lane with small writes aimed lower than the others. It gave them its share, and its small writes met their queue all the same.

Its minimum rate, meant for slow disks, also put up to 32 MiB on a narrow link.

## The design
| Part | What it replaces |
|---|---|
| A member puts a heartbeat before its acknowledgement of bulk. The leader learns from it how long that queued, and leaves half of this out. | Nothing |
| All lanes halve their windows together once a second, by the witness's clock, and take the base from that. [An earlier attempt](one-flow-control.md) found this. | The estimate of other delay, and the detector of noise |
| Each write moves the limit, by an error that is bounded. There is one target. | Rounds, their two statistics and two targets |
| Heartbeats count the messages received. The limit is exceeded only once the link has delivered everything. | The minimum rate |

## Options
These are from the model, `cargo test -p twinsite-protocol --lib bulk_window -- --nocapture`, with the constants of that moment. Each cell has the share of the worse direction, and the p99 in ms of both queues together.

| Share of the acknowledgement's delay that is left out | 1 lane each way, 2.5 Gb/s | 1 and 4 lanes | 16 and 2 lanes, 10 Gb/s |
|---|---|---|---|
| None | 60%; 1.4 | 32%; 1.4 | 15%; 1.3 |
| A third | 97%; 2.6 | 96%; 3.0 | 90%; 3.9 |
| Half | 97%; 2.9 | 95%; 3.4 | 97%; 5.8 |
| All | 96%; 4.2 | 95%; 5.1 | 96%; 6.4 |
| **Half, with a drain's lower quartile for its median, and the final constants** | 97%; 2.3 | 96%; 2.5 | 97%; 2.4 |

## What failed
- **Late samples.** A drain's slowest writes completed after it had been concluded, and formed a drain of their own. Under noise the queue grew to 45 ms.
- **A drain of 10 ms from each lane's first write.** On a slow link the lanes' first writes are far apart, so each saw the others' queue. A drain now lasts for two latencies.
- **Starting at 128 KiB.** A burst ends before its first drain, and noise closed the window meanwhile. Of 400 seeds of the simulator with bulk and a slow disk or a departure, 6 had a write of over 500 ms.
  With 512 KiB until the base is measured, none of 1,200 had.
- **Telling a slow disk from a narrow link by the acknowledgements alone.** A bound by what had lately completed starved a disk with syncs of 200 ms, so that it never looked busy enough to be left behind.
  A bound by the size of the last batch let eight lanes build a queue of 19 s on 16 Mb/s, since acknowledgements that wait behind data come in batches too.

## What remains
- With bulk both ways, acknowledgements come in bunches, and so does the data that they release. One lane of 16 may get 40% of an equal share. Pacing would need a timer far finer than the tick.
- Eight lanes on 16 Mb/s, both ways, fill only half of one direction, and their queues add up to nearly a second (model).
- Without a witness, nodes drain at different times. The base is then capped at four times the quickest write. That was modelled for one node only.

## In the lab
Writes of 1 MiB from both sites, in MiB/s from a and from b, on the quiet machine. Each figure is one run of 3 s. The old runs had 16 in flight and skewed volumes, and the new ones 32 and even volumes.

| Link | Before | With this window |
|---|---|---|
| 1 Gb/s | 86, 85: 72% | 100, 115: 90% |
| 2.5 Gb/s, beside a journal | 257, 201: 77%. The journal's p99 was 5.4 ms. | 243, 210: 76%. It was 8.5 ms. |
| 10 Gb/s | 832, 331 | 789, 409 |
| 10 Gb/s, both sites on one disk | 320 MB/s in all | 157, 145 |
| `mixed` at a quarter scale, p99 of all writes | 8.7 to 9.8 ms | 9.1 ms, and 6.9 for journals |

**So 85% is met only on 1 Gb/s, and the lab is well short of the model.** The model has no CPU time. A lane needs about 1.5 ms for each MiB that it sends or receives, so four cannot fill 10 Gb/s both ways,
and one volume stopped at 585 MiB/s with its lane full. Time in a lane's turn or a disk's batch also grows with the window, and is taken for a queue before anything is saturated. Lanes still get unequal shares: a write's p99 is still 20 times its median.

Those runs came before a last change. Half of the first 512 KiB still made a queue, so the base began too high and took seconds to fall. The first drain now goes down to two parts, and a lower base counts at once.
On a busy machine, with one run each on 2.5 Gb/s, the old window carried 192 MiB/s with a journal's p99 of 17 ms, the new one 301 at 31 ms, and with that change 278 at 15 ms. It was not repeated on the quiet one.

A target of half the base, and not a quarter, took the busy machine's disk from 195 and 232 MiB/s to 366 and 374. It also took the journal's p99 in memory from 10 and 15 ms to 19 and 35, so it was not kept.
A target that follows the spread of a drain's samples might give both. It is untried.
