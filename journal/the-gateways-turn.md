# What a write costs a gateway

## The problem
`peak` saturated at 270,000 writes a second. A gateway's lanes had been measured at 37 µs a write, where the prototype took 22 over TCP and about 17 on Unix sockets. So they looked as full as the nodes'.

**That was mostly a wrong reading.** The 37 µs were taken below the limit and without polling. They include the cost of sleeping, of waking others, and of small batches, all of which shrink as a lane fills.
A full lane takes 21 µs after the changes here, and they saved only about 1 of that.

## Where the time goes
These are `perf` profiles of a release build, with one lane a site and 750 volumes, on a machine that other work kept busy. Times are in µs a write, with its quarter of a read.

| | 24,000 a second, not polling, before | Full, after |
|---|---|---|
| Sleeping, and waking others | 6.9 | 2.1 |
| The rest of the kernel | 12.6 | 8.4, of which 4.0 to read the host's socket, 1.5 to answer it, and 1.5 to send to the node |
| Copies, and the rest of the C library | 1.9 | 2.2, with those of reading ahead |
| Our code and its libraries | 13.1 | 10.2, of which 1.3 for the cipher and checksums, and 1.2 for allocation |
| **In all** | **34.5** | **22.9** |

By the code, a request has one `recv` and one `send` of its own, and no read that finds nothing. The calls to epoll, the send to the node, the read of its replies and the save are shared by a round.
No line of ours had more than 0.35 µs. The costly ones are the first touches of a connection, a shard or a table.

## What each change gained
A busy machine changes the cost by half from one run to the next. So the two gateways of one lab ran different builds at the same time, at 30,000 a second without polling, and then changed places.

| Change | µs a write saved, in each run | Kept |
|---|---|---|
| Prefetching a connection's state when epoll names it, and at its reply | 0, 1.0, 0.7, 0.6, 2.0, -0.3, 1.5, -0.6 | Yes |
| That, with tables that a straggler does not make search, a shard's routes and first unsent request inline, saved points in a hash table, and three fewer clock readings | 0.5, 1.1, 0.5, 1.1 | Yes. So these four together gained little that can be told from noise, and were not measured apart. |
| Huge pages | 1.0, 0.5 | No. A fresh one [stops the lane](fresh-memory.md), and the whole system gained nothing: see below. |
| Rounds of 200 µs, not 100 | 3.3, 2.6 | Yes, as a period that grows with the backlog |

## The whole system
These ran on an idle machine of 32 cores, with 3,000 volumes, 2 s of warm-up and 3 s measured. Each row is one lab, which ran 200,000 twice and then an overload. A patch that was not kept made the constants settable.
The first lab is left out, because the hypervisor took 2 to 3 cores from it. The floor had 1.59 / 2.34.
This build had an early limit on floods, which could mistake the bursts of `peak` for one. That may be part of every p99 here.

| Node lanes | Gateway lanes | Round, µs | Also | p50 / p99 at 200,000, ms | Most carried | The gateways' cores there |
|---|---|---|---|---|---|---|
| 4 | 4 | 100 | | 2.85 / 12.8; 3.01 / 13.5 | 252,000 | 7.1 |
| 4 | 4 | 100 | Huge pages, and a link with twice as many pumps at work | 2.81 / 7.7; 2.95 / 14.9 | 257,000 | 7.4 |
| 4 | 4 | 200 | | 2.88 / 8.3; 2.75 / 8.8 | 253,000 | 7.4 |
| 5 | 5 | 200 | Gateways that do not poll | 2.92 / 8.0; 2.72 / 5.4 | 288,000 | 7.9 |
| 6 | 3 | 100 | | 2.69 / 8.1; 2.70 / 7.3 | 284,000 | 5.9, and full |

Three gateway lanes carry more than four node lanes, at 20.8 µs a write. So with matched lanes the node is the limit, at 32 to 35 µs. One gateway needs six lanes for a survivor's 250,000.

A longer round spares the node turns too. It now lasts 2.5 µs for each request that is running, from 100 to 250 µs, which is about 200 at 200,000 and unchanged at 100,000.
That rule itself was not run on the idle machine. Its cost is that a host with a fixed, deep queue waits up to 0.15 ms longer for each request, and that a large write on a busy lane is read one socket's worth a round.

## The lab
- **The link** took 1.6 to 2 cores at the limit. More pumps gained nothing. Moving its bytes by `splice` was not built, since copies are a small part of its profile.
- **The generator** was late by 0.1 to 0.5 ms at p99. Its checker took 2.9 of the 6.7 µs that its own code spends on a write, in cache misses on tables that all threads share. Open writes are now kept by volume,
  so a reply touches no shared table. That left 2.1 µs, in one profile each.
- **BBR** is kept off NBD connections within one machine, at both ends, as it is off those between processes. That applies to the floor too. Its gain was not measured.

## TCP hosts
In two runs at 24,000 a second a write cost the gateways 45 µs over TCP, and 37 on the Unix socket. A third of the 45 is `tcp_sendmsg`, which on loopback also does the receiver's work. Checks of hosts did not show in the profile.
The series on the idle machine ran out of time before its cases of TCP.

## Not built
- **io_uring for the hosts' sockets.** The calls to epoll and the lookups of descriptors, which it would replace, are 6% of a full lane. It [gained no more than that](io-uring-or-epoll.md) before.
- **Reading a small payload straight into its own buffer.** That copy is 0.3% of a lane.
- **More gateway lanes than the node has.** It would help TCP hosts, and cost the node more turns, which has less to spare.
