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

## How many lanes
A second series had the rule that shipped, the steady path and errands. It tried a **price**: while over 55% of the machine's cores have a thread that is ready, the limit doubles for each further 8%, up to 96 requests.
That is the commit "Try a price for threads on a machine that is nearly full". Each figure is one run of 4 s, after a warm-up of 2. **The hypervisor took 1.2 to 5.9 cores from those marked †,** so they show little.

| Lanes | `peak`, 200,000 | Carried of 400,000 | `survivor`, 250,000 | That in 12,000 groups |
|---|---|---|---|---|
| 4, a thread each | 8.5/247† | 186,000† | | |
| 4 | 11/248† | 222,000† | 236,000 at 24/3,584 | 120,000, and 18,101 errors |
| 4, with the price | 3.1/48† | 254,000† | | |
| 6 | 2.81/37 | 203,000† | 239,000 at 12.2/1,776 | |
| 6, with the price | 4.3/87† | 217,000† | 247,000 at 12.5/1,181 | |
| 8, with the price | 6.4/173 | 253,000 | 249,000 at 11.8/28.6 | 189,000, and no error |

In the first series four lanes carried 172,000 at a survivor, six 231,000 and 242,000, and eight all of it, with a p99 of 32 and 38 ms. In 12,000 groups four carried 142,000 with 2,086 errors, and eight 191,000 with none.

When a site's only node died under `peak` at 200,000, the stall was 1.3 s and no write failed. With four lanes the p99 reached 3.0 s, and was still 0.57 s in the ninth second. With six and the price it reached 1.7 s, and was 35 ms in the sixth.

**The default stays at four, and a survivor misses its targets.** It is bound by its lanes: with four, half of the machine is idle while a gateway's and a node's threads are full. The wait for the recorder has a p99 of 13.5 ms with any number.
But with six or eight, `peak` at 200,000 has a p99 of 16 to 300 ms where four have 5, since both sites then fill the machine. Pairs of lanes on different nodes also exchange heartbeats, so a fleet pays for each.
The price did not mend that, and was not kept. It may have raised what eight lanes carry, from 194,000, but that was on another machine and build.

## What remains
- **25,000 writes a second on five cores with the old p99 is not shown.** One thread a process took 4.4 cores, at 3.4 ms against 2.2 to 2.4. The rule that shipped had only two runs at that rate, each just after its hosts had connected.
  Four lanes took 10.0 cores†, and six took 10.0 at 1.93/3.52. Lanes may have been held apart still, which can last 16 s. A run of a minute would tell.
- **The cause of both misses is that a lane has its own sockets.** If a pair of processes shared one connection for data, a round would make one send, and eight lanes would batch as four do.
- **A survivor does not take the steady path.** In 3,000 groups on a busy machine, about a seventh of its lane went to advancing a copy in full, checking its leases and looking for a scrub.
- A move's own delay was not measured. The kernel may wake the taker on the giver's core.
