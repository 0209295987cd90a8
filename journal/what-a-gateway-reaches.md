# A gateway shows a pass for each volume

## The problem
Only gateways enforced attachments, so [any hypervisor's credential](bugs/V6-gateways-are-trusted.md) read every volume. One forged `Acknowledged` stopped any group.
Reading the code showed three more ways in. Every gateway had every NVMe host's secret. The manager took a gateway's word for an attachment of its own that the catalog had "forgotten". And any gateway could make itself a host's portal.

## Options
None but the last was built.

| Option | Why not |
|---|---|
| The layout lists who is attached | Each attachment would raise a revision and wait for the nodes. A restored catalog would take rights away. A node with an old disk would ignore the very gateway whose word shows that the disk is old. |
| The nodes keep each group's signed record | The same, and it needs a signature check for each record. It remains the way to make restoring and adopting one step, which is a separate matter. |
| A gateway's settings count when it is first heard | It needs no command, but a thief wins the race after the loss of a catalog. |
| The certificate says that a gateway reaches all | To narrow that, one would have to revoke it. |
| **A pass that is sealed with the [group's key](group-keys.md)** | Taken. Every copy has that key already, so a node stores nothing. The log already ends attachments, so a pass needs no expiry. |

## What a pass cannot say
A pass is never taken back, but a gateway's right to serve hosts must be. So the nodes know the patterns, and the pass names the host.
The patterns travel with the revoked names, which every process saves and shows to a manager that has lost them. A gateway that may reach everything needs no pass, so a lab has none.

## Wrong guesses
- A detached gateway seemed to need nothing. But it must still say that its guest has ended, or that guest's lock stays. It may, for grants that the log knows as its own.
- A pass can arrive before the copy that could check it. To keep it unchecked would let a thief fill a node's memory, so the node asks for it again.
- Enforcing from the moment of finalising would have cut off a gateway that had yet to get its passes, for as long as the manager was then away.

## Costs
A limited gateway's request costs a node two lookups in hash tables, and no hashing of the pass. That has not been measured, since the benchmarks run on labs. A request of any other gateway costs one comparison.
A gateway that is detached is no longer believed about the writes that it had acknowledged. If both sites' disks go back, and log the detachment again before that gateway connects, it cannot reveal the loss.
