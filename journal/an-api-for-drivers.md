# An API for drivers

## The problem
A trial driver for Cinder showed what a program could not do. Errors had only words. A repeated creation got the same 409 as a conflicting one. A snapshot with clones could not be deleted,
which left Cinder's in `error_deleting`. And a driver needed an admin's credential to register a host, read the free space or delete a group.

## The choices
| Need | Options | Why this one |
|---|---|---|
| Codes | The name of each of the 150 errors, or about 20 kinds | Kinds. A name would freeze every internal case. The HTTP status now follows from the kind, so the two cannot disagree. |
| Repeats | A key chosen by the caller; always succeeding; `exist_ok` | `exist_ok`. Names are keys already, so nothing is stored. Programs of 0.4.1 may rely on the 409. A repeat waits for the first request's commit, so both get a volume that is ready. |
| Pages | An offset, a token, or the last name | The last name with its group. It needs no state, and works after that item has been deleted. |
| Labels | In each creation, or a route of their own | A route. It also changes them, and both requests can be repeated. |
| An operator's hosts | Owned by the credential's name, or by its patterns | Patterns. A name is issued once, so a renewed credential would lose its hosts. |
| Deleting a group | The driver sweeps empty groups, or the manager does | The manager, for a group with `delete_when_empty`. An operator may not purge, so the group outlives its last volume by a day, and every driver would need the same sweep. |

**Whoever registers a host can act as it.** Our first rule refused an operator's change to a host that had other groups' volumes. That missed a set of hosts, and a gateway that joins later under the same name.
So the host's record now has the patterns, and the one place that admits hosts to volumes reads them.
That still leaked, as an independent check showed. After the catalog was lost, an operator could register the name of an admin's host, and the gateways still had that name's admissions.
So each admission now records the patterns under which it was given, and a gateway compares them.

**A snapshot with clones** could simply have been erased, since clones keep their data when their origin is purged. But a rebuilt copy then gets each clone whole. So it is hidden, by the deferral that splits already use.
Deriving that from the list of clones would let an undeleted clone take an erasure back, and would stop a full node's snapshots from freeing space. So the record says so, and nothing takes its end back.
At first only the last clone's deletion ended it. An independent check then filled a group's places with 240 hidden snapshots, and two disks with one that held the other volumes' old blocks.
Nothing named either cause. The snapshot is only kept to save space, so it now gives way whenever its place or its space is needed.

Schemathesis made about 4,100 requests of 93 operations. It found that a list was accepted in place of an object, since serde reads one as the fields in their order.

## The drivers
| | Choice | Why |
|---|---|---|
| Cinder | Volumes are shared, and a detachment fences | A migration is two attachments for a while, and needs no claim. |
| | A host that is attached is not attached again | That would lift its fence after a rollback or a promotion, and Nova asks again for guests that still run. |
| | Hosts are known by address | os-brick passes no secret for DH-HMAC-CHAP. |
| | `sparse_copy_volume` is not offered | Cinder reverts to a snapshot by copying onto the volume, and a sparse copy would leave newer data where the snapshot has zeros. |
| | Paths that cannot be made at an attachment stay missing | Our first test took os-brick to retry them, and its host then waited for a dead site. It connects only when Nova calls it, so the manual says when to make that happen. |
| Proxmox | A process remembers which disks it has seen | Proxmox asks once for each disk, and a snapshot is of the group. Taking an existing snapshot for "done" would give a new guest with an old id a stale one. |
