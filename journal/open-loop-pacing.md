# Pacing the load, and what the floor is

All figures are single runs of 3 s over loopback, on a 32-core virtual machine that was also busy
with builds. They show orders of size, no more.

## Pacing
**Problem.** Latency counts from when a request was due. So any lateness of the generator is added
to the mirror and to the floor alike, and pulls their ratio towards 1.

| Option | Median lateness |
|---|---|
| The timeout of epoll, or tokio's timer | Not measured: they count in milliseconds |
| A timerfd | 68 µs at 450 requests/s a thread, 39 µs at 9,000, 29 µs at 25,000 |
| Spinning | Not measured: it takes a core for each thread from the lab that is being measured |
| A timerfd that rings 100 µs early for waits over 300 µs, then polling | Under 1 µs at 450, 33 µs at 9,000 |

**Chosen.** The last, until [the profiles](benchmark-profiles.md) replaced it with the plain timerfd. The guess that a timerfd alone would be exact was wrong: the longer a thread
has slept, the later it wakes. What lateness remains is printed with every report.

Arrivals are a Poisson process, since evenly spaced requests would hide queueing. The generator
kept 400,000 writes/s on 16 threads with a p99 lateness of 0.10 ms, and reached 1,170,000 in a
closed loop, both against a floor whose files were in memory.

## The floor
**Problem.** A slow floor flatters the mirror, so it must do as little as a durable write allows.

It overwrites a file that was written out in advance, with `O_DIRECT` and `O_DSYNC`, and stores
payloads only. The thread that reads the sockets makes the write itself, and what arrives meanwhile
is the next batch. A separate disk thread would overlap the two, but adds two wake-ups to every
write at depth 1; that was reasoned, not measured. Up to four such threads overlap instead.

On disk, with no link, the median was 0.31 ms at depth 1 and 0.81 ms at 150,000 writes/s, and it
saturated at 210,000 writes/s (820 MiB/s). It cannot be read, so it gets the run's writes at their
own rate, and no reads.

The floor and the mirror are measured one after the other, because in a lab they share the link and
the disk. That leaves the ratio open to whatever else the machine does in between: across a 1.5 ms
link, while builds kept every core busy, the floor's median at depth 1 was 5.3 ms. `--rounds`
alternates the two to even this out, and a ratio means little unless the floor itself looks right.
