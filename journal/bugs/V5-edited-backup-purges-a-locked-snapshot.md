# V5: an edited backup let an admin erase a locked snapshot's data

**Found by** an independent test of the product's guards.

**How it showed.** The catalog was lost, and a backup was restored in which a volume's `created_in` had been raised. The volume could then be purged out of a locked snapshot.

**Cause.** Only the catalog said which volumes a snapshot has. By the code, a backup that listed the snapshot as deleted would also have had the nodes delete it, since it named the lock.

**An attempt that was undone** (`a8abc14e`). Nodes reported the oldest snapshot that has each volume, a restored deletion named no lock, and `ordered_in` was cut back to the nodes' revision.
An independent review broke it with unedited backups. A stale node's revision took volumes out of a locked snapshot, and a deleted snapshot whose lock had ended came back beside its namesake. Both are worse than this bug, which needs an admin who means harm.

**Fix.** Nothing that a log has locked is erased before the date in that log. The sequencer puts off the deletion of the snapshot, or of a volume that it has, until its own wall clock or the manager's has reached that date, and then carries it out unasked. A node refuses to delete such a group.
So that hosts can still read it, the manager refuses a purge that a shard would put off, and lists a snapshot again that is recorded as deleted before its date. It changes no revision, and a snapshot whose name is taken comes back as `found-`.

**Tests.** `no_order_erases_what_is_locked_before_its_date` and `an_edited_backup_erases_nothing_that_is_locked`.

**Cost.** The manager's replies have a header with its time. Under a manager of 0.4.0, a sequencer whose clock is behind keeps such data that much longer. From version 19 a copy's status has a date for each locked volume, and a rollback leaves a deleted volume's fences alone, since they date its deletion.

**Review.** An independent review could not purge a volume that had been deleted before a locked snapshot, after a rollback under version 18. Such volumes are now left to the manager.

**What remains.** If the backup itself records the volume as purged or the group as deleted, or the upgrade has not been finalised, the data stays on the nodes until the lock ends, but hosts cannot open it.
On a lab, each edit did that only if the group's nodes were down during the restore. The test is `edited_backup_hides_a_locked_volume`, which is expected to fail.
