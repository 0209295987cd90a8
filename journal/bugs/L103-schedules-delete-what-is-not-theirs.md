# L103: schedules deleted snapshots that they had no right to

**Who found it.** Independent tests of the operator's tools and of the journal's leads.

**How it showed.** A schedule was removed, which leaves its snapshots, and a new one of that name deleted them. And a catalog from before `--gives-way` was turned off let three of seven snapshots give way.

**Cause.** A snapshot named its schedule only by name. An old record spared only the snapshots that existed when it was restored.

**Fix.** A schedule that is set anew first takes its name off the snapshots that have it. A record that turns out to be old loses `--gives-way` until the schedule is set again, and `status` says so.

**Test.** `a_new_schedule_deletes_none_of_the_snapshots_that_a_removed_namesake_has_left` and `a_restored_schedule_lets_nothing_give_way_until_it_is_set_again`.

**Cost.** After a restore, a full node refuses writes where snapshots would have given way, until the operator sets the schedule again.
