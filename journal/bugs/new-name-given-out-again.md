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

That left the name open if the only gateway that was heard had never learned it. So a manager now also gives out no name until it has heard enough nodes since it started: all those of one site, which reveals every group,
and for each shard of every group that anybody knows of, either a copy in service or all its copies. A gateway that refuses to replace a name was rejected,
because a gateway that had missed a deletion would then serve another volume under that name than the others do.

**Test.** `a_name_that_a_gateway_has_is_not_given_out_while_its_nodes_are_unheard`, `no_name_is_given_out_until_a_gateway_or_every_node_has_been_heard`,
`a_name_that_only_unheard_nodes_and_gateways_know_is_not_given_out`, `a_copy_that_is_behind_does_not_show_that_a_name_is_unused`,
`the_name_of_a_volume_that_was_adopted_under_its_id_is_not_given_out` and `a_volume_that_is_first_reported_during_an_adoption_gets_its_name`.

**Cost.** Each gateway sends its directory once to each new manager. A manager that has heard no gateway, and lacks the report of some node, creates no volume. Nor does one that has never heard some node of a group that is down, until that group is back or promoted, or one that has
yet to hear a node of each site, even one that has just been added, until one of them reports or is removed. The loss of one node or one site stops no creation, even if the manager is lost with it.

**What remains.** The catalog has forgotten the volume's nodes too. These two histories look the same to every process that the manager hears:

1. The deployment has one node and one gateway in each site, and has never had a volume called `x`.
2. A second node was added to each site with `node add`, and `x` was created on those two while the gateways were down, and used through a third gateway. The disks of the catalog and the witness then went back to before that, and the new nodes and the third gateway are out of reach.

A manager that creates `x` in the first must do so in the second. It could tell them apart only if `node add` or `volume create` also waited for processes that have nothing to do with the volume, and a history in which those have gone back too would remain.
The same holds if the only node that is heard of a group that the witness has forgotten is on an empty or old disk.
`known_issue_a_name_is_given_out_if_the_catalog_has_forgotten_its_unheard_nodes_too` shows the case.

**Review.** An independent review, by reading, found no further way to give a name out again. The manager believes a gateway's directory, so a stolen gateway's credential can have names refused until the manager restarts.
A second review saw three of the tests fail without the wait for the nodes. By reading, it found no single fault that stops the creation of volumes.
