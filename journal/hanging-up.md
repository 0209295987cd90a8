# Connections are counted, and closed when no shard needs them

**Problem.** Placement bounds each node's partners, but a connection that had been dialled was kept for
as long as the process ran. Every repair, drain and rebalance thus added sockets and ten beats a second,
and a node that had been removed was dialled ten times a second for good. This was found by reading.

**Options.** Only the last was built, and there was nothing to measure.
- *Close what has carried no notes for a while.* An idle group sends none, yet needs its leases.
- *Sweep all copies every few seconds.* That is work for idle groups, on the thread that serves writes.
- *Count the shards that use each connection.* It costs something only when seats change.

The end that dials hangs up five seconds after the count reaches zero, so that a copy that has just been
retired still hears of it from its mates. Safety does not rest on that: to the protocol a hang-up is one
more disconnection, and what is known of leases already given is kept.

**A wrong guess.** Counting was expected to be all. But a gateway passed on new seats only for volumes
that a host had open, so it would have kept the old nodes of every other group that it had ever served.
