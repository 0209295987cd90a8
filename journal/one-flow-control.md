# One flow control

*This describes `64be1f4`, [an attempt that did not ship](refused-write-path-work.md).*

## The problem
A write passed 21 mechanisms of flow control in five crates. Each had been added to cure one measured failure, and three of them were feedback loops in series.
Fairness was done four times, aging twice, and the gateway had four limits on memory. The first ten mechanisms were in the daemon and the NBD server, where the simulator
could not run them. On the `mixed` profile the bulk window starved: journals were quick, and other writes took seconds.

The result is described in `crates/protocol/src/flow/mod.rs`. This entry records the choices. Figures marked *model* come from `cargo test -p twinsite-protocol --lib flow::window -- --nocapture`,
and those marked *simulator* from `cargo test -p twinsite-sim --lib overload -- --nocapture`.

| Before | Now |
|---|---|
| A byte limit for each connection, read-ahead and the memory budget | One budget, of the size of the last two together. What used to be read ahead is now simply in the gateway's queue. |
| The admission queue, aging, the queue timeout, and turns by shard with urgency | A `FairQueue` in each lane of each shard, inside the state machine |
| The in-flight limit for each flow, and a window for each node | One `Window` for each lane |
| The leader's window for small writes, and its bulk window with three overrides | One `Window`, which small writes skip unless they overload the path |
| The resync's disk window | The same `Window` |
| The resync throttle | Unchanged. It is the second algorithm. |

## Choices
**The gateway has no queue across groups.** The plan was one queue, fair between groups and then volumes, in front of a window for each node. But a stalled shard then holds the
window of its node, which had needed a reserve, and the [earlier runs](overload-without-errors.md) showed that only the limit for each shard removed the errors. So each shard has its own windows,
and groups compete only for the budget and at the leader. In both places a group may take more only while it holds less than remains, which gives equal shares without any scheduler.

**Small writes have no window at the leader.** Any window that follows the latency would close on commits of 15 ms that it did not cause. They join the window only after every one of them
has been 20 ms late for 100 ms. In the model, 400,000 writes a second with commits of 2 to 15 ms, fourfold bursts and stalls of 100 ms are never held back.

**Within a shard, requests are sent whole.** Taking turns by parts would let twenty writes of 4 MiB share a narrow link, and all fail.

**Limits apply at each gateway, and are reserved on arrival.** A global limit would need the leaders of all of a group's shards, in both sites, to agree. Taking tokens when a request is
sent would let the first lane or shard that is looked at take them all. The cost of reserving is that a group's limit is shared in order of arrival, and not equally by its volumes.

**The resync throttle stays.** [Each of its parts](lulls.md) has a measured reason, and its tests pass with little margin. No attempt was made to merge it with the window.

## Finding the base latency
The leader's window must tell its own queue from a path that has become slower. This took most of the work.

| Option | Longest queue, four senders on 1 Gb/s (model) | What went wrong |
|---|---|---|
| Raise the base when the smallest window is still late, and restore the window | 169 ms | Each node took the others' queue for the base, and the targets ratcheted upward. |
| The same, raising it only just enough | 1.4 ms for small writes, but 52 ms with 16 senders | The ratchet was slower, but still there. |
| **All leaders halve their windows together, once a second, and take the base from that (chosen)** | 2.7 ms, with 99% of the link used | |

[Draining had failed before](small-writes-pass-bulk.md), because the nodes drained at different times. The resync throttle already had a clock in common, so the leaders use it too, half a period apart.

Other wrong guesses:
- **Jitter within a round is enough.** A slow disk answers in batches, which vary from round to round and not within one. The window then carried 12 of 27 MiB/s (simulator).
- **Small writes show the base.** They sometimes wait for one sync where bulk always waits for two, so bulk took the second for a queue: 4.5 of 27 MiB/s. Only the window's own writes count now.
- **A round's quickest answer shows the queue.** With bursts, the first write of each finds the link empty, so the window grew until it held nothing back. A journal's p99 was 46 ms at 500 Mb/s (model),
  and 1.28 times the floor's in the lab. Counting only the writes that were sent into a half-full window brought that to 10 ms.
- **A long request can be sent first, and paid for in later turns.** A volume whose queue emptied lost its debt, so with writes of 1 MiB the others starved for 2 s in the lab. Requests now save up first.
- **A probe can last as long as the last round.** After one slow round, each probe ran into the next, and the window never adjusted again.
- **A request that waits for the budget shows its own age.** It does not if the queue moves. So a connection is overdue when its oldest unanswered request is, and its unstarted requests then fail too.
  Without that, the last answer to a burst took 16 s in the NBD server's tests.

## Results
Eight groups half fill a link with writes of 64 KiB to 1 MiB, and twice overfill it (model). Each cell is the p99 in ms of a journal, and of the other writes.

| Link | No window, like the floor | With the window |
|---|---|---|
| 0.5 Gb/s | 79; 90 | 10; 153 |
| 2.5 Gb/s | 103; 118 | 9; 140 |
| 10 Gb/s | 90; 102 | 4; 107 |

In the lab, `scripts/bench-profile FOLDER -- --profile mixed --scale 0.05 --duration 15s` gave these p99s over the floor's. Each is one run of a development build on a busy machine, and neither had an error.

| | Journals | Other writes | Reads, in ms |
|---|---|---|---|
| Before | 0.39 | 7.64 | 244 |
| Now | 0.52 | 0.71 | 8 |

The figures of the next table move by a factor of up to two with any change to the code.
Floods of two and five times the limit, beside four journals in other groups (simulator). Every write was answered within 10 s, no journal had an error, and their p99 was normal 2 s after the backlog had cleared.

| Flood | Carried | The journals' p99 over its quiet value, from 3 s after the flood began |
|---|---|---|
| One group, 256 KiB, on a link of 12 MiB/s | 99% | 2.2 and 2.6 |
| One group, 8 KiB | 98% | 3.0 and 2.5 |
| Four groups on two nodes, 256 KiB | 99% | 5.6 and 2.9 |
| Four groups, 8 KiB | 99% | 3.2 and 6.3 |
| One group on a slow disk | 95 and 99% of its best | 1.8 |

## What a review found
- **A reply that causes no RST does not show that a client is alive.** In a lab, a host flooded a volume, left the connection open and rewrote a block on a new one. The writes in the old socket landed last
  whenever the gateway was not reading it at once, because of a pause, a cut or a limit. Waiting until the old connection is idle would let a busy one shut a second out for ever. So the new connection waits
  for the bytes that had reached the gateway's machine when it opened, which `FIONREAD` tells.
- **A connection stayed marked as held back while it waited for the rest of a payload.** If its host had vanished, every write of the next connection failed. Two counts of bytes have replaced the mark.
- **A limited volume could fill its group's part of the budget**, and each of the group's other volumes then got a permit only when one of its requests ended. Limited volumes now have accounts apart.
- **A disk that turned slow was taken for a queue** until the next probe, so the window shrank when it should have grown. A latency that leaps by 100 ms from one answer to the next now resets the base.
  With syncs of 200 ms, the first 2 s then carry more than 6 MiB, as they did with the old window (model).
- **The simulator did not check the write barriers.** Its hosts abandoned writes, but nothing said that those must not land last. It now does, and catches `OvertakeAbandoned` and `OvertakeBarrier`.

## What remains
- **Large writes from both sites at once fill only 55 to 60% of the link**, and the aim is 90%. On 1 Gb/s, `bench --depth 32 --size 1MiB --reads 0` carried 132 to 143 MiB/s in five runs on a busy machine.
  The old code carried 128, and the floor 239. In one run the directions had 112 and 31 MiB/s. The likely cause is that each direction's acknowledgements wait in the other's queue, so both leaders see one latency,
  and the one with the higher target takes nearly everything. The simulator shows the same: the two directions carry 52 to 70% of 120 MiB/s on average, and often one has 99% and the other 9%.
  An additive step that grows with the jitter, in place of a target that does, evens them out. But with five steps for each ms they still carry only 64 to 71%, and on 12 MiB/s the journals' p99 rises from 50 ms to 150 ms,
  so it was not kept. With acknowledgements behind data, both directions are full only while their windows are nearly equal. One-way delays would avoid that, but need a time in each acknowledgement, and are untried.
- **The aim of twice the quiet p99 is missed on the simulator's link**, where one message in fifty is up to 15 ms late. The window keeps a queue as long as the jitter. Allowing less met the aim for one group,
  but the slow disk then fell to a fifth of its throughput, and errors are worse than a slow p99. On the model's quiet links the queue stays under 3 ms. The tests' limits guard the figures above, and not the aim.
- A flood of small writes is not slowed while its queue stays under 20 ms. Nor is anything slowed in front of a node's cores: up to 8 MiB from each lane can wait in the node's socket.
- Under a lasting overload, writes that need 1.6 s of the link each get 80 to 85% of it. The old code measured 90% in the lab.
- A group's hosts can still queue more than the budget, and be answered late without an error.
- Slow clients keep their own pool of memory. In the one budget, a paused guest would be disconnected whenever a neighbour flooded.
- **The code did not halve.** The files that hold the write path's flow control had 2,866 lines without their tests, and have about 2,650. Both figures include the sockets' and the shards' other logic.
  Operators' limits add 119 lines, and the description 80. Their named constants fell from 62 to 49, of which 25 are in `tuning.rs` and 16 in the NBD server. The daemon's part fell from 458 lines to 53.
  The resync throttle still has about 500 lines and 22 constants.

## A lock that became a convoy
We thought that an asynchronous lock, held only for a moment, was free. A group's connections took one in turn before they drew on the budget. Once two NBD threads had met there, every request of the
group waited for a thread to wake. On `682b7def`, `peak` on one node carried 87,000 to 89,000 of 100,000 writes a second, with a p99 of 5 to 6 s. The times by stage showed that the wait was outside the
state machine. A request that finds room now takes no lock.
