# Nodes and gateways on several cores

*This describes `64be1f4`, [an attempt that did not ship](refused-write-path-work.md).*

## The problem
In 0.2 a node and a gateway each had one thread for the sockets, TLS, the protocol and the store in memory. With the traffic of `peak` that thread was full at about 70,000
writes a second, while the other cores were idle. A profile of a node showed that the state machine itself took about 1.5 µs of its 11 µs a write. The rest was system calls, copies,
encryption and applying writes to the store.

## What these machines charge
Our test machines are virtual, and their cores lie on different dies. Three small programs gave these costs, which decided the design.

| | Cost |
|---|---|
| Moving one cache line to another core | 230 ns, or 65 ns to one core in five |
| Waking a thread | 9 µs of CPU time for the waker, 21 µs for the woken thread, and a delay of 28 µs |
| Running just after a wake-up | A turn of eight writes took 127 µs, several times what it takes in a busy loop |

So each further thread on a write's path adds 100 to 200 µs, and state that several cores change is slow. Servers without virtual machines should charge less for the second and third rows.

## The designs
All were run with `peak` on 3,000 volumes, with one node and one gateway a site, disks in memory, on 32 cores and with no busy polling. Each figure is one run of 5 to 10 s, and gives
p50 and p99 in ms, and then the CPU time a write over all nodes and gateways. The floor had 1.67 and 1.94 ms at 100,000 a second. Runs of one design differ by up to a third,
because the host is shared.

| Design | Commit | 40,000/s | 100,000/s | The most carried |
|---|---|---|---|---|
| One thread, as in 0.2 | `4bd0992d` | 2.9, 4.7; 120 µs | Collapses | About 70,000 |
| **Nothing shared:** four such nodes and four such gateways a site | `4bd0992d` | | 6.1, 15.2; 135 µs | 168,000, with the hot nodes full |
| **One lock:** each thread takes the state machine's lock itself | `0fe7b405` | | 5.0, 10.1; 130 µs | 124,000 |
| **A pipeline,** each step paced at 150 µs | `b256b105` | 3.7, 4.9; 212 µs | 6.4, 13.0; 114 µs, unpaced | 163,000, limited by the store |
| **A pipeline by batch size,** from 24 messages | `8ad82f2b` | 3.7, 6.9; 186 µs | 6.1, 14.3; 115 µs | |
| **The same, from 8 messages** | `fd542d1b` | 3.2, 6.0; 191 µs | 4.6, 9.1; 130 µs | 180,000 at 8 and 19 ms |

**Nothing shared** was measured with separate processes, which is what cores that own shards would amount to, apart from their heartbeats. It has the fewest steps, but one group makes 40% of
a site's writes, so its core is full long before the others. Each core would also need a store of its own, or shards could not move between cores without copying.

**One lock** has no step more than 0.2 when it is idle. Under load a node carried no more than 124,000 writes a second, with its two readers 80% busy. We infer from the costs above that the
replicas' state moved from cache to cache while the lock was held, but we did not measure that directly.

**The pipeline** keeps the state machine on one thread under load, and moves everything that depends on the payload's size to others. We chose it because it does not care how
skewed the load is, and because the protocol, its one journal and its one lease for each pair of processes stay as they were.

With the new store and flow control, `f6d35eb0` carried 242,000 to 250,000.

## How it works
- **A step is a `Stage`.** It runs small batches on the thread that queued them, and large ones on its own. With one write in flight, a node goes from socket to socket on one thread.
- **Reader threads** read, decrypt and decode. The **machine** stage runs turns. **Writer** stages encode, compress, encrypt and send. The **store** stage applies writes.
- **Heartbeats** have their own reader and writer. The control thread takes the machine's lock directly, so a heartbeat waits for one turn at most.
- **A gateway's NBD threads each own a set of volumes,** chosen by a hash of the name. The rules that order a reconnected host's writes therefore still run on one thread. Dividing
  by group would have been simpler, but would put the busiest group on one thread. A connection moves to its thread when the client chooses an export.
- **Each NBD thread reports that it is awake,** and no write is sent while a report is older than a lease. The state machine used to notice a pause by itself, and now may be running on another thread meanwhile.
  At first a thread spoke up only after its stall. In a lab whose NBD threads were stopped with `ptrace`, the queued write of a host that had left then overwrote one that another gateway had acknowledged.

## What it costs
At moderate loads the pipeline is slower than one thread, and uses more CPU time: 3.2 against 2.9 ms, and 191 against 120 µs, at 40,000 writes a second. With `threads = 1` the CPU time was 125 µs.
Version 0.2 also polled by default, which gave it a p99 of 2.0 ms there, for six whole cores.

## Wrong guesses
- **We expected a short critical section to scale.** We had measured it on one core, where its state was in the cache.
- **We expected pacing to save CPU time,** as interrupt moderation does. Intervals of 0, 75, 150 and 300 µs gave 124 to 130 µs a write with the lock, and 0 and 300 µs gave 114 and 107 µs in the pipeline.
  A run already took as long as the interval, so we removed the pacing.
- **We let a step run inline while it ran seldom.** A saturated thread runs seldom, with large batches, so nothing was ever passed on (`bec394be`).
- **We expected busy polling to hide the wake-ups.** With the readers, the journal and the NBD threads polling, p50 at 100,000 a second fell only from 5.4 to 4.5 ms.
- **We took the first run on a machine for a collapse.** Memory that the virtual machine has never touched is so slow that a store in memory took 30,000 to 55,000 writes a second. Later runs reuse that memory.
