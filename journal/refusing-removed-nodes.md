# Every process keeps the list of removed nodes

**Problem.** `node remove` only stopped the manager from giving the node copies. The node's certificate stayed good for ten
years, at the manager, the witness, the other nodes and the gateways. A retired machine's disk holds that certificate and the
[keys](group-keys.md) of the groups that it had seats in, so whoever obtained the disk could stop those groups.

**Options.**
- *Short-lived certificates.* They need an authority that is always on line, so I/O would stop during a long outage of the manager.
- *X.509 revocation lists.* Only the authority can sign one, and its key is deliberately not on the manager. The operator would
  have to install a file on every machine, and rustls checks it only during a handshake.
- *A list of the nodes that are allowed.* An old catalog would then lock out every node that was added after it.
- *Refuse a node's certificates that were issued before its removal.* The list would only ever grow, which is simpler. But a
  node that was removed by mistake, or that holds the last current copy of a group, could not return until somebody fetched the
  authority's key.
- *A list of removed nodes, with a revision for each.* **Chosen.** Adding the node again is a later revision.

None of the others was built.

**How it works.** Each role sends its list with every call to the manager, at about 10 bytes for each node that has ever been
removed, and the manager answers with its own list if the role lacks any of it. The role merges the two, closes its connections
to removed nodes, and saves the list in the file `removed-nodes`. `net` then neither accepts nor dials those nodes, so the state
machines see an ordinary failure. `node remove` waits up to 3 s for the roles in reach to report the new list.

A merge takes the higher revision for each node, and a revision is at least the time of day. So an old or empty catalog takes
nothing back. The manager merges the witnesses' lists into its own and corrects its catalog; otherwise it would give seats to a
node that everybody else refuses. It does not merge the lists of nodes or gateways, since one stolen credential could then remove
any node.

**What changed for operators.** A removed node that returned used to be told to drop its copies. It is now told nothing, so its
disk keeps them until it is wiped or the node is added again.

**What it does not stop.** A process that is out of the manager's reach, or that starts on an empty or old disk while the manager
is down, accepts the node until it next hears from the manager. If the catalog and every witness's disk are lost together, the
manager forgets the removal while nodes and gateways keep it, and the node has to be removed again. Adding a node again
also admits anybody who stole its credential, so a replacement machine should get a new id.

**Since then.** The manager no longer believes [one witness](bugs/X3-witness-removes-every-node.md) about a removal, and a list from [another cluster](bugs/H18-foreign-witness-folder.md) is ignored.
