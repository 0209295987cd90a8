# The audit judges a record, without searching

**Problem.** The black-box audit must decide whether what clients saw, under faults, fits the promises. General
linearizability checking is NP-complete, a run makes about 100,000 requests, and a hot block is touched by four
clients at once while failed writes stay open for seconds.

**Options.** None was timed against another; the choice was reasoned.
- *Search for an order* (Wing and Gong, Porcupine). Handles repeated values, but each failed write stays concurrent
  with everything after it, and a fenced site fails thousands. That is the exponential case.
- *Verify each read as it returns.* Cheap, but cannot judge writes that race from two sites, which P3 is about.
- *Unique values and intervals* (Gibbons and Korach). Each sector names its write, so reads map to writes and the check
  is a sort. **Chosen.** It also yields a two-line counterexample.

**What it costs.** Zeros are not unique. Each read of zeros is explained on its own, so two reads of zeros that
contradict only each other can be missed. A unit test compares the checker with exhaustive search on 40,000 small random
histories: they agree exactly without zero writes, and with them the checker never raises a false alarm. The rule for
failed writes is checked between pairs of writes, not along longer cycles.

**Duties.** Whether a success or an error was right depends on the faults in force. Rather than model that, each
scenario writes down what was owed and when (`Duty`), and the checks stay pure functions of a file. Each window
is cut short on the safe side: "one winner" starts after the cut command returns, a stall is counted from before it is run.

**Timing.** Tests assert safety and the 10 s promise. The 2 s target is printed, and asserted only by
`twinsite-audit run --strict-timing`, because a busy machine can miss it with nothing wrong.

**Not staged.** Jumping wall clocks and a slow (not hung) disk: the lab has no command for either.
