# What erases data

Every place that erases or overwrites stored data, with the evidence on which it acts. It was made by reading the code, after E1 to E12 had shown erasures on evidence that was old, partial or a clock's.
A new erasure gets a row here.

## The manager
Paths are in `crates/roles/manager/src`. A snapshot or a volume is erased only from a record that `revisions::next_for_erasing` gives: the group serves, no node has a newer layout, and the logs' locks and deletions have been taken in.
It then passes `rules/erasure.rs`, which checks locks and clones. What the manager deletes by itself must also not be the origin of a rollback or a clone that a site lacks. The rows marked * do not pass there.

| What | Where | Evidence |
|---|---|---|
| A deleted volume, after its day | `rules/deleted.rs` | Its log has the deletion. The date has come, and a day has been [counted](bugs/E5-clock-step-erases.md). |
| The same, behind 1,000 others | `rules/deleted.rs` | Their order by that count. |
| The same, for space | `rules/room/volumes.rs` | A node that is heard is about to run out, or a source says that its resync has no room. The node's figures show what the purge frees, and earlier deletions count. |
| A snapshot, for space | `rules/room/snapshots.rs` | No space is free, staging is not the cause, and the figures show a gain. They are estimates, so [each round is measured](bugs/E3-all-snapshots-give-way.md). |
| A snapshot, by its schedule | `rules/schedules.rs` | `--keep` newer ones, and as many periods counted. It is not the newest that both sites have, nor [from before an old catalog was noticed](bugs/E10-restored-schedule-deletes.md). |
| A snapshot or a volume, by command | `ops/snapshots.rs`, `ops/deletion.rs` | The operator's word. An origin is erased only once both sites have what was made from it, or with `--accept-data-loss`. |
| A group | `ops/groups.rs` | The operator's word, no lock, and no live volume in any copy that serves. |
| * Parts of a snapshot that was never confirmed | `ops/snapshots.rs`, `rules/snapshots.rs` | Not all shards have reported it in time. A step of the wall clock can shorten that wait, which only fails the command or repeats the turn. |
| * A group whose creation failed | `ops/group_creation.rs`, `rules/reconcile.rs` | It was never founded. A later manager also needs every node's word that it has no newer layout. |
| * Volumes that have lost every image | `ops/lost_volumes.rs` | `--give-up-lost-volumes`. A copy that turns up with one does not erase it. |
| * Diverged data | `ops/diverged.rs` | The operator's word, for the revision of it that the node reported. |
| * What a backup of the catalog lists as deleted | `ops/backup.rs` | The backup, unless the volume or group is in service, or the snapshot is locked. Its unfinished purges are dropped. |

## Nodes
Paths are in `crates/protocol/src/node`. No clock decides any of these.

| What | Where | Evidence |
|---|---|---|
| Blocks that are written, trimmed or rolled back | `durable_state.rs` | A committed entry. A rollback keeps them as a snapshot. |
| A volume or a snapshot | `view/mod.rs`, `durable_state.rs` | A layout names it, and the entry is committed. For a snapshot the layout must also name its lock. |
| The same, in a copy that is out | `resync/staging.rs` | A layout names it, and the source has it no longer. [Layouts leave out the origins](bugs/E1-purged-origin-of-a-clone.md) that this copy may need. |
| The old image of a copy | `resync/staging.rs` | An active configuration admits its sealed layer. Diverged writes, and [blocks that the members have lost](bugs/E12-resync-replaces-the-good-block.md), have been saved. |
| A staged layer | `resync/staging.rs` | Its attempt has ended. The old image does not depend on it. |
| A damaged block | `view/repair.rs` | It fails its checksum, and another member's passes. |
| A copy that has been replaced | `replica/` | It has no placement, the witness agrees that it is not needed, and what only it holds has been saved. |
| A group, with its diverged data | `mod.rs` | An order that names every volume which the node knows of. |

## Backups
Paths are in `crates/roles/cli/src/backup`.

| What | Where | Evidence |
|---|---|---|
| Old points | `prune.rs` | `--keep`, once the oldest point that stays has been merged and verified whole. No reader has the folder open. |
| An unfinished point | `update.rs` | It was never confirmed, and cannot be resumed. |
| The snapshots of earlier points | `update.rs` | The folder lists their names as obsolete. The manager's checks apply. |

## Where the evidence is still weak
- A wrong estimate can cost one small round of snapshots. While another program takes all that is freed, snapshots keep giving way.
- A lock is shorter if it is set under a clock that has been ahead since the manager started, and stays so.
- A schedule that was changed while its group was unheard can come back unnoticed, if the catalog's disk loses that change.
- An edited backup is believed about which volumes a locked snapshot has. Its tombstones are believed about a volume that is not in service at the restore.
