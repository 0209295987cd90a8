# V6: Every hypervisor's credential reaches every volume

**Found by.** An independent review of the project's records.

**How it showed.** A gateway whose own file has `serve_unattached` read a volume that was attached only to another. By [the limits](../../docs/limits.md), its credential can also stop any group, only a node's certificate can be revoked, and a flood of handshakes delays new callers. Those three were not staged.

**Cause, as read.** Only gateways enforce attachments, and nodes believe every gateway.

**Open.** No fix has been tried.

**Test.** `gateway_reaches_every_volume` in `checks/known-issues`, expected to fail.
