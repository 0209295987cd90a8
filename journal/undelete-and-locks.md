# Undelete, schedules and locks

**Problem.** `volume delete` erased a database's log in 33 ms, and an admin's credential could delete every snapshot. The catalog may be of any age, so whatever only it knows can be forgotten.
No option here was measured. Those that were not chosen were only reasoned about.

## Undelete
The plan in [snapshots](snapshots.md) was that the manager alone hides the volume. That fails in two ways. A gateway that the manager cannot reach goes on serving it, with all its grants.
And a catalog from before an undeletion purges a volume that is in use.

| Option | Verdict |
|---|---|
| Give the volume a new id when it returns | Ends every grant for free, but the store, the dirty maps and the snapshots' images all go by id. |
| Detach every host, and release every seat | Misses a shared volume's anonymous writers, and marks gateways as detached for ever. |
| **A `Presence` in the fence policy (chosen)** | Log and catalog already merge that both ways. The log refuses a deleted volume, and a change ends all tokens. |

The presence has a hash of the name under which the volume returned. Without it, a backup that knows the volume as `v` would publish it over the newer `v`.
A gateway's tombstones kept a stale catalog from doing that. `Revive` lifts the tombstone, so it may take no name from another volume.

The record stays among the group's volumes, under a handle. A list of its own would have hidden it from each rule that goes by id, and a rule that was missed would then lose or refuse something.
This way, a missed rule shows a handle.

The order to delete is never saved. A failed commit can reach the disk, and a deletion that its operator saw fail must not happen at the next start.

All deleted volumes on a node go as soon as `status` would warn of it, which is a fifth of the disk before writes fail. Oldest first would keep more, but a program written for 0.3 deletes a volume and then counts on all that room.

## Locks
| Way to drop a locked snapshot | What stops it |
|---|---|
| Delete it, by command, retention or lack of space | One check, `require_deletable` |
| Purge its volume, or delete its group | `require_purgeable`. A snapshot from after the deletion does not count, or rolling locks would keep every volume for ever. |
| Restore a catalog from before the lock, or adopt | The lock is in the log. Whatever erases data first takes in what the serving shards report. |
| An old catalog that has already ordered the deletion | The sequencer obeys only a layout that names the lock, so no node needs a calendar. |
| Remove all its nodes as stolen, and give up the lost volumes | The last running node that has it cannot be removed. |
| Promote a site that lacks it | Nothing. The group is down by then, and refusing would keep it down until the lock ends. |
| Set the manager's clock ahead | Nothing. That takes root on its machine, which holds the manager's key anyway. |

A lock in the layout alone would have been less code. But a copy that is admitted while the manager is down keeps its old layout.

## Schedules
The task only records orders, and reconciliation sees them through. Calling `snapshot create` would have been simpler, but that asks every process to report each 10 ms while it runs.
A group's turn comes from its id, so it needs no record and survives a change of manager. Spreading over the whole period would put a nightly snapshot at noon.
