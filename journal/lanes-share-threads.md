# Lanes share threads

**The problem.** Each lane had a thread, and each thread with steady work polled. So 25,000 writes a second took 16.4 cores in both sites' nodes and gateways, where one lane a process needs 4.3.
Yet a survivor needs more lanes than four, and a node cannot give a lane up.

## The design
A lane's tasks are one unit, which a thread polls only when it has been woken. A thread asks the kernel and yields once in each round, however many lanes it has. Polling and its alarms belong to the thread.

| Option | |
|---|---|
| Move a lane's whole runtime | A thread cannot wait for several runtimes at once, and a local runtime is bound to its thread. |
| A reactor of our own, with one epoll for each lane inside the thread's | A move would be one call. But every event would pass two or three nested epolls, and timers and diallers would need a second home. Not built. |
| The runtime's work stealing | It moves a task at any wake-up and leaves the sockets behind, and its idle threads cannot poll. Not built. |
| **A runtime for each thread, and the lane registers its sockets again after a move** | Whatever it does not register again, such as a timer, still works through the old thread. So forgetting one costs time and nothing else. |
| Make a gateway's lane `Send` | Every `Rc` and cell on a request's way would become a lock. Instead all the tasks that share them move together, behind one `unsafe impl`. The threads have no `spawn_local`, so none can be left behind. |

Three things had silently belonged to the thread. A slab of writes is freed as a whole, so a quiet lane would have pinned a busy one's slabs. A gateway's lane slept between its rounds. And a lane that
ticks must have seen every heartbeat, so the kernel is asked again after a move, and within a round that has lasted 1 ms.

## When to move
A thread's busy share says nothing, since its batches shrink until it is always busy. The measure is Little's: the rate of requests times the length of the round that a request finds under way.

The first rule had one limit on that for all threads, and gathered lanes again after 0.25 s. These are single runs of 4 s, with `peak` on 3,000 volumes in memory and a release build on a quiet machine of 32 cores.
Times are p50/p99 in ms, and cores are those of the nodes and gateways. That commit's nodes were about a fifth slower than 0.4.1's.

| Lanes, limit | 25,000 | Cores | 100,000 | Cores | 200,000 | Carried of 400,000 |
|---|---|---|---|---|---|---|
| 4, a thread each | 1.71/2.42, 1.66/2.17 | 16.4 | 1.90/2.57 | 17.6 | 2.41/4.85 | 252,000 |
| 4, 16 | 1.87/2.91 | 5.5 | 2.02/2.97 | 14.4 | 2.56/4.95 | 268,000 |
| 4, 32 | 2.08/3.70 | 4.7 | 2.25/4.14 | 12.8 | 2.55/5.26 | |
| 4, always one thread | 2.04/3.41 | 4.4 | | | | |
| 6, 16 | 1.84/2.93 | 6.3 | 2.01/3.15 | 17.4 | 2.47/33 | 199,000 |
| 6, always one thread | 2.10/3.28 | 4.4 | | | | |
| 8, 16 | 1.90/3.44 | 7.0 | 2.12/4.40 | 19.1 | 9.2/167 | 194,000 |
| 8, always one thread | 2.36/4.60 | 4.5 | | | | |

- **Four lanes on one thread are not one lane.** Each has its own sockets and journal, so each pays a turn's fixed cost. A node's rounds took 0.16 ms at 25,000, and a gateway's 0.03.
- **No single limit suits both rates.** The one that keeps 25,000 on one thread costs 1.5 ms of p99 at 100,000. So the limit is now divided by the number of threads in use: a second thread doubles a process's cost, and a fourth adds a third.
- **Moves seem to cost.** A limit that was crossed now and then had a worse tail than never moving. So a gathering that does not last makes the next wait twice as long.
- **The wrong guess** was that lanes which share threads would be free. On one machine, six or eight lanes carry a quarter less than four.
