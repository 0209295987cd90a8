# A lost machine with most of its site's nodes was never rebuilt

**How it showed.** An independent test of the operator's procedures lost a machine with two of a site's three nodes.

**Cause.** The manager took most of the nodes for most of the site, and then rebuilds nothing.

**Fix.** It holds back only while most of the site's machines are silent too.

**Test.** `a_machine_with_most_of_the_nodes_is_not_most_of_the_site`.

**A second cause.** A new manager did not know that nodes had been lost one by one, and took them for a lost site. So did any manager after the rest of the site had been silent for a moment.
The catalog's roster now lists the nodes that have counted as lost and have not been heard since. They get the whole delay again, but do not count as a sign of a lost site. Where a repair is held back for longer than that delay, as after the loss of the catalog too, `status` says so.

**Tests.** `nodes_that_were_lost_one_by_one_are_no_lost_site_to_the_next_manager`, `nodes_that_were_lost_one_by_one_are_lost_again_after_their_site_was_silent` and `status_says_that_nothing_is_rebuilt_while_most_of_a_site_is_silent`.
