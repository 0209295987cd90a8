# An encrypted group is rebuilt on a plain node, or backed up in plain text

**Found by** an independent test of the known issues, on `342a106d`. An independent test of the operator's tools then found what the first fix had left.

**How it showed.** An encrypting node was lost, and its copy was rebuilt on a plain spare. The group's next backup was plain too. After the first fix that still happened if the node was down during an adoption, or during the upgrade.

**Cause.** Encryption belonged to nodes, and the manager knew it only from their reports. The first fix kept each node's last word in the catalog, and took a node of which nothing was known for plain.

**Fix.** A group whose copies are all known to be encrypted has that in its record for good. Until then a copy of which nobody knows counts as encrypted if the others are. Placement and backups obey that.
The manager also withholds the group's layout from a node until that run has said that it encrypts, so one that returns empty and without its key is not refilled.

**Tests.** `no_new_or_encrypted_copy_goes_to_a_plain_node_beside_one_that_encrypts`, `a_silent_node_may_encrypt_unless_the_catalog_or_its_backup_says_otherwise`, `a_lost_node_of_which_nothing_is_known_leaves_no_plain_copy_of_an_encrypted_group` and `a_node_that_returns_empty_and_without_its_key_gets_no_copy_of_an_encrypted_group`.

**Cost.** A node that has restarted gets its orders one report later. An encrypted group cannot be made plain again in place.

**What remains.** A node that returns on a plain disk from before its group was encrypted is resynced in plain text. An independent review found that, and that withholding the layouts from such a copy makes `volume create` fail while it is the survivor.
`3aa850d5` withheld them only from a node that reports no copy, and was undone. In CI it let an emptied node be refilled in plain text, probably because the report of that node's last run still counted.
The fact is in the catalog, and not in the nodes' layouts. If the catalog is lost with no backup, and a node also returns empty and without its key, that node is refilled.
