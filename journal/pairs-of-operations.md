# Operations tried in pairs

Somebody who had not written them read the code behind each new promise about snapshots, promotions, commands and credentials, and then staged it beside a fault, on real processes.
Writers kept 2 to 32 numbered blocks in flight, and each acknowledged one was read back. The machine was heavily overloaded, so no time here is a measurement.

## The pairs
| Feature | Beside | Outcome |
|---|---|---|
| A dated rollback | Four writers of 4 KiB to 1 MiB on two shards, a schedule every 3 s, a cut and a resync. Also on etcd with a link of 200 Mb/s and 20 ms, and with 150 and 350 ms to the manager. | Held. 24 of 24 succeeded, and the kept snapshot had every acknowledged write. |
| A rollback and `settle` | The manager killed at a random moment, 10 times. All three of etcd's paused, 6 times. | Held. No later write was undone, and each of the 6 settlements agreed with the data. |
| `volume delete --purge` | The manager killed at a random moment | Held, since a manager that starts withdraws it. |
| | The manager cut off from the nodes just before it | **It erased a write that was made after the command had failed.** Mended. |
| Zeros in the journal | 22 losses of power at a lone survivor, each while an erasure was owed, most under writes. A node that was away throughout. A step back to 0.4.1 while one was owed. | Held. No write was lost, and no file had any of the 22 markers. |
| Snapshots that give way | Another program that takes all that is freed, a manager's restart, a lock, a clone, a schedule that has lost the flag, and a namesake taken by hand | Held. Only the three that were allowed to went. |
| | A restored catalog in which a schedule still has the flag | Held. None went. |
| A lock | A cut, a full disk, a restored catalog that lacks it, a promotion, an upgrade and a step back | Held. |
| A promotion as previewed | A killed source, a paused manager and a cut, a failover on etcd and a cut, a restarted witness and a cut | Held. Each was refused, and no host saw joined images. |
| The hold on joined images | The other site's return, a cut, a lost site, and a catalog that was restored or adopted | Held. |
| | A restored catalog, and a rollback to a snapshot from during the hold | **The hosts were let in.** Mended. |
| `--write-back` | A cut, two nearly full disks, a restored catalog and a rollback, each followed by a loss of power at both sites | Held. A snapshot that was taken while the sectors were lost still lacks them. |
| A repeated restore | A pruned point with a cut or a restored catalog, and a folder that was begun anew | Held. Each was refused. |
| `group verify` | Maps that were zeroed or had 100 bytes changed, with their times put back. A restored catalog. | **It passed a copy that a restart then lost**, if the map's successor was being written. Mended. |
| `maintenance begin` | A disk that another program has filled, and that does not refuse writes yet | **It let the other copy stop.** Mended. |
| A revocation | A cut and a full disk, then a lost and a restored catalog | Held. |
| | A standby manager is revoked, and is then elected | **No process would speak to it, and no other manager took over.** Mended. |
| | The node with a group's only current copy | The group stops. A new name with the same id brought it back whole, and the manual now says how. |
| A limited operator | 21 commands that look, while calm, cut and full | **`status` named another group's volume.** Mended. |
| The audit trail | 54,000 refusals in 25 s, and a restart | Held. It kept every change, and the last 5,000 denials. The manager's log grew by 12 MB. |
| An upgrade from 0.4.1 | Both orders of processes, a step back and the finalising, with a purge, a rollback, a verify and a lock tried at each of ten stages | Held. No write was lost or failed. |

An unoptimised manager with 3,000 groups never heard its nodes again after a cut. Each answer took over the 2 s that a node waits, so the node sent all again. An optimised one went through ten such cuts.

Not staged: a lost survivor during a write-back, a full etcd, and an operator's credential through a step back.

## What was mended
**A late purge.** The order stayed in the layout, and nothing dated it. A pause would stall the group's other guests. But a plain deletion already keeps every write until its shard has committed it.
So a purge is now a deletion first. The second step follows only if the caller's ticket has not lapsed and its line is open, which shows that it cannot have given up. Otherwise the answer is 412, and a `twinsite` that is still there purges by the volume's handle.
It costs one more commit. A volume that is deleted late is still purged early if its node runs out of space.

**The maps.** A lap read the chain but not its successor, and the mending went on with that successor. A lap now reads both, and the mending starts afresh. The trial's own script showed it only when a successor happened to be under way.

**A found snapshot** has no record of when it was taken. One that is found during a hold now counts as joined. If it is an older one, its rollback must be followed by `group resume`.

## Can the zeros reach a record that is needed?
A step lies between the head and the durable tail of the next lap, which is where the next batch may be written anyway. It is claimed only while no batch is in flight, and no batch that would meet it begins until it has been synced.
Recovery never falls back to an older checkpoint's tail. If a whole checkpoint file goes back, the file with the journal's end still shows the loss.

## The fault tests that had been changed
The simulator's `may_take_room` excuses strictly less than it did. Its operator now also sends outdated previews and late rollbacks, and each has a check and a planted bug.
The deleted test of giving way is covered by `no_write_fails_while_snapshots_keep_giving_way` and by `retention/room.rs`, but for the warning in `status`, which is asserted again.
`node_outgrows_its_memory` allows a quarter more than the manual. It could not fail before, so it is stricter than it was, but nothing now shows the open bug.
