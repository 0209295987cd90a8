# X8: On an old catalog, a detached host could read again

**How it showed.** The manager's disk went back to before a detachment. Until the manager heard a node of the group, the detached host read data that had been written since.

**Cause.** The manager published the old list of hosts at once, and a gateway took that list as it came. The nodes fence only writes.

**Fix.** A listing carries the volume's revocations. A gateway merges them with those that it has, keeps them in its cache, and drops every revoked attachment. The manager also merges the nodes' fences in the
same step in which it confirms a restored volume, so that such a volume is never published with a host that the nodes know to be detached.

**Test.** `an_old_catalog_does_not_attach_a_detached_host_again`.

**Cost.** New versions of the gateways' sync route and of their cache. An old cache counts as empty.

**What remains.** A gateway that never heard of the detachment, or has lost its folder, believes a catalog that was rolled back until the manager hears a node of the group. Writes are fenced meanwhile.
`known_issue_an_old_catalog_attaches_a_detached_host_at_a_gateway_that_never_heard` shows that. The manager and that gateway see the same as if nobody had been detached. Only the nodes could refuse, and a read carries no attachment for them to check.

**Review.** An independent review read the change and reran the case, and found nothing.
