# How the benchmark verifies every read

**Problem.** Reads race with writes from both sites, on the shared journal nearly always. The check
must never accuse a correct store, must catch a stale one, and must keep up with the peak.

**Options.** These were reasoned about; only the last was built.
- *Never overlap requests to a block.* Simple, but it removes the contention that the shared
  journal exists to measure, and holding a request back makes the loop a closed one.
- *Require a version no older than the last acknowledged.* Unsound: of two overlapping writes, the
  one that began first may rightly win.
- *Record everything and search for a linearization afterwards.* Complete, but memory grows with
  the length of the run, and runs must be long enough for journals to wrap.
- *Keep, for each block, the writes that real-time order has not yet ruled out.* Memory grows only
  with the blocks touched and the requests in flight.

**Chosen.** The last; `crates/tools/bench/src/check/history.rs` has its two rules. A property test runs
it against a correct register with arbitrary overlap, and whole runs against servers that lose,
misplace, tear or damage writes must fail. It is sound but not complete: it does not compare reads
that overlap each other, nor order across blocks (P4).

Each sector carries its volume, offset and version, and the rest of it follows from those, so a
wrong answer says what it is: stale, foreign, torn or garbled. A 4 KiB block is expected to be
written atomically, unless the run itself uses smaller requests.

Afterwards every block touched is read at each site in turn. The first site's answer settles any
race that was still open, so the second must give the same.
