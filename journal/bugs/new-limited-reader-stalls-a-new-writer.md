# Under a limit, a first write waits for a reader's whole queue

**Found by** an independent test of clients.

**How it showed.** `nbdcopy` read a volume under 2 MiB/s. A guest then connected at that gateway, and its one write of 4 KiB took 33 s. 0.4.0 does the same.

**Cause.** `Gate::PriorConnections` held a first write until older connections' queues had been taken, reads included, at the limit's pace.

**Fix.** While a newer connection waits, a connection looks through what it has read ahead, and counts all that precedes its next write as taken. A read that has not been answered may return either content, so nothing depends on its order.

**Test.** `a_first_write_waits_for_the_writes_of_an_older_connection_and_for_no_read_after_them`.

**Cost.** A connection whose read waits has a turn every 0.1 s.

**By design.** A first write still waits for older writes, and for the reads before those. They may be what its own host has given up. It gets no error for that wait.
