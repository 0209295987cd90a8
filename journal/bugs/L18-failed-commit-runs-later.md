# L18: A `volume delete` that had failed was carried out at the manager's next restart

**How it showed.** One sync of the embedded catalog failed during `volume delete`. The command failed, the volume stayed `ready`, and hosts went on writing. The next start of the manager deleted it at both sites.

**Cause.** The commit was in the file although its sync had failed. The manager went on from the state before it, and later commits wrote only other keys. Any other change could have done the same.

**Fix.** After a failed commit the catalog writes a new file from the records in memory and renames it over the old one. It tries at once, and again before any other commit. Writing the old values back into the
same file would not do, because after a failed sync it is not known which pages are on the disk. A commit that succeeds only after a minute, when its command has been given up, is undone in the same way.
A commit also has two phases, so a change counts only once a first sync has succeeded. A disk that was failing before the command therefore never lets it take effect.

**Test.** `a_commit_that_failed_does_not_appear_after_a_restart`, `nor_does_one_on_a_disk_that_fails_until_the_restart` and `a_commit_that_took_too_long_is_undone`.

**Cost.** After a failure the catalog needs room for a second copy of its file. A commit takes two syncs.

**Review.** An independent review read the undoing for a failure at each step, and reran the reproduction. It found no way to lose a record. The first test [failed now and then](new-folder-stays-locked.md) for another reason.
A second review refuted the claim that nothing could be done for a disk that goes on failing, and added the two phases. A third saw their test fail without them, and found nothing.

**What remains.** If the disk begins to fail at the second sync, and takes no write until the manager stops, the change may be in the file at the next start. No fix is possible, since further phases only move the problem to the last one.
In one history the last write reaches the disk, its sync succeeds, the command succeeds, and the manager crashes. In the other that write reaches the disk too, but the sync fails. The files are the same, and the first change must be kept.
In this case the command's error says that the change may take effect, and `status` shows the catalog as down until it has been undone.

**That proof was wrong about deletions.** "The first change must be kept" does not hold for them: `volume delete` succeeds only once the shard has committed the deletion and the catalog has recorded that. So a deletion that is
still pending in a catalog that is loaded has been promised to nobody. A manager that starts now withdraws it, and records a warning. If the shard turns out to have it, the catalog follows. No other command erases data by its commit:
a deleted group is empty, a removed node keeps its disk, and a volume that is given up stays wherever it is found. Those may still take effect, as their error says.

| Option | Why not |
|---|---|
| Drop the pending deletion, as a restore does | If the log has it, the volume gets no tombstone, and gateways keep its name. |
| Hold it until the operator decides | It needs a new state and a command to cancel it. Repeating `volume delete` does the same. |
| Order it again if a node has that revision | The layout could not be sent until every member had been heard, and a promotion needs its fences. |

`a_deletion_whose_commit_failed_between_its_syncs_is_not_ordered_after_a_restart` replaces the expected failure, with the same fault. `a_restart_withdraws_a_deletion_unless_the_log_has_it` covers both outcomes.
The cost is that a deletion which timed out must be repeated if the manager restarts, or another takes over, before the group serves.
