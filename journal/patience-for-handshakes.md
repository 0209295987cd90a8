# A handshake may take eight seconds

**Problem.** The package's test, which runs five processes in one emulated guest, failed on a busy host: the nodes waited for
the witness for good. The guest's journal showed why. One late beat closed the connections, and in the 70 s that followed not
one was opened again. An attempt had a second for two TLS handshakes. Those that were given up had used the CPU that the
others needed, and were begun again at once. A real machine that is short of CPU, or a witness that all nodes dial at
once, could be caught in the same way.

**Options.**
- *Double the patience after each failure.* It throws away work just when there is none to spare. Not built.
- *A second for TCP to connect, and eight for the whole attempt.* **Chosen.** A cut link fails the first, so a heal is noticed
  as soon as before. The price: a cut that begins in mid-handshake can hold the next attempt back for eight seconds, and a
  stranger can hold a place at the acceptor for nine instead of two.

The manager gave callers three seconds, although the command line waits five. It now gives eight too.

**What that did not cure.** Connections came back, but leases still ran out, and a write failed. With a load of 60 on the
host's 32 cores, the five processes kept the one emulated CPU 95% busy before there was any group. Leases are not to be
lengthened for that, so the guest has four CPUs. They were 23% busy at that point, and the same write took half a second.

**Wrong guesses.** [Beats in step](idle-wake-ups.md): it failed without them. The disk's reserve: the disk was 16% full.
