# New: a growth closed a connection that was made during an outage

**How it showed.** Two independent testers found it on real processes, one of the clients and one with the promise check. A host connected during a failover, or at a site that was cut off, and was told the right size.
The volume was then grown, and the gateway closed the connection, against D7. The kernel's client does not reconnect.

**Cause.** [The fix of L20](L20-old-size.md) closes a connection whose size only the manager has vouched for, if the shard then names a larger one. It could not tell a growth that the catalog had forgotten from a later one.

**Fix.** A listing says from which size to which the present run of the manager has itself grown the volume. That is kept only in memory, and a manager grows a volume only once it has heard its members.
The connection stays open if the manager that vouched for its size has grown the volume from no more than that, and no growth was under way at the handshake.

**Test.** `only_a_growth_since_an_outages_handshake_leaves_its_connection_open` and `a_manager_lists_only_the_growths_that_it_has_made_itself`.

**Cost.** A listing, and so the gateways' cache, has a new field. A connection that must be closed is closed 2 s later.

**What remains.** The connection is still closed, before it has been served anything, if the manager restarts in between, if the gateway no longer hears it, or if a growth was under way at the handshake. In each case the size may have been too small.
The test shows the first and the last.
