# X9: Six suspected ways for a stolen credential to do more than the documents say

**How it showed.** By reading. Each was then tried in a test, except where that is said below.

**Cause, fix and test.**
- *One gateway made another's writes vanish.* A node did not check that a write's origin was its sender. A forged write raised the other gateway's low-water mark, and that gateway's writes were then acknowledged and dropped as repeats.
  Such a write is now invalid. See `a_gateway_cannot_make_the_writes_of_another_vanish`.
- *One host could take all of a gateway's connections.* A host may now have 16,384, which was the limit for all, and the gateway twice as many. Clients without a certificate count as one host. See `one_host_cannot_hold_every_connection`.
- *A group's key could be guessed.* A key with the same 64-bit hash as one of 100,000 groups takes about 2^47 hashes to find, which is too many for a test but not for an attacker. Such a key is not the group's own.
  The manager compares a key with the one in its catalog, and a witness with the first that it was shown. That did not help a witness with an empty disk or a manager without the group, so an id now has 128 bits, and the search takes about 2^111 hashes.
  See `keys_that_were_searched_to_collide_belong_to_different_groups`. The two known-issue tests of a guessed key are gone, because they handed the witness a key that can no longer be found.
- *Open connections outlived a replaced authority.* Nodes, gateways, witnesses and managers now check the certificates of their open connections after their credential has changed, and close those that no trusted authority signed.
  See `credentials_and_the_authority_are_replaced_without_a_failed_request`.
- *A removal was forgotten if the catalog and every witness's disk were lost.* The manager now takes it back from a majority of the nodes. See `most_nodes_bring_back_a_removal_that_the_catalog_and_the_witnesses_have_lost`.
- *A node's text reached an operator's terminal unescaped.* The manager replaces control characters. See `what_a_node_says_cannot_control_an_operators_terminal`.

**Cost.** A message about a group is 9 bytes longer. The catalog, its backups, the sync routes and the gateways' cache have new versions, and the record of a group has a second number, `id_high`. A witness's record of a group gains the key. At the last step of replacing the authority, the connections that were opened under the old one are opened again, which holds their requests for a moment.

**What remains.**
- A process that starts on an old or empty disk while the manager is down accepts a removed node until the manager returns. No complete fix is possible, because it sees the same in these two histories:
  1. Node N was never removed. The process restarts while the manager and its other peers are out of reach, and N calls.
  2. N was removed, and the process saved that. Its disk then went back, it restarts while the same processes are out of reach, and N calls.

  To refuse N in the first would stop every gateway and node that restarts while the manager is down, which is promised to work. Now that [lists are signed](X3-witness-removes-every-node.md), peers could pass them on,
  which would close the gap wherever an informed peer is in reach. That needs a new message, and has not been tried.
- NBD connections outlive a replaced authority, because QEMU cannot take up a new certificate. `volume detach` stops a host at once.
- A member of a shard can still forge a gateway's origin within its own group, as it can any other data of that group.

**Review.** An independent review added `known_issue_an_old_disk_forgets_a_removal_until_a_manager_is_reached` in `crates/roles/daemon/src/removals.rs`, and showed that a guessed key was believed by an empty witness.
A second review showed that this stopped the group. It also repeated the forgeries of X2, X4 and X5 against real processes in the present
encodings, and saw the receivers reject the chunk, the configuration and the reply for the intended reasons.
A third review found that the longer id, then a string in backups, had made `catalog backup` overlook a forgotten group with no volumes, and overwrite its backup. `id` is a number again, and
`a_backup_of_a_forgotten_group_is_kept_although_the_group_has_no_volumes` tests that with real backups. It repeated those forgeries once more, with the same result. It also added
`a_hostile_process_harms_no_other_group_with_what_is_rarely_said`, for claims, marks, tail limits, pings and the like, which passed 2,800 seeds for each of four senders.
