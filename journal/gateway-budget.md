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
- The 10 seconds count from when a request is read. Under overload a host waits longer.
- A client that stops for a second in the middle of a payload loses its permit, or a few paused
  hosts could keep the pool. What it has sent is then bounded only by its connection's 32 MiB, as
  are replies that a client does not take.
- Two or more stalled groups with requests of many MiB can use up the pool. Other groups then go
  on within their 256 KiB, and their larger requests wait until the stall ends.
