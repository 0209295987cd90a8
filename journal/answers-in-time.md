# Answers in time, as the host sees it

## The problem
Every request is to be answered within 10 s, but the clock started only when the gateway read it. Under overload requests
[wait in their sockets](gateway-budget.md), and the audit had three writes of 32 MiB a site, on a link of 20 Mb/s, fail after 24 s.

Nothing in an NBD request says when it was issued. And an overload that can be served in time must still give no errors, even if a
host's socket is not empty for minutes.

## Since when has a request waited?
- **Since its header was read.** Only the first request of a held connection is seen.
- **Since its connection last had nothing to read.** That is the oldest that it can be.
- **Since the kernel had it**, by `FIONREAD`. Not built: over TCP it misses the 4 MiB that the host's kernel holds, and under TLS it
  counts other bytes than the requests'.
- **Since its bytes were read ahead (chosen).** A connection that has been behind for 0.1 s reads on while it is held, and notes the
  time of each piece. All share 128 MiB, and each may have as much as remains. One that has used its part up is **blind**.

The slowest answer in seconds, timed from when the host queued the request, and the errors. One run each, on a busy machine. The
losers were switches in the chosen code, and were not kept.

| Writes | Link, Mb/s | Before | Header | Last empty | Read ahead |
|---|---|---|---|---|---|
| 3 hosts a site, each 32 MiB | 20 | 23.3; 6 | 9.0; 6 | | 8.9; 6 |
| 10 hosts, each 1,500 of 4 KiB at once | 20 | 25.1; 0 | **25.1**; 0 | | 9.1; 9,627 |
| 1 host, 10 of 32 MiB at once | 100 | 27.5; 0 | **28.0**; 0 | | 8.5; 7 |
| 10 hosts, each 4 of 8 MiB at once | 200 | 14.5; 0 | **10.4**; 12 | 9.0; 16 | 9.1; 15 |
| 1 host, 800 of 1 MiB at once | 400 | 17.3; 0 | | **13.7**; 172 | **17.3**; 0 |
| *These can be served in time:* | | | | | |
| 4 hosts, each 1,000 of 4 KiB at once | 20 | 6.7; 0 | 6.7; 0 | | 6.7; 0 |
| Open loop at 90% of the link for 60 s, after a burst of 25 MiB | 100 | 2.2; 0 | | 2.2; **289** | 2.2; 0 |
| 48 of 1 MiB outstanding for 40 s | 100 | 4.2; 0 | | 4.2; **215** | 4.2; 0 |
| 200 of 1 MiB outstanding for 30 s | 400 | 4.6; 0 | | 4.7; **617** | 4.7; 0 |

The gateway's peak memory was 23 to 88 MiB before, and 39 to 200 MiB with reading ahead.

## What happens to an old request
Its age goes with it into the machine, whose deadline is that much nearer. One that has had no turn after 8 s gets `EIO`, and its payload
is thrown away unsent, so it cannot land. A write sent late now gets a shorter [expiry](writes-expire.md), which moved the last moment for
sending from 7.5 to 8.7 s.

**Those behind it.** If the connection has been blind, all that the host has queued fails with it, since it may be as old. Without that,
six writes of 32 MiB on one connection at 20 Mb/s took 17.3 s instead of 9.1 (47.7 before), and the ten above took 25.0. The errors are held
back until the queue is empty, for a second at most, so that a host's retry is not swept out too. Some of those requests may have been young.

**An overload that lasts.** Every request is then let in at the last moment, and a large one fails half sent. So a line in which that has
happened waits only 4 s, for the next 10 s. What was written successfully, over a link of 20 Mb/s:

| Writes of 4 MiB for 40 s | Always 8 s | Then 4 s | Before, with answers after up to 67 s |
|---|---|---|---|
| 20 hosts, one each at a time | 8 Mb/s | 18 | 20 |
| One host, 1.5 a second | 5 Mb/s | 18 | 19 |

What has been read ahead counts as still in the socket, where a new connection waits for older ones. Else a dead host's connection would
have looked idle.

## Whose turn it is
The audit then found errors in overloads that could have been served: 64 MiB always outstanding at 100 Mb/s, or 5.4 s each in order of age.
Connections took turns by request, so beside a host that kept writing 32 MiB the others got 128 KiB every 2.7 s. That used to be a very long wait, and now was an error.

- *Oldest first.* A quiet volume would wait as long as its busy neighbour, and fail with it. Not built.
- *Turns by bytes.* The host with the large writes would get a ninth of the link, and fail instead. Not built.
- **A request that fills the ration by itself may not pass much older ones, and a wait for older connections costs no place (chosen).**

| Errors, in one or two runs | Before | After |
|---|---|---|
| One host with 32 MiB, and eight with 32 of 128 KiB | 393 of 860 | 0 of 1,211 |
| 16 connections to one volume, with 32 of 128 KiB | 19 and 20 of 2,900 | 0 and 2; the slowest took 8.3 s |
| 64 connections to one volume, with 1 MiB | 45 of 344 | 29 of 327 |

The audit guessed that the last two were unfair turns as well. But with a volume for each of the 16 every request took 5.4 s. They come of
the rule that a new connection's first write waits for its host's older ones, which is kept.

A sweep also used to end early when the host paused to copy its next 32 MiB. Twelve such writes at once now fail within 9.2 s, not 17.5. Of thirty, two still took 18 s.

That allowed the host 0.1 s in all, and credited 2 ms for each MiB, but never more than 0.1 s for one pause. On a core shared with three to six busy processes, a host
paused for 0.12 to 0.25 s before each write of 32 MiB. The sweep ended, the next write seemed new, and it was answered after 17 s, in six runs of six.
A sweep now ends after one pause of 0.5 s, or when its second is over. The cost is that a blind connection's errors come up to 0.4 s later, and that a host
that keeps sending has its new requests failed for the whole second.

## What it costs
Nothing that shows. Four alternating runs of 5 s on a quiet machine, with the disks in memory, of writes of 4 KiB. None had an error.

| | Before | After |
|---|---|---|
| Depth 1, p50 in ms | 1.70, 1.72, 1.70, 1.73 | 1.69, 1.70, 1.71, 1.72 |
| Saturation, thousands a second | 98, 155, 157, 145 | 161, 152, 154, 130 |
| Offered 350,000 a second | 95, 135, 158, 130 | 138, 145, 148, 132 |

All of that was with 128 MiB to read ahead. A burst of 36 writes of 8 MiB then once took a gateway to 258 MiB, where 256 is promised,
so it is now 96 MiB. The highest peak in one run of the overload tests was then 223. A gateway goes blind that much sooner.

## What remains
- **A queue that is deeper than what is read ahead, and moves briskly, is late and gets no error.** The host with 800 MiB at once and the one
  that keeps 200 MiB outstanding send the same bytes at the same times, until the first runs out. One should get errors and the other none, and
  only reading to the end of the queue could tell them apart. We chose no errors. So the generator above, which falls ever further behind at
  350,000 a second, still sees 11 to 14 s from when a write fell due.
- Overloads that used to end in late successes now end in `EIO`. A host that would rather wait has to retry, or to queue less.
- A request that would have been served between 8 and 10 s may fail.
- A host that is slow to send a payload, or to take replies, stops its own clock.
