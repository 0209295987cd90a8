# V5: an edited backup let an admin erase a locked snapshot's data

**Found by** an independent test of the product's guards.

**How it showed.** The catalog was lost, and a backup was restored in which a volume's `created_in` had been raised. The volume could then be purged out of a locked snapshot.

**Cause.** Only the catalog said which volumes a snapshot has. By the code, a backup that listed the snapshot as deleted would also have had the nodes delete it, since it named the lock.

**Fix.** Nodes report the oldest snapshot that has each volume, and a purge heeds that too. A restored deletion names no lock, so nodes refuse it for a locked snapshot, which is listed again. `ordered_in` is cut back to the nodes' revision.

**Test.** `an_edited_backup_erases_nothing_that_is_locked`.

**Cost.** One number for each volume in a node's report.

**What remains.** That number comes from the last checkpoint, so it lacks a volume's first snapshot for up to a minute. A backup's tombstones are still believed about a volume that is not in service at the restore.
Closing both needs the shards to refuse the purge, which needs a layout that says which locks have ended.
