# A lost machine with most of its site's nodes was never rebuilt

**How it showed.** An independent test of the operator's procedures lost a machine with two of a site's three nodes.

**Cause.** The manager took most of the nodes for most of the site, and then rebuilds nothing.

**Fix.** It holds back only while most of the site's machines are silent too.

**Test.** `a_machine_with_most_of_the_nodes_is_not_most_of_the_site`.

**Open.** A new manager does not know that nodes were lost one by one, and `status` does not say that a repair is held back.
`known_issue_a_new_manager_takes_nodes_that_were_lost_one_by_one_for_a_lost_site` shows it.
