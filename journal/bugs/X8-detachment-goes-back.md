# X8: On an old catalog, a detached host could read again

**How it showed.** The manager's disk went back to before a detachment. Until the manager heard a node of the group, the detached host read data that had been written since.

**Cause.** The manager published the old list of hosts at once, and a gateway took that list as it came. The nodes fence only writes.

**Fix.** A listing carries the volume's revocations. A gateway merges them with those that it has, keeps them in its cache, and drops every revoked attachment. The manager also merges the nodes' fences in the
same step in which it confirms a restored volume, so that such a volume is never published with a host that the nodes know to be detached.

That left a gateway that had lost its folder, or had been away, to believe the old catalog. So a manager now gives a gateway no new volume or attachment until it has heard a copy of the shard in service, and then the listing with the reported fences merged in.

**Test.** `an_old_catalog_attaches_no_detached_host_at_a_gateway_that_never_heard`, `a_manager_that_has_heard_no_node_still_tells_the_gateways_of_a_detachment` and `an_old_catalog_does_not_attach_a_detached_host_again`.

**Cost.** New versions of the gateways' sync route and of their cache. An old cache counts as empty.
If a shard has not been heard serving since the manager started, a gateway learns of no new volume or attachment there, and `volume attach` says that it has only been recorded.

**What remains.** A gateway that still has the attachment from before the detachment lets the host read until it is told, as does any that is cut off from the manager. A detachment is promised to stop writes only.
With an old catalog, the manager can tell that gateway once it has heard a member.

**Review.** An independent review read the change and reran the case, and found nothing. A second review staged the withholding of listings on real processes.
Under a new manager that heard no node, open connections, restarted gateways and a failover all worked. Only a gateway that had also lost its folder served nothing until a node was heard, which is the cost above.
It found that sizes and placements were withheld too, so that a gateway which had missed a growth [named the old size](L20-old-size.md) on the manager's word. Those are now sent. A third review read that change, ran its test and found nothing:
`a_manager_that_has_heard_no_node_still_tells_the_gateways_of_a_growth`.
