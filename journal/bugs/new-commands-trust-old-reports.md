# `node remove` and `group switchover` went by reports from before the command

**Found by** an independent test of the operator's commands.

**How it showed.** Half a second after a survivor died, `node remove` accepted the lost node that had the group's last image. `group switchover` succeeded to a site that had been lost under a second earlier.

**Cause.** A report counts for 1.5 s, and a copy that is cut off says that it serves until its lease ends.

**Fix.** Both wait for reports from a lease after the command, as `node check`, `wait in-sync` and `maintenance begin` do.

**Tests.** `a_lost_node_is_not_removed_on_the_word_of_a_survivor_that_has_just_died` and `a_node_under_maintenance_is_no_fault_and_is_rebuilt_only_once_its_time_is_up`.

**Cost.** Each takes about a second more.
