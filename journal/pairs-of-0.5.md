# The features of 0.5, staged in pairs

Each feature had its own tests. This check put two of them together, or one beside a fault, on labs of real processes at low rates.

Every host recorded each write with the times at which it was sent and answered. A block could then hold its last acknowledged write, or a later one that had no answer.
Each read was checked against that, and so were both sites' images at the end, and each snapshot, backup and promoted image against its span of time. `group verify` compared the copies, and `grep` searched encrypted folders for the hosts' marker.
NVMe's hosts were a separate small initiator, with one command in flight. Most pairs ran once, so this finds faults of logic, and few races.

## What was found
| Pair | Finding | State |
|---|---|---|
| An encrypted group's first backup, and a manager that has just started | The backup was plain, with no warning. The manager took a node that it had not heard for one that does not encrypt. | The command now asks again once the snapshot is taken. A group of which only unheard nodes encrypt is a known issue. |
| Moves for space, and equal nodes | A copy of 168 MiB on disks of 256 MiB moved 28 times in 68 s, with no growth. Its index and freed blocks counted only against the node that had it, so every empty node looked roomier. | [Fixed](moving-for-space.md#on-real-labs) |
| NVMe, a shared volume and a lost answer | The repeated write undid another host's acknowledged one. The fault model had that case, but NBD's grants end the same doubt with an error, so a design does prevent it. | [Fixed](repeats-of-registered-hosts.md) |
| A birth, and a standby witness that is down | The creation is refused, and the error blames the nodes. | It now names the witness |
| A born group whose only site is lost | `status` suggests a promotion of the empty site, which is rightly refused. | Mended |
| `volume copy`, and a gateway of 0.4.1 | It fails, and says that the snapshot does not exist. | It now says that the gateway is too old |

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
- **Seed 2210 of `locks`, "diverged data was not saved".** A copy was admitted, and lost power before it heard so. The checker took its staged layer for its image, and left out the sealed entries.
  It missed write 42 in sector 6 of the first volume. The third of the six sealed entries was write 87, to that sector, which was issued two seconds after 42 had been answered and was itself never answered.
  The copy applied those entries and saved write 87. Its source had the same tail, and saved the same block. So nothing was lost.
  The first repair let any saved write with a higher tag stand for one that lay only in a sealed layer. That was too loose, since the higher tag need not have come with the seal.
  The checker now lays the sealed entries over the staged layer, as the admission does, and asks for exactly what that image holds.

## The later features
A second checker, who wrote none of them, staged these in the same way, on a debug build of 8f5d2079. The deployments with scopes had `trust_gateways` off.

### What was found
| Pair | Finding | State |
|---|---|---|
| An operator's own hosts, and a lost catalog | Before the restore, an operator that was limited to `db-*` registered the name of an admin's host. The gateways still had that name's admissions, so the operator's host read and wrote another group's volume. It went on doing so after the restore. | An admission now names its host's limit. That the rightful host stays shut out is a known issue. |
| A deleted snapshot that has clones, and a full disk | A clone of 1 MiB kept 105 MiB of another volume's old blocks, and writes got `ENOSPC`. No command showed the snapshot or named the clone. | It now gives way on a disk that is nearly full. The first repair waited for a report that changed the group, which a full disk does not make, so the periodic task does it. |
| The same, and a group's places | After 240 rounds of snapshot, clone and deletion, `snapshot create` said to delete a snapshot, and `snapshot list` showed none. | A group now keeps 64 of them. |
| The same, and a catalog from before the deletion | The snapshot is listed and served again, with its right contents. | Known issue |
| `group fence`, and a set that covers another group too | A volume that is then created, cloned or undeleted is attached to the fenced host. The volumes that were fenced stay so. | [Mended](bugs/new-fence-misses-later-volumes.md) |

### What held
| Feature | Staged with |
|---|---|
| Gateways' scopes over NBD | Drains, a cut and a loss of power without the manager, a rollback, a renaming, an undeletion, a clone, a wiped gateway, an empty, an old and an adopted catalog, and a detachment in a cut before a promotion. No gateway read what was not attached to it. |
| Scopes under load | Six hosts wrote without pause through 14 random cuts and losses of power, with two copies a site and no manager. |
| Scopes over NVMe | A loss of power without the manager, and a lost catalog. A write that was held while its gateway's scope was narrowed did not land, and an older catalog did not widen the scope again. |
| Scopes, and the upgrade from 0.4.1 | No request failed over the finalising, although the manager was killed at once. `rolling.py` passed, calm and with faults. |
| The encoding of a node's state | Folders of 0.4.1 opened whole. So did those of 342a106d, which was killed in a cut. |
| NVMe's repeats | A lost answer beside a killed gateway, a cut, a loss of power, a drain, and a repeat with other bounds. None undid the other host's write, and a retry landed. |
| `NBD_CMD_FLAG_NO_HOLE` | A snapshot, encryption, a cut and its resync, a full disk, and requests that are empty, too long or beyond the end |
| A deleted snapshot that has clones | A promotion, with clones from before and from during the cut, a namesake, a rollback, drains, a wiped node, the origin's purge, a clone's undeletion, and three old catalogs. Every clone kept its data. |
| `delete_when_empty` | The group stayed for a volume that could be undeleted, for one that the catalog had forgotten, for diverged data, and during a cut. |
| `exist_ok` | Five calls at once, another size or group, a snapshot's namesake, and a group that did not serve |
| An operator's own hosts | Other operators, a viewer, and other groups by way of attachments, sets and `group unfence` |
| Which nodes encrypt | A drain towards a plain node, and a restored catalog while the encrypting nodes were down |
| Backups, restores and `volume copy` | Each was killed at least twice and run again, encrypted and with scopes. An incremental point had zeros, a restore met a loss of power, and a copy met a cut. |
| `group fence` | A paused gateway's write, a rollback, an old catalog, and a fence in a cut before a promotion |
| The console | A viewer and a limited operator were refused each of ten requests. |
| `support-bundle` | It had no key, token, credential, host's secret or host's data. |
| Fewer wake-ups | After an idle time, a write waited 0.9 to 1.0 s for a paused, lost or cut-off node, and 5 s for a hung disk. Eight silences of 0.6 s split nothing. |

### The changed fault tests
| Test | Judgement |
|---|---|
| `brief_splits`, for the router's test of a brief split | It is stricter. It asks for the refusal itself after 45 cuts, and for none while nodes fail in turn. |
| `p2_diverged` | It is stricter, since it excuses no write by its tag. |
| `restores` | The refusal that it dropped is no longer meant, and a new test follows such a deletion. |
| The documents' drills | They run every command that they ran, and no fewer faults. |
| `a_node_rests_only_while_it_has_little_work…` | One write no longer ends a rest, which is the new rule. A burst and a slow disk still must. |
| `heartbeats_that_keep_arriving_do_not_speed_up_the_rounds` | It was deleted, and its successor has no upper bound on the heartbeats. That was weaker, so it is back with its limits, and with the ticks that now begin a round. |
| `p10_fences`, for a site that a group was born without | It is the same for other groups. For born ones it believes a node's own record of a cut, whatever the host's site. |
| The audit's hosts with paths | They are new, and exempt from the limit of 10 s for an answer. Other hosts are checked as before. |
| The audit's check of P13 | It was widened after it had failed. It now also allows the one error after a path was only turned away, if the write waited 5 s and had a rival. That is less strict than its first form, but a gateway that is cut off cannot tell the log what it answered. |
| `in_flight`, and `assert_fits` in `hostile` | The first now runs at version 19, with the same assertions. The second learns the answer to a command that it had not sent before. |
| The resync's races, and `resends` | They were only rearranged, or gained cases. |

The checks of P13 and of born groups have [since been made stricter](audit-results.md#three-checks-that-had-become-looser).

### Can a design prevent the new exceptions?
- **A resync at version 19 (M3).** No. Version 19 stores the same whether or not the sector is current, so serving it could be stale. It is saved as diverged.
- **P13's one error.** No. The repeat and the new write are the same on the wire, and each calls for the opposite act.
- **An abandoned raw write (M6).** Only at P13's cost, by an error for every such repeat. On a lab the new write succeeded and changed nothing, 3 s later and after its host had read the other's bytes. An error after such a read, or after some seconds, would make the case much rarer.

### What was not tried
A heavy load, the audit, Linux's own initiator, a catalog in etcd, a migration of a real guest under scopes, and scopes beside a full disk. The console's requests were sent without a browser.

## The tests that changed last
A third checker, who wrote none of it, read every change of a test, a checker, an assertion or a planted bug from 1ebd522c on. Nothing was run for this.

| Test | Judgement |
|---|---|
| The audit's check of P13, and its table of cases | **Looser** in one way and stricter in another. An error after a path was only turned away no longer needs a wait of 5 s, which the new rule calls for: a write that failed is refused at once. It now needs a staged fault at that time, though any fault will do. When it then failed for writes that had lost no path, the product was mended and the check was kept. |
| `a_repeat_never_undoes_another_hosts_write…` | As strict. One repeat must now fail where it had to succeed without landing, as documented. It must still leave the other host's bytes, and the next write must still land. |
| `a_write_that_its_host_may_have_given_up…`, for `a_write_that_an_outage_has_failed…` | Stricter. It has three cases for two, and also asks that the retry lands. The case that it dropped was the loss. |
| The simulator's `resends::paths` | Its verdicts, workload and seeds are the same. It no longer asks for ten absorbed repeats, since none is absorbed. Calm runs must still have no error. Its hosts do not answer the check of a held-up write, so it does not cover that wait. |
| Its planted bugs | **Looser.** `KeepRepeated` went with the code that it broke, and no bug now shows that "a new write was dropped" can be found. `CutHostWrite` is new, and shows another verdict. `HideFailedWrite` has moved to a unit test, which takes any other answer for its catch. The new rule did not call for leaving a verdict without a bug. |
| `p10_fences`, for refusals after a split | Stricter. A loss at the other site no longer excuses one, a logged cut must have had a cause, and two planted bugs show both. Any earlier fault between that site's gateways and a member counts as a cause. |
| The same, once a closed connection counted as a cause | **Looser** than its first form, and still stricter than before that. The failing seed needed only the close by a node whose disk had hung. It now also counts a close for no reason. |
| `p10_fences`, for disk locks | **Looser,** by what the manual says: a rollback ends every grant. It excuses only a lock whose guest began before a logged rollback of that volume. A sweep of locks with restores is new. |
| `p2_diverged` | As strict. It leaves out a staged layer that no admission makes part of the image, and asks for what the image itself holds there. |
| The assertion in `steady.rs` | Stricter. It accepted any early end of a steady time among several members, and now only that at which acknowledgements were due. With one other member none is ever due. |
| The memory of dirty maps | The limit without the record is the same, at 2.5 bytes. The case with it was expected to fail at 2.5, and must now pass at 6. So **the documented limit is looser,** and the memory is what it was. The test now bounds it, but 6 was chosen after 5.25 had been measured, and the known issue was closed by that alone. |
| `a_new_node_that_a_peer_cannot_reach…` | The same. The product was mended, and three tests are new. |
| `a_deleted_snapshot_is_hidden…` | As strict. Its nodes have small disks of their own, in place of the machine's, and it asserts the same. |
| The browser's clicks | As strict. Only a click on an element that has been replaced is repeated, and such a click has done nothing. |
| `a_fence_holds_for_volumes…` | It is new. It was changed to wait until a gateway serves again after the unfencing. The fence itself is still checked with no wait. |
| `upgrade_from_0_4`, the catalog's pinned format, and the expired certificate | Stricter. Each has gained cases. |
| The tests of the installation's pages | The same. They follow the text to its new page. |

### What the same reading found in the product
It found no loss and no wrong answer.

| Change | Finding |
|---|---|
| A write of 128 KiB as one entry | Messages, checksums and covers always allowed 256 KiB, and each window admits a whole entry while it has any room. But the simulator's registered hosts write at most three sectors, or 40 KiB with no fault of a node. So no seed has a long entry in a failover or a resync. |
| The wait for a silent host | It ends with the request's deadline or the path, and the mark still refuses a late write. A host with no keep-alive now waits 9 s where it was bounced at once, which is a known issue. |
| A trim of several ranges | Its error with no fault was missing from the known issues. |
| A group's fenced hosts | Every way to a new volume passes the fence on. Only `volume attach` overrides it, for one volume, as documented. |
| Spare recorders | A write still commits only once a recorder has saved it, and the manager shows the highest count that it hears. |
| The short window, and larger chunks | Both change only how much is sent at once. |

## The last changes
A third checker, who wrote none of them, staged these on an optimised build of 31cbaf12 with assertions, on a machine whose load was 50 to 140.
A separate initiator gave each of two to four hosts four paths, which it took in turn, with up to 32 commands in flight. Most were writes and trims of 128 KiB, and half of them went to the same 512 KiB.
The promise check's own code judged every sector, both sites' last images and the snapshots. About 675,000 commands in 38 runs showed **no lost write, and no repeat that undid one.** Runs with repeated bytes were judged only by their errors and by comparing the sites.
The same check did object to a build from before "Log an NVMe write as one entry", on which a write landed twice with no fault.

### What was found
| Pair | Finding | State |
|---|---|---|
| A trim of several ranges, and round-robin | It was bounced for ever, with no fault and no rival: 10,619 times in 46 s. Each attempt landed the range that made the next one late. One write and one trim of two ranges showed it. | [Fixed](repeats-of-registered-hosts.md) |
| The same, and a rival | 14 of about 1,100 got an error with no fault. A quarter did if the host's own commands overlapped too, and some trims of one range failed with them. | The manual now says so. |
| A shared volume, a cut and a lost witness | A host that had only waited got Reservation Conflict until `volume resume`. | [Known issue](audit-results.md#the-independent-check-of-05) |
| Trims after a fault | All trims have the same bytes. So the one error can hit a later trim of a host whose paths had failed, by a sound path and many seconds afterwards. | It follows from the rule. |
| The same | Three such errors in two runs had no earlier trim within 0.5 s of a fault. One run had a cut with a full survivor, and the other had a cut, a loss of power and two gateways' faults. | **Not explained** |
| The 5 s of that error | A host that changed paths meanwhile had it after about 8 s. | Open |

The first judge of errors allowed one only for the very command that had lost its path, and so failed eleven runs with faults for their later trims. It was changed to allow a trim that overlaps another which a fault had caught, and the same records were judged again.
A run in which all writes had one of two values failed in the same way, only at the site that lost the cut.

### What held
| Feature | Staged with |
|---|---|
| Writes, and trims of one range, with no fault | Two and four paths, repeated bytes, snapshots, encryption, limits of 2 MiB and of 5 requests a second, and a link of 50 Mb/s. None got an error. |
| The same, with one fault at a time | Cuts and their resyncs, lost and paused sites, nodes and gateways, a full and a hung disk, a drain with two copies a site, snapshots with encryption, a limit, a slow link and etcd. The host at the site that went on had no error. |
| The same, with two | A survivor that lost power or filled. Every acknowledged write was there afterwards. |
| A write or trim that was given up, and sent anew | A kept path, a closed one, a killed and a paused gateway, a cut, a lost node, a full disk and a lost survivor, plain and encrypted. Of 72, the 32 that succeeded had landed. The 40 that failed had not, and each retry landed. |
| A preemption with abort, while the victim has 32 commands in flight | Encryption, and seven faults of gateways, nodes, a site, the link and a disk. No write of the victim landed afterwards. |
| `group fence`, for a gateway and for an NVMe host | New, cloned, imported, copied, undeleted and renamed volumes. A fence in a cut, a full disk, a promotion, a rollback, and a loss of the witness's site with etcd. A lost catalog with a newer backup, with two backups, and with an adoption first. A restore did not undo an `unfence`. |
| The same, and only a backup from before the fence | The fenced volumes stayed so, and later ones were open, as the known issues say. Fencing again closed them. |
| The short window | 4,096 small writes in flight, with syncs of 50 ms, a round trip of 80 ms from either site, and 30 ms with 50 ms through a cut, a full disk and a loss of power. There was no error. |

With syncs of 30 ms and a round trip of 50 ms, it carried 12,600 and 12,700 writes a second. A release build from before the change carried 13,200 twice, in turn with it. The builds differ, so that shows only that the window does not collapse.

### What was not tried
Linux's own initiator, secrets beside faults, rot during a first resync, a key from a command, real guests, and scopes beside a full disk.
