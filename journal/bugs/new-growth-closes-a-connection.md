# New: a growth closed a connection that was made during an outage

**How it showed.** Two independent testers found it on real processes, one of the clients and one with the promise check. A host connected during a failover, or at a site that was cut off, and was told the right size.
The volume was then grown, and the gateway closed the connection, against D7. The kernel's client does not reconnect.

**Cause.** [The fix of L20](L20-old-size.md) closes a connection whose size only the manager has vouched for, if the shard then names a larger one. It could not tell a growth that the catalog had forgotten from a later one.

**Fix.** A listing says from which size to which the present run of the manager has itself grown the volume. That is kept only in memory, and a manager grows a volume only once it has heard its members.
The connection stays open if a manager has answered a call that began after the handshake, with no growth under way, and has then grown the volume from no more than the size that was told.

**Test.** `only_a_growth_since_an_outages_handshake_leaves_its_connection_open` and `a_manager_lists_only_the_growths_that_it_has_made_itself`.

**Cost.** A listing, and so the gateways' cache, has a new field. A connection that must be closed is closed 2 s later.

**What remains.** The connection is still closed, before it has been served anything, if the growth begins before the gateway has next heard the manager, or if another manager makes it. These two histories look the same to a gateway that is cut off:

1. It names the old size. The volume is then grown. The connection should stay open.
2. The volume is grown, and another host writes to the new part. The gateway then names the old size. A backup by that connection would lack the write.

`known_issue_a_growth_closes_a_connection_whose_gateway_has_not_heard_the_manager_since` shows it, and so does the promise check's `growth_among_faults`.

**Review.** An independent tester found that the first version, `b6ddebb5`, served the second history: it trusted a word that could be a second older than the handshake. `a_growth_that_may_have_come_before_the_handshake_closes_the_connection` tests that.

**Since 0.4** [only the shard names a size](L20-old-size.md#only-the-shard-names-a-size), so this code, its tests and what remained are gone.
