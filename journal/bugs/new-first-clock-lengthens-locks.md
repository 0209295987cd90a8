# A clock that was behind when the count began lengthens later locks

**How it showed.** An independent review of E5's fix made the first group with a clock 300 days behind, and corrected it. A lock of 5 s then held for 300 days. After a restart, a restore of the catalog did the same. 0.4.0 ends those locks.

**Cause, as read.** The count and the manager's start both come from the one wrong reading, and outvote the right clock. The count also bounds a backup's last change.

**Open.** `first_clock_lengthens_locks` shows the restore.
