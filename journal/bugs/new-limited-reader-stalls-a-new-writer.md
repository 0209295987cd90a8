# Under a limit, a first write waits for a reader's whole queue

**Found by** an independent test of clients.

**How it showed.** `nbdcopy` read a volume under 2 MiB/s. A guest then connected at that gateway, and its one write of 4 KiB took 33 s. 0.4.0 does the same.

**Cause, as read.** `Gate::PriorConnections` holds a first write until older connections' queues have been taken, reads included, at the limit's pace.

**Open.** No fix has been tried, and it has no test.
