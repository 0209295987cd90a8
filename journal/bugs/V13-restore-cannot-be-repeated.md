# A restore that died while it named its volumes could not be repeated

**How it showed.** An independent test of backups killed `backup restore` after the first of eight renames. The repeat said that this volume exists.

**Cause.** It knew its own work only by the drafts' names.

**Fix.** While a draft of the restore is left, a volume under its final name counts as restored if it has the backup's group, size and contents. Going by the order of the names instead would take a stranger's volume for its own after a run with `--volume`.

**Test.** `a_restore_knows_the_volumes_that_it_has_already_named`.

**Cost.** The repeat reads those volumes. If a guest has written one meanwhile, it refuses, and the others are chosen with `--volume`.
