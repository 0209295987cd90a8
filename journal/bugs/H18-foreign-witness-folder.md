# H18: A witness folder from another cluster removed a live node

**How it showed.** A witness was started on the folder of a trial cluster, in which a node with the same id had been removed. The live node was refused everywhere, and no write succeeded at either site.

**Cause.** The list of removed nodes did not say which cluster it was from, and the manager believed one witness about it.

**Fix.** The list is saved with the public keys of the authorities that the process trusts. A node, gateway or witness ignores a list that was saved under none of its present authorities, and logs that.
The manager no longer believes one witness either: see [X3](X3-witness-removes-every-node.md).

**Test.** `a_list_from_another_cluster_removes_nobody` in `crates/roles/daemon/src/removals.rs`.

**Cost.** The file's format changes. At its first start after the authority has been replaced, a process ignores its list and gets it again from the manager. The credentials that the list was meant to refuse are void by then.

**Review.** An independent review started a witness on a foreign folder again, and no write failed.
