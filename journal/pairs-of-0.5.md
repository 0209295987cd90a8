# The features of 0.5, staged in pairs

Each feature had its own tests. This check put two of them together, or one beside a fault, on labs of real processes at low rates.

Every host recorded each write with the times at which it was sent and answered. A block could then hold its last acknowledged write, or a later one that had no answer.
Each read was checked against that, and so were both sites' images at the end, and each snapshot, backup and promoted image against its span of time. `group verify` compared the copies, and `grep` searched encrypted folders for the hosts' marker.
NVMe's hosts were a separate small initiator, with one command in flight. Most pairs ran once, so this finds faults of logic, and few races.

## What was found
| Pair | Finding | State |
|---|---|---|
| An encrypted group's first backup, and a manager that has just started | The backup was plain, with no warning. The manager took a node that it had not heard for one that does not encrypt. | The command now asks again once the snapshot is taken. A group of which only unheard nodes encrypt is a known issue. |
| Moves for space, and equal nodes | A copy of 168 MiB on disks of 256 MiB moved 28 times in 68 s, with no growth. Its index and freed blocks counted only against the node that had it, so every empty node looked roomier. | Known issue |
| NVMe, a shared volume and a lost answer | The repeated write undid another host's acknowledged one. The fault model had that case, but NBD's grants end the same doubt with an error, so a design does prevent it. | Moved to the known losses |
| A birth, and a standby witness that is down | The creation is refused, and the error blames the nodes. | Known issue |
| A born group whose only site is lost | `status` suggests a promotion of the empty site, which is rightly refused. | Known issue |
| `volume copy`, and a gateway of 0.4.1 | It fails, and says that the snapshot does not exist. | Known issue |

## What held
| Feature | Staged with |
|---|---|
| Encryption | Snapshots, clones, `volume copy`, a rollback in a cut, NVMe, drains, moves for space, and losses of power at both sites, also on a real disk |
| Rotation | A loss of power, a drain, and a full disk |
| A retired key on the only current copy | The group stopped and served nothing. The old key and folder brought all of it back. |
| Encrypting by draining plain nodes | A loss of power at the destination, then backups in a cut, a prune, and restores of both points |
| A group born at one site | Two copies a site, losses of power, a cut and a rollback in the first resync, maintenance, a site that only the manager cannot hear, and a founder's disk from before the birth. Promotion was refused until the first resync had ended, and worked afterwards. No group was born before finalising. |
| A move for space, or a spreading | A source that restarts or is lost, a lost destination, a cut, a promotion, a snapshot and a rollback, and a loss of power at both sites |
| `volume copy` | A rollback of the target, a loss of power, a promotion, and the snapshot's deletion and namesake. A second run finished each that had failed. |
| NVMe | Gateways' restarts, a drain, a cut, a full disk, and volumes from 0.4.1. A rollback and a promotion fenced the host at both sites, also after a loss of power without the manager. |
| An NVMe write whose data is held up | Another path rewrote the block, before or after each of six faults. The held write was always refused. |
| Reservations | A birth and its first resync, a drain, the loss of a site, a loss of power, and a rollback |
| A gateway's restart | Eight of them, with gaps of up to 2.2 s, under `bench --reconnect` with a shared journal |
| Quiet connections | Five kinds of cut, with checked and with local reads, by NBD and NVMe. No read was stale, and the winner's write took about 1 s. |
| Turns and `resync share` | NVMe, a snapshot, a gateway's restart, and losses of power at the witness's site and the joiner |
| The upgrade from 0.4.1 | `rolling.py`, calm and with faults |

## What was only read
- **The ciphers.** Each start draws a random seed and checkpoints a new chain before it writes a batch, so an old or cloned disk repeats no key of GCM. A virtual machine that is cloned together with its memory would. The unsafe calls of XTS pass the lengths that AWS-LC reads, and check each result.
- **The records of TLS.** The header is authenticated, a key changes before its limit, and empty records are bounded.
- **The changed fault tests.** None is weaker for what it covered before.

| Test | Judgement |
|---|---|
| The audit's `stop_and_rot` | It is the same on plain folders. On encrypted ones it damages blocks blindly, and may miss those that the scenario reads. |
| `p5_one_winner` and the siege | Each excuses only a site that has never had the whole group, which needs a birth. |
| `on_unsure` | It vouches sooner only for a first configuration that is exposed, as the real manager does. |
| `a_group_creation_that_stalls` | It now takes both sites away, since one no longer refuses. The old case, with one site and the witness away, was staged on a lab and left nothing. |
| `p9_last_copies`, and the tests that have left `write_back` | They are stricter. |

## What was not tried
- Linux's own initiator, secrets, deep queues and preemption beside these faults.
- Lanes that change threads and journals' errands under a heavy load.
- A catalog in etcd, or one that is lost or restored, with any new feature.
- Rot during a move or a first resync, and a key from a command beside any fault.
- The new rules for libvirt's guests.

## Two seeds that the checkers misjudged
Both appeared when a change of the steady path shifted the seeds. Each is about entries that come with a seal, and that the checker saw on one side only.

- **Seed 139 with restores, "resync passed rot on".** The source logged a clone of a rotten snapshot 75 ms before the admission. The joiner's image had the clone, with its lost sectors. The source's store had yet to make it, so the checker read zeros there and took those for good sectors.
  The checker already compared images for a rollback in that position, and now does so for a clone.
- **Seed 2210 of `locks`, "diverged data was not saved".** A copy was admitted, and lost power before it heard so. The checker took its staged layer for its image, and left out the sealed entries, one of which was a later write to the same sector. The node saved that later write.
  For a write that lay only in a sealed layer, a later one in its sector now counts as saving it.
