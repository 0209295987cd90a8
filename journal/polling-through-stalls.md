# Polling through stalls

**The problem.** When the hypervisor took a few cores, `peak` at 200,000 fell to 60% of its rate, with only 12.6 cores at work. A single yield of 3 ms ended a thread's polling for 0.6 s,
and any gap of 0.2 ms sent it to sleep. So one stalled thread put all those behind it to sleep. A virtual core that sleeps must be scheduled by the hypervisor again,
and this kernel wakes a thread on a busy core rather than on one that sleeps.

**The change.** Each piece of work earns 0.2 ms of polling, and what is not used is saved, up to 5 ms. A thread backs off only once it has lost over a quarter of its time for a while, and then for 2 s.

**Its gain under a hypervisor that takes cores was not shown,** because the series that compared the two had at most one taken. On a calm machine it changes little: see [the order of a turn](the-order-of-a-turn.md).
In `database` the gateways' lanes slept 160 to 700 times a second before, and at most twice after. On a machine full of compilers, at comparable loads for each lane but in different labs,
a node's lanes waited for a core for 5 to 8% of their time before, and for 1 to 3% after.

**The cost.** A lane with over 5,000 pieces of work a second now takes its whole core. In `database` that was 17.1 cores, where it had been 17.0.

## What else was tried
A polling thread shared one core with a busy one for 0.5 s.

| The busy thread | The poller | Lost at a time, ms | In all |
|---|---|---|---|
| As checkpoints are | Yields | 2.4 | 66% |
| The same | Does not | 3.6 | 51% |
| With the shortest slice | Yields | 2.4 | 66% |
| That, at nice 10 | Yields | 1.8 | 17% |

No hint makes a collision cost less than half a tick. But with up to 25 of 32 cores at work, a trace of the scheduler showed hardly any. They began at 27, which is why more lanes lose on one machine.
