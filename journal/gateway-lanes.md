# A gateway's lanes

## The problem
A gateway was one thread, and the main job filled it at about 55,000 writes a second over both sites.

## The design
A lane is a whole `Gateway` on its own thread. The main thread answers handshakes, asks the shard's lane to connect, and then hands it the socket.
The lane lies in bits 32 to 40 of a `GatewayId`, but only on connections. Logs, fences and certificates name the process, so nothing stored has changed.

**A shard keeps its lane for the whole run.** The log forgets a gateway's request ids when it sees another incarnation, so two lanes on one shard could have a write applied twice.
The lane is chosen at the shard's first use, by the node's lane that has its nearest copy. Hashing shards was refused: a prototype with unmatched lanes took 61 µs a write, against 48.
Moving a shard between lanes would have to move sockets, paths, stamps and requests in flight, and was not built. So after a move the lanes are less well matched until the next start,
and a gateway that started beside an upgraded node of one lane keeps its old shards on one thread.

Points and cuts are saved by shard, and are dealt out at each start. The simulator gives each run of a gateway another number of lanes.

Lanes could not share nothing:
- **Timelines.** A gateway that has seen a commit from after a promotion acknowledges none from before, in any shard of that group. The lanes keep one table of those. A commit reads one atomic counter.
- **Memory.** A pool divided by eight is smaller than one large request, so one stalled group would block its lane, and eight whole pools would break the bound. There is one pool under a lock, which a
  group takes only beyond its own 256 KiB. That share is for each lane. A lane that frees memory would always be first to take it again, so each posts its waiters, and the oldest goes first.

A lane with nothing to do took 0.5% of a core for its ticks. One that has no shard now wakes under twice a second.

## What a request costs
All figures are from a build with assertions, on a machine with twice as many busy threads as cores. They are rough, and say nothing of latency.

| Offered, writes/s | Lanes | Carried | Busiest gateway thread, cores |
|---|---|---|---|
| 50,000 | 1 | 47,500 | 0.69 |
| 100,000 | 1 | 51,700 | 0.81 |
| 250,000 | 1 | 53,700 | 0.80 |
| 100,000, not polling | 4 | 100,000 | 0.47 |

So a lane that is offered two and five times its limit for 4 s carries no less. No run was long enough for many requests to time out.

At 60,000 on four lanes a request took 41 µs: 19 in the kernel, of which 8 for sleeping and waking, 9 in the state machine with its tables and allocation, 5 for copies, checksums and TLS, 2 in the NBD table and 2 in the runtime.

- **Tables in the order of numbers.** Requests were in three hash tables and a B-tree. They are now in queues that are indexed by tag or id (`util/series.rs`), and admission hashes a flow once, not five times.
  The state machine alone, with 750 shards and a scripted node, took these µs a write in three runs each. It gains only with a backlog.

  | In flight | Before | After |
  |---|---|---|
  | 80 | 2.3, 2.6, 4.2 | 2.4, 3.7, 2.9 |
  | 5,000 | 4.5, 5.7, 5.7 | 2.9, 5.8, 3.0 |

  The wrong guess was that hashing is the cost. The same code takes three times as long between system calls, so it is mostly cold caches.
- **Rounds.** A lane with 32 requests running reads its sockets at most every 100 µs, so that one send takes several. In the prototype that saved 8 of 45 µs, and added 0.18 ms at p50.
  Here the gateways took 3.1 cores before and 3.0 after, which is noise: a busy machine makes batches by itself. It has yet to be measured on a quiet one.
