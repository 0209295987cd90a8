# `join` gave two parties one name

**How it showed.** An independent test of the guards joined a gateway under the name in a host's certificate, and its clients read that host's volumes. It also joined two machines under one name.

**Cause.** The manager knew only the names of nodes and gateways that had called.

**Fix.** It also refuses a name for which `twinsite certificates` has left a file beside the authority. It cannot go by attachments, since a gateway may be attached before it joins.

**Test.** `a_mistake_in_joining_is_named_and_a_token_can_do_nothing_else`.

**Open.** Two machines can still join under one name before either has started, which `doctor` then reports. To record each name as it is signed would use it up when a join fails.
`known_issue_two_machines_join_under_one_name_before_either_has_started` shows it.
