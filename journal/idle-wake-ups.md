# What an idle node wakes for

**Problem.** With two copies a site and 12,000 volumes an idle node used about 2% of a core, which is its limit, and
with 12,000 groups an idle manager used 15 to 20% on a busy machine. Each thread's run time and wake-ups were read from
`/proc/PID/task/*/schedstat`. Old and new labs, of 8 nodes a site, ran side by side on that machine.

| Groups | Node, before | After | Its main thread, before | After | Manager, before | After |
|---|---|---|---|---|---|---|
| 600 | 2.04% | 1.67% | 1.41%, 246 wake-ups a second | 1.26%, 211 | 1.3% | 1.2% |
| 600 | 2.02% | 1.63% | 1.40%, 204 | 1.24%, 171 | 1.8% | 1.1% |
| 12,000 | 1.83% | 1.34% | 1.24%, 181 | 1.01%, 145 | 19.9% | 1.1% |

**The manager** went over its whole catalog whenever a report had news, and a scrub that ends is news several times a
second. Such reports no longer count.

**The node.**
- *The lab's cuts* were polled 50 times a second, for 0.2 points. The kernel now says when they change.
- *Beats fall into step* (chosen). Sending one's own beats together saves nothing, since it is those received that wake
  a process. So a process that hears a beat in the second half of its period starts its round at once, and the whole
  deployment beats together. No beat is later than before, and no wall clock is involved.
- *Beat less often.* Not built: a lease would have less left to run when a beat is late.
- *Skip ticks while nothing is due.* Not built. They are 40 of the wake-ups, and everything that now counts on a tick
  would have to say so.

**A wrong guess.** Beating in step was expected to halve the wake-ups, and took away a sixth. A bunch of beats is spread
over a few milliseconds, which is time enough to fall asleep between them. What is left is mostly the 130 beats
that a node sends and receives each second, and the scrub.

## Towards 0.3%
**Problem.** A thousand nodes must fit one machine of 32 cores, and 32,768 process ids. **The target of 0.3% is missed: such a node takes 0.7 to 0.8%.**

**Method.** `scripts/bench-idle` over 8 s, on the dev profile, with two labs side by side on a machine whose 32 cores were all busy. A wake-up costs more on one that is less busy:
the old build took 1.9% [there](slow-or-dead.md#an-idle-node). The main lab had 10 nodes and 2 gateways a site, one lane, journals of 8 MiB, and 12 groups of 20 empty volumes with two copies a site.
That gives a node about nine peers, as in a lab of a thousand. A node that holds data also scrubs it, and was not measured.

| A node | Of a core | Wake-ups a second | Threads | Private memory, MiB |
|---|---|---|---|---|
| One lane, nine peers: before | 1.28%, 1.51% | 196, 181 | 25 | 29 |
| after | 0.68%, 0.80%, 0.72% | 96, 83, 84 | 17 | 19 |
| One lane, one node and gateway a site: before | 1.17% | 152 | 26 | 37 |
| after | 0.49% | 57 | 18 | 37 |
| The same with four lanes: before | 3.86% | 530 | 71 | 72 |
| after | 1.45% | 182 | 42 | 59 |

### What was kept
Each change concerns one thread, so the first pair of runs shows what it gains by itself.

| Thread | Change | Before | After |
|---|---|---|---|
| The lane | After 0.2 s without work it ticks only with its rounds, its timers, or a late echo. The check of certificates comes with a tick. | 0.870% | 0.583% |
| The watchdog | With no operation out it sleeps for a second. No operation wakes it, since none can time out so soon. | 0.141% | 0.004% |
| Free space | Once a second while nothing is written. The first write ends that. | 0.091% | 0.010% |
| The journal | Once that is sealed, it waits for a job. | 0.040% | 0 |
| Warming memory | It waits for the first write. | 0.039% | 0 |
| Checkpoints | Once a second after 5 s without a change. | 0.014% | 0.004% |
| The lab's cuts | The file is read when a message is sent. The thread is gone, and so is inotify, of which a user has 128 to 1,024. | 0.007% | 0 |

- *Readers* start one another at their first reads, which saves seven threads in each lane.
- *Huge pages* were 24 of a node's 26 MiB. A node with a journal of at most 16 MiB turns them off, and still has four from before it read its settings. If its parent turns them off, it takes 12.5 MiB.
  Starting every node without them was not built, because the write path's tables would then lie in small pages.
- *Files* stay at 46. Two thirds are sockets.
- *Ticks use a timerfd.* By our reading of tokio's wheel, a timer of over 64 ms wakes the thread twice, and so does one that is put off. That was not measured.

At two requests a second, a write's p50 was 2.92 ms before and 2.93 after. With `--strict-timing` a cut, a lost site and a pause stalled for 1.15 s, and a hung disk for 5.12 s, within the earlier figures.
Those run under load. When the link was cut after 3 idle seconds, the next write took 0.88 to 1.06 s before and 0.91 to 1.07 s after, in 20 tries each. When an idle disk hung, it took 5.0 to 5.1 s in both builds.

### What was built and not kept
Both are on the branch `try-fewer-beats`, and were measured on the main lab.

| | Of a core | Wake-ups a second |
|---|---|---|
| Neither | 0.72 to 0.80% | 83 |
| A connection that has carried nothing else for 3 s beats every 300 ms | 0.40% | 44 |
| A resting lane reads its heartbeats once a round | 0.47% | 25 |
| Both | 0.52% | 36 |

- *Fewer beats* blur the moment at which a silence began, by 0.3 s instead of 0.1. Counted from the last beat, a blip of 0.7 s could split an idle group, against [the promise](../docs/dev/availability.md#blips).
  Counted from the beat that was missed, its failover is 0.2 s slower. A lease also has 0.2 s to spare, where it has 0.6.
- *Reading once a round* was a plain sleep, which also delays requests, so its figure is a bound. A real one must wake for data alone, take lease checks off the heartbeats' channel, and date each beat by the kernel's stamp.
- *A wrong guess.* Together they should have given 0.25%. Presumably a beat that waits to be read makes its echo late, which ends the rest and doubles the beats.

Neither meets the target, and neither helps a node whose peers carry any load.

### What is left
Of about 0.75 points, by a profile:

| | Points |
|---|---|
| Sealing and sending 90 beats a second | 0.17 |
| Reading and opening as many | 0.14 |
| Sleeping and waking, in the kernel and in tokio | 0.20 |
| The state machine | 0.07 |
| The exchange with the manager, every 0.4 s | 0.06 |
| The lab's two files of faults | 0.04 |
| The rest of the loop, and five threads that wake once a second | 0.07 |

So ten beats a second with nine peers take the whole target, before any wake-up. It needs fewer beats or fewer peers.
Connections that have never carried a message, such as those of a gateway that stands by, could beat less often without touching a promise. They were two of the nine, and that was not built.
