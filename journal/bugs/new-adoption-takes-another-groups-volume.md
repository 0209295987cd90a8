# An adoption could give one group the volume of another

**How it showed.** An independent review had nodes report a group that the catalog lacked, with a volume that had the id of another group's. `status` advised `catalog adopt`. After that command the gateway
had the victim's name pointing at the invented group, so its hosts would have read and written there. The thief needs one node's credential and the volume's id, as in [X2](X2-node-destroys-other-groups.md).

**Cause.** The adoption checked that names were free, but not ids. The manager's orders and a gateway's directory know a volume by its id alone.

**Fix.** A group is not adopted if one of its new volumes is in the catalog already, or a gateway has it in another group, or two groups claim it and no gateway knows it.

**Test.** `an_adoption_gives_no_group_the_volume_of_another` in `crates/roles/manager/tests/manager/hostile.rs`.

**Cost.** A stolen gateway credential can make an adoption fail. A backup still restores the group.

**What remains.** If the catalog is lost, and neither a gateway nor a node of the rightful group is heard, a false claim cannot be told from a true one and is adopted, under its id. Start the gateways before you adopt. `known_issue_a_planted_volume_is_adopted_while_its_rightful_group_is_unheard` shows it.
A gateway that knows the volume used to follow that claim and send its hosts to the thief's data. It now keeps a volume in its group: `a_gateway_follows_no_volume_into_another_group`.
Deleting the false volume used to withdraw the genuine one, because that order named no group. The order and a gateway's list of deleted volumes now do: `the_deletion_of_an_adopted_false_claim_leaves_the_genuine_volume`.
That changed the format of the gateways' cache, and an old cache counts as empty.

**Review.** An independent review only read the change, and found no other way to adopt a volume into a second group.
A second review found that the gateway still listed the false volume under a second name. A gateway keeps one open volume for each id, so by its reading a connection to that name would have taken later ones to the genuine name to the thief's data.
The gateway now drops the claim under every name. A third review read that and ran its test, and made the deletion name its group, which nobody else has reviewed.
