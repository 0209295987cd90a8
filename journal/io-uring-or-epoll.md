# A gateway's sockets: epoll or io_uring

*This describes `64be1f4`, [an attempt that did not ship](refused-write-path-work.md).*

## The problem
A gateway's NBD thread spends 15 to 20 µs of CPU on each 4 KiB request, over half of it in the kernel. It makes up to
three system calls for each: `epoll_wait`, `recv` and `writev`. io_uring can replace them with less than one.

## What was built
The example `crates/io/nbd/examples/sockets` is in commit `04a6ff37`, and the next commit removes it. Its `compare.sh`
runs one minimal server, which parses a request, copies its payload and answers, in three forms:

- **tokio:** one task for each connection on a single-threaded runtime, as in our server.
- **epoll:** an edge-triggered loop on mio, with one buffer.
- **io_uring:** multishot receive into provided buffers, registered files and `DEFER_TASKRUN`. One call sends a batch
  of replies and waits for the next requests.

The client has 1,500 loopback TCP connections and sends each request with its own system call. Arrivals are open loop
and Poisson, and half are reads and half writes of 4 KiB. The server has one thread on a core of its own.

The machine was a virtual one with Linux 7.3, **and its other cores were busy**. Differences below 10 % are noise, and
the latencies are rough. Over loopback the server's `send` also pays for the receiver's TCP processing, and no network
card interrupts it. That cost is the same in every form. TLS was not measured.

## Results
Each figure is the median of three runs of 2 s, made in turn, with the range in brackets. Times are in µs. System calls
were counted in one further run. The split between user and system time is sampled, and is good to about 0.5 µs.

| Requests/s | Form | CPU a request | User | System | Calls a request | p50 | p99 |
|---|---|---|---|---|---|---|---|
| 12,500 | tokio | 19.6 (17.6–20.2) | 2.0 | 17.6 | 2.7 | 53 | 290 |
| | epoll | 18.4 (18.3–18.5) | 1.2 | 17.2 | 2.7 | 53 | 590 |
| | io_uring | 19.3 (18.8–19.9) | 0.8 | 18.5 | 0.8 | 54 | 1,000 |
| 40,000 | tokio | 14.1 (13.5–15.4) | 2.1 | 11.9 | 2.5 | 51 | 610 |
| | epoll | 12.5 (11.4–12.6) | 0.6 | 11.8 | 2.5 | 49 | 570 |
| | io_uring | 12.8 (11.5–12.9) | 0.6 | 12.1 | 0.7 | 49 | 840 |
| 80,000 | tokio | 11.6 (11.4–12.3) | 1.5 | 10.3 | 2.2 | 1,600 | 14,000 |
| | epoll | 11.6 (10.4–11.8) | 0.6 | 11.0 | 2.1 | 170 | 1,700 |
| | io_uring | 10.7 (8.8–11.2) | 0.4 | 10.2 | 0.2 | 96 | 2,100 |

io_uring removes 70 to 90 % of the system calls and none of the system time that can be told from noise. That time goes
to TCP and to sleeping and waking, which both interfaces do equally often: 0.55 times a request at 12,500 a second and
0.23 times at 40,000. io_uring leads only at 80,000, where the thread is about 90 % busy.

A fourth form slept for 100 µs after each batch, to make batches larger. At 40,000 it slept a third as often, used the
same 13.0 µs as plain epoll in that series, and raised the median latency from 54 to 290 µs.

## Our server
It was driven the same way, in an earlier and noisier series, with the transmission code of `7936e9dd`. The null backend
stores nothing, like the minimal servers. The in-memory backend adds a B-tree of 512-byte sectors. Both answer at once,
so the gateway's own work is not included. The connections were new, which matters: see the next section.

| Requests/s | Null backend: CPU | User | Calls | p50 | In-memory backend: CPU | User | p50 |
|---|---|---|---|---|---|---|---|
| 12,500 | 25.7 (25.1–42.2) | 6.8 | 2.8 | 64 | 30.1 (28.3–42.8) | 10.7 | 70 |
| 40,000 | 21.4 (19.7–21.7) | 5.5 | 1.6 | 4,000 | 24.6 (20.7–24.9) | 7.8 | 9,400 |
| 80,000 | 12.5 (12.0–12.7) | 3.6 | 0.7 | 39,000 | 12.5 (12.5–12.7) | 4.7 | 27,000 |

At 80,000 the thread is saturated. It keeps up only because requests queue until one call carries several.

After 7 s at 40,000 a second, a request to the null backend costs 18.6 µs. `perf` divides that as follows.

| Where | Share | µs |
|---|---|---|
| The kernel | 68 % | 12.7 |
| Our nested futures, with the code inlined in them | 14 % | 2.6 |
| tokio's socket readiness | 5.8 % | 1.1 |
| tokio's scheduler | 3.4 % | 0.6 |
| `Notify` | 2.6 % | 0.5 |
| `BytesMut`'s bookkeeping | 2.2 % | 0.4 |
| Clocks and timers | 2.0 % | 0.4 |
| Copies in user space | 0.8 % | 0.15 |
| Allocation | 0.6 % | 0.1 |

Our server thus costs about 4.5 µs more than the minimal one on tokio, and no function has more than 2.5 % of the total.
Trivial functions such as `Outbox::is_broken` appear in the profile, which suggests cache misses on each connection's
state. The machine has no hardware counters to confirm that.

## Two changes that the profile justified
**The receive buffer starts again at its front.** It used to move through its allocation and then take one twice the
size, up to 128 KiB, even for a client with one small write at a time. While 1,500 buffers grew, zeroing fresh pages
took 22 % of the thread's time. A buffer now grows only when a request does not fit behind those before it.

**The array for `writev` is on the stack.** It was 2 KiB of each connection's future, all written for every reply.

| Null backend, 40,000 a second | Before | With the first | With both |
|---|---|---|---|
| CPU a request, in the first 3 s | 23.0 (22.1–23.4) | 17.9 (16.7–18.5) | 17.5 (16.5–17.9) |
| p99 in the first 3 s | 83 ms | 1.2 ms | 1.4 ms |
| CPU a request, after 7 s | 18.8 (18.7–20.1) | 19.5 (18.0–20.0) | 18.3 (17.5–19.0) |
| Resident memory, in one run | 249 MiB | | 61 MiB |

The gain is in memory and on new connections, as after a failover. The steady state did not change measurably. The
second change shows only in the profile, where `Outbox::deliver` fell from 2.4 % to 1.6 %.

## Wrong guesses
- That time in the kernel meant the cost of system calls. Ten times fewer calls saved less than a tenth.
- That fewer wake-ups would save CPU at a moderate load. The pause saved nothing.
- That timers, allocation and copies were much of our own cost. Together they are 0.6 µs.
- That an io_uring loop may always wait for one more completion than it has sends. A reply that is queued behind a send
  then waits for an unrelated event, and two runs of the first series never ended. The table is from the corrected loop.

## Decision
We keep tokio and epoll. io_uring would save at most 1.3 µs of about 18, and plain epoll saves as much below
saturation. It would need `unsafe` buffer management, and a second implementation for the container runtimes that forbid
it. The rule that orders a reconnected client's writes also asks the kernel what is unread in a socket, and would have
to account for what multishot receive has already taken.

More threads are the way to more requests: plan for at most 40,000 a second on each, less the gateway's own work. If
that is ever too few, try a fast path round the nested futures first, which could save up to 4 µs. Measure io_uring
again with a real network card, where this comparison may come out differently.
