# V6: Every hypervisor's credential reaches every volume

**Found by.** An independent review of the project's records.

**How it showed.** A gateway whose own file has `serve_unattached` read a volume that was attached only to another. By [the limits](../../docs/dev/limits.md), its credential can also stop any group, only a node's certificate can be revoked, and a flood of handshakes delays new callers. Those three were not staged.

**Cause.** Only gateways enforce attachments, and nodes believe every gateway.

**Fixed** by [passes](../what-a-gateway-reaches.md) and revocations, but for the flood. Each part needed a new feature.

| Part | Why today's records do not settle it | What it needs |
|---|---|---|
| Volumes that are not attached to the gateway | The log has the attachments, so a shard could refuse the others. But `serve_unattached` lies in the gateway's own file, and a thief's gateway sends the same bytes as an honest one that has it. Refusing both stops every lab. | A permission that the authority or the catalog grants, with an upgrade step |
| Volumes that are attached to a host with a certificate | That host may use any gateway, and only the gateway sees its certificate. | A list of gateways for each host, or a proof from the host that NBD does not carry |
| Stopping a group | A gateway's word that a write was acknowledged is what shows that both sites' disks have gone back. Those disks may have lost its attachment with the write, so to ignore a gateway that the log does not name would hide a loss. | The same permission, kept outside the nodes' disks |
| Revoking one certificate | Only a node has a removal that every process stores. `catalog forget-gateway` is no revocation: such a gateway may return. | A command, and a stored list of revoked holders |
| A flood of handshakes | A caller cannot be told from a stranger before its handshake. | A filter on addresses, which a firewall gives |

**Test.** `a_gateway_reaches_only_what_is_attached_to_it_and_needs_no_manager_for_that`, and `gateways` in the simulator's `hostile`.
