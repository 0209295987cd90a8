# How a gateway shares its memory among groups

**Problem.** Requests to a stalled group stay in the gateway for seconds. With one limit for the
whole gateway they would use it up and stop every other group. With none, a burst of large writes
would pass the 256 MiB at which a connection to a node is closed.

**Who gets how much.** Reasoned, not measured.
- *A fixed limit for each group.* It is either too small for one busy group or no bound for
  thousands.
- *A group borrows only while it has borrowed less than remains*, as switches share their buffers.
  One busy group gets half of a 64 MiB pool, and each stalled one takes half of what is left.
  **Chosen**, with 256 KiB that every group has regardless, for the day they all stall at once.

**Where the rest wait.** Measured with 100 connections that each wrote 16 MiB at once over a
1 Gb/s link, one run each.

| | Failed | Gateway's peak memory |
|---|---|---|
| In the gateway, with `EIO` after 7 s so that each is answered within 10 | 42 | 1,441 MiB |
| In their sockets: a payload is read only with a permit. **Chosen** | 0 | 93 MiB |

The second also needs no queue and no deadlines of its own: what is read goes straight to the
machine, which answers within 10 seconds. The same wait holds writes back while writes of a dropped
connection are unanswered. That applies to every connection to the volume, not only to new ones,
because Linux's NBD client retries on whichever connection is still open.

**Limits of this.**
- The 10 seconds count from when a request is read. Under overload a host waits longer. That was
  [changed later](answers-in-time.md).
- A client that stops for a second in the middle of a payload loses its permit, or a few paused
  hosts could keep the pool. What it has sent then counts in the hoard, below.
- Two or more stalled groups with requests of many MiB can use up the pool. Other groups then go
  on within their 256 KiB, and their larger requests wait until the stall ends.

## Hosts that stall: the hoard
**Problem.** A reply leaves the budget once it is handed to its connection, and at first only the
connection's 32 MiB bounded it. That was thought enough, since hosts read their replies. The audit
had 100 hosts ask for 32 MiB each and not read: the gateway grew to 3.0 GB, and still had it a
minute after they had closed.

**Options.** Only the last was built.
- *Keep the permit until the reply is taken.* A paused guest would hold its group's bulk up for as
  long as it was paused, and a few of them would stop everybody's.
- *Only make large requests wait* while too much is untaken. The same, with sixteen guests.
- *Only cut clients off.* At once, that hits hosts that are merely slower than the nodes. After a
  delay it is no bound, since a gateway reads a gigabyte a second.
- *Both.* Untaken replies and stalled payloads make one **hoard**. While it is over 512 MiB, a
  connection may have 256 KiB in it and its other requests wait, and one that has more and has not
  moved a byte for 2 s is closed. Below that a host may stall for ever. **Chosen.**

The same 100 hosts, two runs of 25 s each on a busy machine, in a test build:

| | Before | After |
|---|---|---|
| Peak memory | 3.0 GB | 558 and 560 MiB |
| Once they have closed | 3.0 GB after 60 s | 65 and 57 MiB after 4 s |
| A bystander's slowest read of 4 KiB, in the same group | Not measured | 0.31 and 0.26 s |
| Of 1 MiB, in another group | Not measured | 0.68 and 0.95 s |

The memory comes back because a gateway that has over 256 MiB asks its allocator every 5 s to give up
what is free. Below that it [keeps what it has touched](fresh-memory.md), as before.

**Limits of this.** Sixteen hosts that each take a large reply slowly, but never stop for 2 s, keep other hosts'
large requests waiting for as long as they take. That was [changed later](bugs/H7-slow-host-fails-others.md). Hosts of a group share its part of the budget, so
bulk in the stalling hosts' own group waits its turn behind them.
