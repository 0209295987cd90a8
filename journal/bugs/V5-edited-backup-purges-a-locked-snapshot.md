# V5: an edited backup let an admin erase a locked snapshot's data

**Found by** an independent test of the product's guards.

**How it showed.** The catalog was lost, and a backup was restored in which a volume's `created_in` had been raised. The volume could then be purged out of a locked snapshot.

**Cause.** Only the catalog said which volumes a snapshot has. By the code, a backup that listed the snapshot as deleted would also have had the nodes delete it, since it named the lock.

**An attempt that was undone** (`a8abc14e`). Nodes reported the oldest snapshot that has each volume, a restored deletion named no lock, and `ordered_in` was cut back to the nodes' revision.
An independent review broke it with unedited backups. A stale node's revision took volumes out of a locked snapshot, and a deleted snapshot whose lock had ended came back beside its namesake. Both are worse than this bug, which needs an admin who means harm.

**Open.** The shards must refuse the purge, which needs a layout that says which locks have ended. `known_issue_an_edited_backup_erases_what_is_locked` shows it.
