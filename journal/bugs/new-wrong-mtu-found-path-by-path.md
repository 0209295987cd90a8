# The paths of a link with a wrong MTU were found one after another

**Found by** the simulator: seed 501 of `--lanes 2 --scenario slowness --strict` at `f00e5615`.

**How it showed.** With two copies a site, writes stalled once for each path. That took 9.3 s, and requests failed at the site that carried on.

**Cause.** Only a large message shows that a path drops them, and the write that would have crossed the next path waited for the first.

**Fix.** A path is stuck once only heartbeats have crossed it for 0.5 s while messages wait, and it is 0.5 s behind its minimum rate. Its node then pings every node that it is connected to, on all its lanes.
A ping that is dropped makes its receiver do the same. The pings decide nothing: each path is judged by its deficit, as before. There is no new message.

**Tests.** `paths_that_drop_large_packets_are_found_together` and `a_stall_has_the_other_paths_tested_once_unless_its_link_keeps_the_minimum_rate`. The simulator now counts these errors without `--strict`.
With two lanes, 3 of 1,500 seeds failed before and none after. Nor did any of 1,500 with one lane, or of 200 with eight.

The histories' network let a ping overtake the messages that it held, which a connection cannot do. It now holds pings and padding too.

**Cost.** A stuck path costs each connection between nodes up to 32 KiB each way, at most every 30 s. A group that is idle, or only read, now splits with the others.

**Left.** A node of 0.4.0 answers these pings, but sends none of its own.
