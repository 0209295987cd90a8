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
- A process that starts on an old or empty disk while the manager is down accepts a removed node until the manager returns. No complete fix is possible, because it sees the same in these two histories:
  1. Node N was never removed. The process restarts while the manager and its other peers are out of reach, and N calls.
  2. N was removed, and the process saved that. Its disk then went back, it restarts while the same processes are out of reach, and N calls.

  To refuse N in the first would stop every gateway and node that restarts while the manager is down, which is promised to work. Now that [lists are signed](X3-witness-removes-every-node.md), peers could pass them on,
  which would close the gap wherever an informed peer is in reach. That needs a new message, and has not been tried.
- A guessed key is believed by a witness with an empty disk if the thief speaks first, and by a manager whose catalog lacks the group. The witness then announces the thief's configuration to the group's own nodes, which stops the group.
  A fix is possible, and an attempt got part of the way. The witness announced only to nodes that had shown the same key, and the key in the manager's recall replaced a different one. The group then went on serving, and the
  protocol's own tests passed. It was not adopted, for three reasons. The group had no witness until the next recall. By reading, the manager would still take the thief's configuration from the witness's status, which has no key, and recall
  it under the true one. And the model of membership had not been changed or run. A whole fix keeps a witness's groups, records and statuses by key instead of by id.
- NBD connections outlive a replaced authority, because QEMU cannot take up a new certificate. `volume detach` stops a host at once.
- A member of a shard can still forge a gateway's origin within its own group, as it can any other data of that group.

**Review.** An independent review added tests for the first two things that remain: `known_issue_an_old_disk_forgets_a_removal_until_a_manager_is_reached` in `crates/roles/daemon/src/removals.rs`, and
`known_issue_a_witness_with_an_empty_disk_takes_a_guessed_key_if_it_comes_first` in `crates/tools/sim/tests/hostile/forgeries.rs`.
A second review added `known_issue_a_guessed_key_that_comes_first_stops_the_group` beside the latter, and made the attempt above. It also repeated the forgeries of X2, X4 and X5 against real processes in the present
encodings, and saw the receivers reject the chunk, the configuration and the reply for the intended reasons.
