# L107: `command settle` called a rollback void that had happened

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a catalog had been lost or had gone back, `command settle` said `unknown` of a rollback until the new audit trail was as long as the lost one, and `void` from then on. It did the same after a manager of 0.4.1 had led. And a rollback that was cut off became `interrupted` once another had followed.

**Cause.** A missing record counted as proof if the trail was long enough. A group kept only its last rollback.

**Fix.** Without a record, only the run of the manager that issued the ticket says `void`. Any other says `unknown`, and that the command can no longer begin. Recording each run's start in the catalog would not have been enough, since a disk can go back within one run. A group keeps the verdicts on its last 64 rollbacks that were cut off, and gives none on a rollback that was under way in an old record, unless the shards still have its snapshot.

**Test.** `a_command_whose_record_an_old_disk_lacks_is_never_called_void`, and `a_rollback_that_was_cut_off_is_settled_even_after_another`.

**Cost.** A command that its manager's crash or failover kept from beginning is now `unknown`, and the operator has to look at what it named. Two tests that expected `void` there now expect that.
