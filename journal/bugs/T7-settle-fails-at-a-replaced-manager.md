# `command settle` failed at a manager that had just been replaced

**Found by.** CI, in which `a_purge_whose_outcome_was_unknown_is_void_at_a_paused_manager_and_at_its_successor` was told to try again, on etcd. The test was right.

**Cause.** A manager that was paused calls itself active until its election next runs. `command settle` has it commit to etcd, which refuses a former leader.
That refusal counted as an internal error, with the status 500, so the client did not look for the successor. With the right status it would have asked twice more at once, and could have met the same manager each time.

**Fix.** The refusal has the status 421, as when a manager steps down during a request. A client repeats a harmless call that gets this status every 100 ms, for up to 20 s.
It does the same if the manager that it took for active answers that it has lost the catalog. A change is never repeated.

**Test.** `a_command_is_settled_by_the_successor_of_a_manager_that_still_calls_itself_active` for the client, and `a_former_leader_changes_nothing_even_if_it_is_elected_again` for the status. The race did not show again in a lab.

**Cost.** None was found.
