# The known issues of 0.3 that 0.4 ended

0.3 listed 72 known issues. These 21 are gone, and [docs/known-issues.md](../docs/known-issues.md) has the other 51, some of them narrowed. Rows are numbered in the order of 0.3's README.

| Row | Bug | What set it off | Ended by |
|---|---|---|---|
| 5 | [L8](bugs/L8-same-gateway.md) | Two hosts without certificates use an exclusive volume through one gateway, from one address. No fix is possible while one client may use several connections. | [Grants](grants.md) |
| 6 | [L10](bugs/L10-fenced-client-returns.md) | A replaced writer that has seen no error connects again, and so looks like a guest that has migrated back. There are [rarer ways](../docs/dev/fencing.md#the-limits-of-fencing). | [Grants](grants.md) |
| 7 | [L10](bugs/L10-fenced-client-returns.md) | A guest is started on a survivor, which is lost before the manager has heard of that. Its gateway dies too, and loses its folder or had not saved the connection. The guest reconnects after the promotion. | [Grants](grants.md) |
| 8 | [L10](bugs/L10-fenced-client-returns.md) | A connection to a shared volume that has never written is made during an outage. Its gateway dies before the log has recorded it, and loses its folder or had not saved the connection. Its client reconnects once the volume is exclusive. | [Grants](grants.md) |
| 9 | [L10](bugs/L10-fenced-client-returns.md) | A proxy closes a connection to a shared volume within 5 s of its last request, as a program that has finished does. Its client reconnects once the volume is exclusive. No fix is possible while a guest may move to where such a program ran. | [Grants](grants.md) |
| 10 | [L10](bugs/L10-fenced-client-returns.md) | A guest writes while another client's newer connection is open, and a proxy then closes its connection. The other client takes over, and the guest reconnects. No fix is possible while the source of a migration may be killed. | [Grants](grants.md) |
| 11 | [L10](bugs/L10-fenced-client-returns.md) | A guest without a certificate loses its connection. Another program at the same address writes and closes. A third host takes over, and the guest reconnects. No fix is possible. | [Grants](grants.md) |
| 13 | [New](bugs/new-lost-reader-spares-the-former-writer.md) | A guest connects to an exclusive volume, and stays connected with its first write held up. Another host then loses an older connection, and a new guest there writes. No fix is possible while a guest may reconnect during its migration. | [Grants](grants.md) |
| 14 | [New](bugs/new-epochs-rest-on-the-clock.md) | An exclusive volume is made shared. The nodes' disks then lose that, as in L12 or L24, and the catalog goes back too. A gateway that had heard of it stays cut off from the manager. No fix is possible. | [Grants](grants.md) |
| 15 | [New](bugs/new-epochs-rest-on-the-clock.md) | A host is detached and attached again. The catalog forgets both, the log lacks that detachment, and the manager's clock goes back to before it. You attach and detach that host, while its gateway is cut off from the manager. | [Grants](grants.md) |
| 16 | [New](bugs/new-change-of-access-hides-the-writer.md) | The writer of an exclusive volume crashes. Another host connects, and stays connected with its first write held up. A new guest on the first host then writes. No fix is possible while a guest may reconnect during its migration. | [Grants](grants.md) |
| 17 | [L9](bugs/L9-detached-host-writes-on.md) | A detached host connects without its certificate, to a gateway that admits such clients. No fix is possible. | [Grants](grants.md) |
| 43 | [New](bugs/new-unfence-lets-no-new-client-in.md) | In a group that has ever been promoted, 32 or more clients have ever lost a connection to a volume at one gateway. A host takes the volume over elsewhere. | [Grants](grants.md) |
| 52 | [New](bugs/new-change-of-access-hides-the-writer.md) | A guest has not written since it was started or moved to its host, or since the volume became exclusive, and that host has lost a connection. The guest is migrated. After the destination has connected, the source reconnects and writes. No fix is possible without letting a replaced guest's write land. | [Grants](grants.md) |
| 19 | [L20](bugs/L20-old-size.md) | A gateway has missed a volume's growth and cannot reach its nodes, and the catalog has gone back to before the growth too. | [Only a shard names a size](gateway-as-a-state-machine.md) |
| 20 | [L20](bugs/L20-old-size.md) | A gateway loses a volume's nodes and the manager. Within 1 s by its clock the volume is grown, by a new manager or by a command that times out. | [Only a shard names a size](gateway-as-a-state-machine.md) |
| 53 | [New](bugs/new-growth-closes-a-connection.md) | A host connects while its group is unavailable. The volume is grown before its gateway has next heard the manager, or by another manager. Going on could give a wrong answer. | [Only a shard names a size](gateway-as-a-state-machine.md) |
| 23 | [L17](bugs/L17-only-current-copy-removed.md) | The catalog goes back to before a node saved diverged data, that node is not heard, and you wipe it once `node check` passes. No fix is possible. | [Refusing unheard nodes](unheard-nodes.md) |
| 24 | [L17](bugs/new-empty-witness-clears-a-node.md) | The catalog and the witness have forgotten a group, its copies at one site have lost their disks, and no gateway that knows it is heard. Its node at the other site is not heard either, and you wipe it once `node check` passes. No fix is possible while a node with a dead disk can pass. | [Refusing unheard nodes](unheard-nodes.md) |
| 28 | [L24](bugs/new-restore-is-not-recalled.md) | The witness and the catalog are lost while a promoted site is down, and the former survivor starts before you restore the catalog. No fix is possible. | [A witness that waits](waiting-when-unsure.md) |
| 33 | [L23](bugs/L23-promotion-does-not-stop-the-survivor.md) | A former survivor returns, and the witness's disk is from before the promotion. They hear neither the manager, nor the promoted site, nor a gateway that has written there. No fix is possible. | [A witness that waits](waiting-when-unsure.md) |
