# S9: `status` said OK while the catalog could not be written, and a promotion was then refused

**How it showed.** With the manager's disk full or hung, changes failed, yet `status` and `doctor` passed. After a takeover of an exclusive volume, `group promote` was refused, and blamed the nodes.

**Cause.** Only etcd's election ever marked the catalog as down. A promotion waits for reported fences to be saved unless the catalog is down, so it waited for a save that could not happen.

**Fix.** Either catalog counts as down from a commit that fails until one succeeds, and while a commit has taken four seconds. After a failure the manager tries an empty commit every second. `status`, `doctor`, `catalog_up`
and the promotion follow that state. A command no longer waits for ever behind a commit that hangs.
A promotion at first went ahead without the takeovers that could not be saved, so a replaced writer could write again. It now sends the nodes the fences that the manager has heard, saved or not.

**Test.** `the_catalog_is_shown_as_down_while_commits_fail_or_hang` and `reported_fences_reach_the_nodes_without_being_saved`.

**Cost.** None.

**Review.** An independent review read the change, reran the reproduction, and found nothing. A second staged a takeover at a survivor and then a promotion on real processes, with a catalog that was full and one that hung. The replaced writer stayed fenced.

**What remains.** A bad disk is noticed at the first write, and not before. While a commit hangs, `catalog backup` is refused. A takeover that could not be saved is forgotten if the manager restarts before a promotion.
