# X9: Six suspected ways for a stolen credential to do more than the documents say

**How it showed.** By reading. Each was then tried in a test, except where that is said below.

**Cause, fix and test.**
- *One gateway made another's writes vanish.* A node did not check that a write's origin was its sender. A forged write raised the other gateway's low-water mark, and that gateway's writes were then acknowledged and dropped as repeats.
  Such a write is now invalid. See `a_gateway_cannot_make_the_writes_of_another_vanish`.
- *One host could take all of a gateway's connections.* A host may now have 16,384, which was the limit for all, and the gateway twice as many. Clients without a certificate count as one host. See `one_host_cannot_hold_every_connection`.
- *A group's key could be guessed.* A key with the same 64-bit hash as one of 100,000 groups takes about 2^47 hashes to find, which is too many for a test but not for an attacker. Such a key is not the group's own.
  The manager now compares a key with the one in its catalog, and a witness with the first that it was shown, which it saves. See `a_witness_takes_no_second_key_for_a_group_also_after_a_restart`.
- *Open connections outlived a replaced authority.* Nodes, gateways, witnesses and managers now check the certificates of their open connections after their credential has changed, and close those that no trusted authority signed.
  See `credentials_and_the_authority_are_replaced_without_a_failed_request`.
- *A removal was forgotten if the catalog and every witness's disk were lost.* The manager now takes it back from a majority of the nodes. See `most_nodes_bring_back_a_removal_that_the_catalog_and_the_witnesses_have_lost`.
- *A node's text reached an operator's terminal unescaped.* The manager replaces control characters. See `what_a_node_says_cannot_control_an_operators_terminal`.

**Cost.** A witness's record of a group gains the key. At the last step of replacing the authority, the connections that were opened under the old one are opened again, which holds their requests for a moment.

**What remains.**
- A process that starts on an old or empty disk while the manager is down accepts a removed node until the manager returns. Its disk and everything that it hears from a manager are the same as if the node had never been removed.
  Only its peers know better, and if it believed a peer, one stolen credential could cut it off from any node. This was not tried again.
- A guessed key is believed by a witness with an empty disk if the thief speaks first, and by a manager whose catalog lacks the group.
- NBD connections outlive a replaced authority, because QEMU cannot take up a new certificate. `volume detach` stops a host at once.
- A member of a shard can still forge a gateway's origin within its own group, as it can any other data of that group.

**Review.** An independent review added tests for the first two things that remain: `known_issue_an_old_disk_forgets_a_removal_until_a_manager_is_reached` in `crates/roles/daemon/src/removals.rs`, and
`known_issue_a_witness_with_an_empty_disk_takes_a_guessed_key_if_it_comes_first` in `crates/tools/sim/tests/hostile/forgeries.rs`.
