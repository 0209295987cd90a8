# E5, U23: a wrong wall clock erased data

**Found by** an independent test with libfaketime (E5), and a review of the project's own documents (U23).

**How it showed.** The manager's clock was two days ahead for 4 s, and every deleted volume was purged. A larger step ended locks too. Each step also gave every schedule a turn, and so cost its oldest snapshot.

**Cause.** All three compared a date with the wall clock, and with nothing else.

**Fix.** Managers keep a count of the time that they have seen pass on their monotonic clocks (`state/counted_time.rs`). It is saved with every change to a group, and every 5 s while something waits for it.
A lock and a deleted volume's day end only when both the date and their count have come. A schedule deletes a snapshot only once `--keep` periods have been counted since its turn.

The count begins at a date, so a record with no count of its own ends when the count reaches its date. That covers what 0.4 stored without converting it: its count begins at the catalog's last change.
A group that is restored or adopted counts from the last change that its backup or the nodes show.

**Tests.** `retention::clocks` in the end-to-end tests, and `a_catalog_without_a_count_goes_on_from_its_last_change`.

**Cost.** Data is kept longer by the time for which no manager ran, and by up to 5 s for each restart. After an upgrade, a restore or an adoption, locks last longer by the time since that last change, and one that had ended in that time holds again.
The catalog gets one small write every 5 s while a group has a deleted volume, a lock or a schedule.

**Review.** An independent review set the clock back while a lock was set, and while a catalog was restored. The error became counted time, so a lock of 8 s lasted for years.
A new lock is now measured from the middle one of three dates, and a restore goes by the backup's own count. The test is `a_clock_that_is_behind_lengthens_no_lock_that_is_set_or_restored`.
A clock that is ahead still dates a schedule's lock too late, as in 0.4.0. An earlier date would weaken every such lock after a clock had rightly been stepped forward.

**Rejected.** A single clock that may never run faster than the monotonic one. It lags by all downtime ever, so after a week's outage a lock of an hour would last a week.

**What remains.** A lock is asked for as a date. If the manager's clock has been ahead ever since it started, which looks like downtime, and stays so, a lock that is set meanwhile is that much shorter.
