# A detached host got new volumes once its old ones were deleted

**How it showed.** An independent test of the guards detached a host from all of its set's volumes, and deleted those. The host then read and overwrote the next new volume.

**Cause.** The exclusion was inferred each time from the live volumes that the set covered.

**Fix.** The set stores it, in `shut_out`, and only `hosts add` or `hosts remove` clears it. Every change of the catalog first saves the exclusions that hold, in the same commit, so no command can remove the evidence first.
An undeleted volume likewise does not return to a host that was detached from it.

Taking the host out of the set needs no field, but a later `hosts remove` would then fail.

**Test.** `a_host_that_was_detached_from_all_of_its_set_stays_out_until_it_is_added_again`.

**Cost.** `group attach` no longer lets such a host back in.

**A step back.** An independent test of upgrades had 0.4.0's manager change the set, which dropped the field, and the host got new volumes again. It is now stored only in `shut_out`, so that 0.4.0 takes it for no member.
The test is `a_host_stays_out_although_an_older_manager_drops_the_list_of_those_that_are`.
