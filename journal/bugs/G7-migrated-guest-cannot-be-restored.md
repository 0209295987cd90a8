# A migrated guest could not be restored, reverted or moved with an overlay

**How it showed.** An independent test of clients found it. Each was refused, because of the grant in a name.

**Cause.** libvirt keeps the running guest's XML with saved memory and snapshots, and moves a disk's source beneath an overlay. The hook saw none of those.

**Fix.** [The gateway keeps the claims](../claims-at-the-gateway.md). The hook names every NBD source of the XML, and the gateway ignores grants that are left in those.

**Test.** `a_guest_that_never_writes_keeps_its_disks_through_migrations_and_a_restore` and `a_migrated_guest_moves_on_with_an_overlay_and_commits_that`.
