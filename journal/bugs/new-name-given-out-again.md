# A manager with an old catalog gave the name of a live volume to an empty one

**How it showed.** An independent review of [L6](L6-forgotten-groups.md) staged three cases with the manager's fake nodes.
1. The catalog lacked a volume whose nodes had not reached the manager. `volume create` gave its name to a volume of another group, so hosts would read zeros.
2. A volume was adopted under its id while the gateway was away. A repeated `volume import` then took its real name, even after the gateway had returned.
3. A volume that was first reported while `catalog adopt` waited for the gateways was adopted without its name and attachments, although the gateways had sent them.
   That is likely when a manager has just started and thousands of groups are being reported.

**Cause.** Only the nodes' reports protected a name. The gateways were asked only during an adoption, and only about the volumes that were known when it began.

**Fix.** A manager asks each gateway for its directory at the first call, and keeps the entries that its catalog lacks. `rules/names.rs` refuses such a name until the volume is
known to be gone: the catalog records its deletion, or every node has reported without it. While no gateway has answered, no volume is created if a node has yet to report or a volume has lost its name.
An adoption uses the same entries.

Waiting for every group's nodes instead was rejected, because one group that is down would then stop the creation of all volumes. So was a gateway that refuses to replace a name,
because a gateway that had missed a deletion would then serve another volume under that name than the others do.

**Test.** `a_name_that_a_gateway_has_is_not_given_out_while_its_nodes_are_unheard`, `no_name_is_given_out_until_a_gateway_or_every_node_has_been_heard`,
`the_name_of_a_volume_that_was_adopted_under_its_id_is_not_given_out` and `a_volume_that_is_first_reported_during_an_adoption_gets_its_name`.

**Cost.** Each gateway sends its directory once to each new manager. A manager that has heard no gateway, and lacks the report of some node, creates no volume.

**What remains.** The catalog has forgotten the name, every gateway that knows it is unheard, another gateway that never learned it is heard, and the volume's current copies are unheard or were adopted without the name.
Nothing that the manager hears then differs from a history in which the name was never used. Refusing there would stop all creation whenever a manager starts while a site is down.
`known_issue_a_name_that_only_unheard_nodes_and_gateways_know_is_given_out` shows the case.

**Review.** An independent review, by reading, found no further way to give a name out again. The manager believes a gateway's directory, so a stolen gateway's credential can have names refused until the manager restarts.
