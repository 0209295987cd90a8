# `events` had no word of a command that was cut off and carried out

**Found by.** An independent test of the operator's tools.

**How it showed.** The manager was killed during `snapshot create --lock-until`. The error said to read `events`. The snapshot was taken and locked, and no event said so, or who had asked.

**Cause.** Every command's event was saved in a later commit than its change, and even after its reply.

**Fix.** A command's first commit also puts its operator and its request into the roster's `unfinished`. A commit that changes that set saves all new events too, so a command leaves it only with its last event.
A manager that loads an entry records an event for it. The reply waits for the commit that removes the entry, so a command that has been answered gets no such event.

**Test.** `a_command_that_is_cut_off_after_its_first_commit_has_one_event` fails without the fix. `a_command_that_has_been_answered_keeps_exactly_its_events` guards the other side.

**Cost.** One optional field, which 0.4.0 ignores and drops. A command's reply waits for one more commit, for at most 5 s.

**What remains.** A promotion, and the discarding of diverged data, must work without the catalog. Their entries are saved as they begin, but they do not wait for that.
The events of the manager's own actions, and of a node that joins, are still saved one commit after their changes.
