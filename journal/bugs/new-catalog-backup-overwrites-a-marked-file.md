# An empty catalog's backup replaced a good one that had a byte order mark

**How it showed.** An independent test of the operator's tools saved a backup with such a mark. `catalog backup` then kept no `FILE.1`.

**Cause.** It decoded the old file differently from `catalog restore`, and took it for empty.

**Fix.** Both make the same call.

**Test.** `a_backup_that_lists_what_its_successor_has_forgotten_is_kept`.

**Cost.** None.
