# A write's time by stage

It was first built in `64be1f4`, [an attempt that did not ship](refused-write-path-work.md), and again for 0.4, where the gateway's save is a sixth stage.

**The problem.** The metrics had a request's whole latency and a node's journal syncs. They could not say whether a tail came from a queue, a disk or the link.

**The options.** They were compared by reasoning, and only the last was built.
- Each process keeps histograms of its own stages. That changes no message, but the network's time is a difference for each write, and cannot be had from two histograms.
- Tracing, with timestamps from every process. It needs clocks that agree to a few microseconds, and a collector.
- The replica puts three durations into its reply, and the gateway derives the others. Each duration is measured on one clock, and they add up to the write's latency.

**The cost.** A reply grows by three variable-length integers, which is 3 to 6 bytes below 16 ms each. The state machines use the time of the turn that they are given, and read no clock.
The replica times every write, because a flag in the request would cost about as much. The gateway reports one request in 17.

**The stages overlap, so one of them must be a remainder.** The local sync runs while the entry crosses the link. `journal` is the whole local sync, and `peer` is what is left of the commit,
including the wait for an index at a replica that is not the sequencer. So a slower local disk makes `peer` shorter, and `peer` does not tell the link from the other site's disk.
The other site's `journal` does.

**The benchmark reads the gateways' metrics for Prometheus,** and not the manager's API. That needs no credential, and the gateway's copy is at most a quarter of a second old.
The usual two buckets for each doubling are up to half as wide as their start, so this metric has four.
