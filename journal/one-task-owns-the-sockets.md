# One task owns a machine and all its sockets

**Problem.** A write crosses five or more process boundaries, and the latency of that write is the
product. A machine must also never see an event of a connection that it has closed.

**What a hop costs.** Round trip of one small message between two threads over loopback, 20,000
rounds, three runs each, release build, on a 32-core virtual machine with a load average of about 3.
The driver's figures come from `crates/io/net/tests/driver.rs`.

| | p50 | p99 |
|---|---|---|
| Blocking `read` and `write`, any cores | 82 to 92 µs | 147 to 176 µs |
| The driver, any cores | 84 to 91 µs | 136 to 181 µs |
| Blocking, both threads on one core | 6 µs | 9 to 10 µs |
| The driver, both threads on one core | 9 to 13 µs | 27 to 37 µs |
| The driver, polling for 200 µs before it sleeps, any cores | 13 µs | 23 to 48 µs |
| The same, both threads on one core (one run) | 421 µs | 500 µs |

So the driver adds about 2 µs to a hop, with four system calls (`epoll_wait` twice, `recvfrom`,
`writev`), and **waking an idle core costs about 40 µs** there. We had guessed that system calls and
copies would matter. What matters is how many sleeping threads a write has to wake.

**Options.**
- *A reader and a writer task for each stream, with channels to the machine.* The usual shape. On
  several threads it adds two wake-ups to each hop. On one thread it is cheap, but messages of a
  closed connection are still in the channel, so each needs a generation to be checked. Not built.
- *One task that polls the sockets itself*, with a waker for each stream so that idle ones cost
  nothing. Nothing is read ahead, so a closed connection has no events left anywhere. **Chosen.**
- *Polling before sleeping.* It removes the wake-up, but to bridge a 1.5 ms round trip it would have
  to burn a whole core for each process, and where cores are shared it is 40 times worse than
  sleeping. Tried and removed. It could return as a setting for nodes with cores to spare.

**Beats.** A turn reads the beat lanes first and then about 256 KiB of data, and the kernel is asked
again between turns. A beat therefore waits for at most the turn in progress.
