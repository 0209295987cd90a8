# T9: a locked group is hidden if a crash has lost the commit of its lock

**Found by.** The full CI, and then 5 of 45 runs of `a_locked_group_that_a_backup_calls_deleted_can_be_adopted` beside other load.

**How it showed.** Both nodes were killed just after a snapshot was locked, and a catalog was restored that called the group deleted. The nodes kept the group and refused the order. But `status` showed no group, so it could not be adopted.

**Cause.** A commit is journalled lazily, so after the crash the lock lay uncommitted in both logs. The witness had been told to forget the group, so no view opened to commit it. A node refused by the locks of its log and of its layout, and reported only the first.

**Fix.** One function says until when a copy keeps its group. The node refuses by it and reports it, and the manager believes that.

**Test.** The same test, unchanged. It meets the case only in some runs.

**Cost.** A report has one more field, from version 21. Before that version is in force, the group stays hidden, and is kept.
