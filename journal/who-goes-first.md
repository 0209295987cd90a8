# The tail at 100,000 writes a second was the scheduler

**The problem.** With lanes, `peak` at 100,000 had a p99 of 4.9 ms, where the floor had 2.2. We expected long steps on the lanes' threads:
freezing for a checkpoint, freeing a generation, reports to the manager, ticks.

**The method.** A release build on an idle virtual machine of 32 cores, 3,000 volumes, labs in memory, 5 s after a warm-up of 3 or 4. A patch that was not kept timed nine phases
of every turn by the wall and the thread's clock, which cost about 3%. `/proc/*/task/*/schedstat` gave each thread's wait for a core. **Every figure is one run.**
48 GiB of tmpfs had been written and deleted first: see the last section.

**The guess was wrong.** In 4 s the eight node lanes had 285,000 turns. Of those 265 took over 0.5 ms and 8 over 1 ms, and they were simply large batches of 50 to 60 events.
No phase stood out at a checkpoint, a report or a tick. That was with 150 groups. With 600, at 10,000 writes a second in the dev profile on a busy machine,
68 of 56,000 turns had few events and yet a phase of over 0.2 ms of CPU. The longest was a step of a report, at 0.47 ms. Thousands of groups on a lane were not measured.

The stage `peer` had a p99 of 4.2 ms, and no other stage had over 0.7. The link's threads waited for a core for 0.85 s in each second, **while ten cores were idle.**
The likely cause is that the kernel will not wake a thread on a virtual core that has halted, so it queues the thread behind a checkpoint's, until the next tick of 4 ms.

| Change | p50 / p99 / p99.9, ms | p99 of `peer` |
|---|---|---|
| None | 2.37 / 4.94 / 6.4 | 4.2 |
| No polling | 2.88 / 5.81 / 7.6 | 4.5 |
| A short slice for lanes, and `SCHED_IDLE` for checkpoints | 2.42 / 4.21 / 5.6 | 3.2 |
| A link that polls, a batched index, [records in place](records-in-place.md), checks with the data (below), and no hints in nodes or gateways | 2.04 / 3.05 / 4.8 | 2.3 |
| **That, with a short slice for lanes and journals, and `SCHED_BATCH` for checkpoints** | 2.06 / 2.84 / 4.0 | 2.3 |
| That, with `SCHED_IDLE` for checkpoints, and a short slice for all the lab's threads | 1.98 / 2.65 / 3.5 | 2.0 |

The floor had 1.57 / 2.23 / 4.3 beside the fifth row. So most of the gain was the lab's, and the last three rows are within what single runs can differ by.

**`SCHED_IDLE` was not chosen.** On a full machine it gives a thread a three-hundredth of a share. The journal would then fill, and a lane could wait for the store's lock while its
holder had no core. The two hints that were chosen change the order of threads and not their shares, and need no privilege.

## Lease checks go with the data
Once checks overlapped, each read could cost a send and a receive at each node, on the heartbeats' own socket. A send is about 10 µs of a turn of 60.
On a connection that sends over 500 messages between two rounds of heartbeats, a check now takes the data channel.

| At 100,000 | Writes' p50 / p99 | Reads' p50 / p99 | Cores that nodes spend sending | The link's cores |
|---|---|---|---|---|
| On their own channel | 2.07 / 2.89 | 1.99 / 2.66 | 2.25 | 3.9 |
| With the data | 2.06 / 2.84 | 2.03 / 2.79 | 2.11 | 3.3 |

That is a small gain. Its price is that a read on a busy connection waits behind the data, as a small write does, though for no longer than until the next round.
The simulator is unlikely to send so many messages, so 840 seeds of five scenarios were run with a threshold of 2. None failed.

## Memory that the virtual machine has never touched
The first run on a fresh machine had 2.19 / 8.4, and its floor 1.59 / 3.5. The checkpoints' threads took 3.7 cores for the store's new pages of tmpfs, where they later took 1.0,
and the generator was 5 ms late at p99. The lanes had no long turns, since the journal's ring is written at the start and [their own memory is kept](fresh-memory.md).

## One write in flight
Its median is 2.07 ms, or 1.33 times the floor's, on 0.41 of a core. The target is 1.2. The five threads on its way all sleep between writes, and the stages put each wake-up at 70 to 100 µs.
Polling on all of them would take three cores. Waking shortly before an answer is due could save two of the five, which would still miss. It was not built.
