# NBD connections in a table

**The problem.** Each connection was a task, each wait a future with timers, and each check of a host a task that spun for 300 µs with three or four
system calls a look. Once delay passed 100 ms, nearly every write of an anonymous TCP host needed a check, so a gateway just past its limit collapsed.

**The design.** A handshake still runs as a task. Its connection then moves, with its TLS state, to a `Table` that the gateway's turn polls.
- A request is one `recv` into the table's buffer, one copy of its payload, and one `send`. A long payload is read straight into place.
- A connection that does not wait holds no buffer. What is left in the table's buffer counts against the read-ahead budget.
- Hang-ups come from epoll, which is asked after the last send and before any connection's turn. So a check on a Unix socket makes no system call of its own.
- A check over TCP sends its byte and looks at once. Further looks come after pauses that double from 0.1 to 20 ms.
- A request that waits is not asked about its deadline for the first 3 s.

The server's tests were kept as they were. They reach the table through `rig`, which offers the old interface with futures.

## What it gained
All runs used the dev profile without polling, on 32 cores that other work kept full. Each figure is one run.

| `peak`, 1,000 volumes, both gateways | Before | After |
|---|---|---|
| µs a write at 20,000 and at 30,000 a second, Unix socket | 48, 66 | 42, 62 |
| The same by TCP | 50, 62 | 53, 56 |
| Share of the profile in `nbd` and tokio, Unix socket | 15.6% | 10.1% |

We had expected more. Below its limit the gateway spends over half of its time in the kernel, sending, sleeping and waking.

| 6,000 anonymous TCP connections, offered twice the limit for 12 s | Limit, writes/s | Least carried, of that | Memory | Slowest answer |
|---|---|---|---|---|
| Tasks | 8,400 | 35% | 782 MiB | 9.9 s |
| The table | 24,100 | 91% | 346 MiB | 11.3 s |
| The table, which also notes how far each socket has filled | 34,800 | 61% | 355 MiB | 10.2 s |
| The same, under a profiler | 23,200 | 81% | 337 MiB | 10.3 s |

In the third run the machine grew busier after the limit was taken: the thread's wait for a core rose from 1% to 16%. In the fourth, looks at sockets
took under 4% of the time. The notes use `FIONREAD`, and only once the read-ahead budget is gone. They do not work through TLS.

## What remains
- A write of an anonymous TCP host that has waited 100 ms still costs one more `send`, for its check. That is what keeps a closed connection's write out.
- A connection that has waited 100 ms reads ahead, which costs a copy.
- Under that overload the slowest answers took a little over 10 s, as the hosts timed them.

## Not done, and why
- **Payloads as slices of one shared buffer.** One stuck write would keep the whole buffer alive. So each has an allocation of its own, from an allocator that keeps
  what it has touched. Under the overload above, page faults took 0.5% of the time.
- **Being told of acknowledgements** by `SO_TIMESTAMPING`. It reports through the error queue, so it would take a further call, and could not be told from a reset without one.
