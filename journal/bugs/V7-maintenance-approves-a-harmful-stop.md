# `maintenance begin` approved a stop that took a group down, or failed its hosts

**How it showed.** An independent test of the operator's procedures named the target of a drain and the other site's node. The drain ended, and the stop took the group down. With `--when-stale refuse`, a node's stop failed a host that was not named.

**Cause.** It counted a copy that was leaving, and looked for open volumes only at gateways that were to stop.

**Fix.** One test says whether a site keeps a shard, both before and after its moves. It decides whether the group could stop, and which hosts would be refused. A group that drops a copy keeps none that is under maintenance.

**Tests.** `a_copy_that_is_being_moved_away_is_not_counted_on`, `the_hosts_that_a_stale_site_would_refuse_are_named`.

**Cost.** None.
