# How a gateway shares its memory among groups

**Problem.** Requests to a stalled group stay in the gateway for seconds. With one limit for the
whole gateway they would use it up and stop every other group. With none, a burst of large writes
would pass the 256 MiB at which a connection to a node is closed. All of this is reasoned, not
measured.

**Options.**
- *A fixed limit for each group.* It is either too small for one busy group or no bound for
  thousands.
- *A group gets more only while it holds less than remains free*, as switches share their buffers.
  One busy group gets half of a 128 MiB pool, and each stalled one takes half of what is left.
  **Chosen**, with 256 KiB that every group has regardless, for the day they all stall at once.

A request that finds no room waits in its volume's line. The same line holds writes back while
writes of a dropped connection are unanswered. That applies to every connection to the volume, not
only to new ones, because Linux's NBD client retries on whichever connection is still open.

**Limits of this.** A waiting write has been read from its socket already. Each connection stops
being read at 32 MiB, but for all of them together the only bound is `EIO` beyond 4 GiB waiting.
A request that waited is given up 7 seconds after it came, to be answered within 10.
