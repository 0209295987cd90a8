# The bugs, by subject

Each bug has a file that says how it showed, its cause, its fix, its test, its cost and what remains. The [known issues](../../docs/dev/known-issues.md) say which are open.

A letter and a number name a bug that a search found. The others were found while those were fixed, or came from [the refused work on the write path](../refused-write-path-work.md).

| Search | Letters |
|---|---|
| Of `74beba3`, before 0.3 | L is lost data or a wrong answer, S a false statement about safety, H a hang or an outage, X a security hole, and T a test that failed now and then. |
| Of `a975e638`, which is 0.4.0 | E is lost data or a wrong answer, G concerns guests, F is a disk that fills or a copy that never returns, W an error where a host should wait, and V security or a false answer to the operator. U comes from a review of the documents. |
| Of `342a106d` | The numbers begin at 101. R is an undone write on a shared volume, Z a fenced or wrong host, L erased data or a false word, H a stop at the limits, G a sound host that is refused, X a security hole, and S a step of the manual that fails. |

## Fencing and late writes
- [L7](L7-closed-connection.md): A closed connection's write lands over a newer, acknowledged one.
- [R105](R105-loser-writes-on.md): A member that has lost a split writes on.
- [R106](R106-loser-escapes-its-verdict.md): A loser writes on after a migration, or on its other volumes.
- [R107](R107-writer-without-a-seat.md): A writer without a seat is never kept out.
- [G105](G105-winner-fenced-by-its-migration.md): A member that has won a split is fenced by its migration.
- [G108](G108-host-that-kept-its-path.md): A host that has kept its path is fenced.
- [L8](L8-same-gateway.md): An exclusive volume fences nobody behind the same gateway.
- [L9](L9-detached-host-writes-on.md): `volume detach` succeeds, and the host goes on writing.
- [L10](L10-fenced-client-returns.md): A fenced client takes its volume back, and the rightful writer is fenced.
- [L13](L13-failed-write-lands-late.md): A write that had failed landed later, at a node whose clock stood still.
- [L13](L13-late-write-is-promoted.md): A promotion applied a write that a removed node had logged late.
- [L13](L13-paused-machine-reads-stale.md): A node in a paused virtual machine served stale reads.
- [L21](L21-manual-resume.md): `--resume manual` holds nobody after maintenance and a cut.
- [L32](L32-resent-write.md): After a gateway's restart, a resent write lands again over another host's.
- [R101](R101-a-command-lands-in-part.md): Part of an NVMe command landed, and its repeat undid another host's write.
- [R102](R102-aborted-writes-land.md): Writes that were preempted with abort landed once the victim registered again.
- [R103](R103-a-write-goes-beneath-a-repeat.md): An acknowledged write went beneath another host's repeat.
- [R104](R104-a-repeat-after-a-broken-path.md): An NVMe host's repeat after a broken path undid another host's write.
- [R108](R108-a-repeat-behind-a-proxy.md): A grant's repeat landed behind a proxy, or behind 8,192 unread replies.
- [G107](G107-a-new-write-is-taken-for-a-repeat.md): A clean restart left a doubt, and a large repeat was refused twice.
- [G109](G109-deallocations-starve-writes.md): Deallocations starved writes, and took the gateway's memory.
- [X8](X8-detachment-goes-back.md): On an old catalog, a detached host could read again.
- [E14](E14-an-abandoned-write-ends-up-on-top.md): An abandoned write that was logged first ends up on top.
- [G8](G8-a-claim-outlives-its-caller.md): A claim is carried out after its caller has gone.
- [V1](V1-detached-host-inherits-again.md): A detached host got new volumes once its old ones were deleted.
- [change-of-access-hides-the-writer](new-change-of-access-hides-the-writer.md): After a change of access, a replaced client was not fenced.
- [epochs-rest-on-the-clock](new-epochs-rest-on-the-clock.md): A fence rested on the manager's clock.
- [fenced-client-changes-stamp](new-fenced-client-changes-stamp.md): A fenced client that keeps trying gives the rightful writer `EIO`.
- [late-takeover](new-late-takeover.md): A lost survivor's takeover that arrives late fences the new writer.
- [lost-reader-spares-the-former-writer](new-lost-reader-spares-the-former-writer.md): A takeover with the rank of a lost reader spared the writer that it replaced.
- [open-session-hides-a-lost-one](new-open-session-hides-a-lost-one.md): A connection that was already open hides one that is lost, and its fenced client takes the volume back.
- [promotion-forgets-a-fenced-client](new-promotion-forgets-a-fenced-client.md): A promotion forgot a client that the survivor had fenced.
- [promotion-holds-nobody](new-promotion-holds-nobody.md): A promotion did not hold the hosts of a `--resume manual` group.
- [reply-that-never-arrived](new-reply-that-never-arrived.md): A host that gave up on a reply which it never got took its exclusive volume back.
- [reset-at-the-host](new-reset-at-the-host.md): A reset that reaches only the host lets a fenced client take its volume back.
- [two-names-with-one-hash](new-two-names-with-one-hash.md): Two hosts whose names had the same hash did not fence each other.
- [unfence-before-a-promotion](new-unfence-before-a-promotion.md): A `volume unfence` before a promotion does not lift the fence that it was meant for.
- [unfence-forgets-the-writer](new-unfence-forgets-the-writer.md): `volume unfence` forgot the current writer.
- [unfence-lets-no-new-client-in](new-unfence-lets-no-new-client-in.md): `volume unfence` may never let a new client in.
- [anonymous-client-reconnects](new-anonymous-client-reconnects.md): An anonymous client reconnects, and passes for a new one.
- [change-of-access-revives-a-writer](new-change-of-access-revives-a-writer.md): A change of access revived a replaced writer.
- [flushes-fail-after-a-refused-read](new-flushes-fail-after-a-refused-read.md): Flushes kept failing after a host was attached again.
- [orderly-restart-leaves-a-write-in-doubt](new-orderly-restart-leaves-a-write-in-doubt.md): After an orderly restart of its gateway, a new write to a shared volume got `EIO`.
- [release-fences-other-writers](new-release-fences-other-writers.md): A release fenced every writer of a shared volume.
- [rename-hides-a-detachment](new-rename-hides-a-detachment.md): An old catalog attached a detached host again, if the volume had been renamed.
- [repeat-behind-a-long-queue](new-repeat-behind-a-long-queue.md): A write that is sent again behind a long queue takes effect twice.
- [two-gaps-in-grants](new-two-gaps-in-grants.md): A lock outlived its process, and a detached host could use a claim.
- [gateway-that-missed-the-finalising-waits-for-ever](new-gateway-that-missed-the-finalising-waits-for-ever.md): A gateway that had not heard of the finalising waited for a seat for ever.
- [fence-misses-later-volumes](new-fence-misses-later-volumes.md): A volume that a group got after `group fence` was attached to the fenced host.
- [Z101](Z101-unrelated-command-ends-a-fence.md): An unrelated command ends an NVMe host's fence.
- [Z105](Z105-reader-gets-a-later-snapshot.md): A reader over TCP goes on in a later snapshot of the same name.
- [Z106](Z106-two-machines-write-as-one-host.md): Two machines write one exclusive volume under one host's name.
- [Z107](Z107-rescan-shrinks-a-disk.md): A rescan shrinks a mounted disk.
- [Z108](Z108-restored-catalog-ends-a-fence.md): A restored catalog ends a host's fence, or revives its old proof.
- [Z110](Z110-adoption-renumbers-namespaces.md): After an adoption, Linux writes into other volumes.
- [old-catalog-withdraws-an-attachment](new-old-catalog-withdraws-an-attachment.md): A catalog on an old disk withdraws an attachment for a moment.
- [G110](G110-new-gateway-never-serves-a-host.md): After a restored catalog, a new gateway never serves a host.

## Guests, libvirt and migration
- [G1](G1-offline-migration-saves-a-grant.md): An offline migration saved a grant in a definition.
- [G2](G2-locks-that-were-missing.md): Three kinds of disk had no lock.
- [G3](G3-two-starts-each-win-a-disk.md): Two starts at once each won a disk.
- [G5](G5-a-fenced-guest-can-flush.md): A fenced guest can still flush, and so be migrated.
- [G6](G6-second-migration-fences-the-guest.md): Beginning a second migration fenced the running guest.
- [G7](G7-migrated-guest-cannot-be-restored.md): A migrated guest could not be restored, reverted or moved with an overlay.
- [G9](G9-dead-destination-keeps-its-lock.md): A dead destination shut its source out.
- [G10](G10-luks-guest-is-fenced-by-its-migration.md): Without the hook, a migration fences a guest that uses LUKS.
- [G11](G11-replugged-disk-is-fenced.md): A disk that was plugged in again was fenced.
- [certified-process-keeps-its-lock](new-certified-process-keeps-its-lock.md): The lock of a process that uses TLS on the Unix socket outlasts it.
- [ended-handover-takes-the-disk](new-ended-handover-takes-the-disk.md): A handover that the operator had ended still took the disk.
- [regressions-of-kept-claims](new-regressions-of-kept-claims.md): Seven regressions of the claims that the gateway keeps.
- [replaced-reader-fences-a-newcomer](new-replaced-reader-fences-a-newcomer.md): A replaced process's read fenced a migrated guest.
- [replugged-disk-is-fenced-with-the-hook](new-replugged-disk-is-fenced-with-the-hook.md): With libvirt's hook, a disk that is plugged in again can still be fenced.
- [slow-migration-fences-its-guest](new-slow-migration-fences-its-guest.md): A migration whose destination was slow to prepare fenced its guest.
- [abandoned-migration-fences-the-next](new-abandoned-migration-fences-the-next.md): An abandoned migration fences the next.
- [dead-guest-locks-its-base](new-dead-guest-locks-its-base.md): A dead guest's lock blocks its successor's commit.
- [guest-is-forgotten-after-an-hour](new-guest-is-forgotten-after-an-hour.md): A guest with no volume is forgotten after an hour.
- [guest-with-a-hwuuid-is-not-recognised](new-guest-with-a-hwuuid-is-not-recognised.md): A guest with a `<hwuuid>` did not get its claims.
- [read-only-disk-stops-a-migration](new-read-only-disk-stops-a-migration.md): A read-only disk stops a migration.
- [Z102](Z102-old-guest-keeps-a-disk.md): An old guest keeps a plugged or shareable disk.
- [Z103](Z103-stale-memory-is-restored.md): Stale memory is restored after a replug or a claim.
- [Z104](Z104-refused-restore-ends-a-lock.md): A refused restore unlocks the running guest's disk.
- [G106](G106-valid-memory-is-refused.md): Valid memory is refused, and so is a start after an offline migration.
- [start-at-boot-fences-a-running-guest](new-start-at-boot-fences-a-running-guest.md): A start at boot fences the guest that runs elsewhere.
- [keeper-misjudges-disks](new-keeper-misjudges-disks.md): The keeper calls a sound guest fenced, and overlooks snapshots.

## Gateways and hosts
- [nvme-hosts-stay-out-after-a-stop](new-nvme-hosts-stay-out-after-a-stop.md): NVMe hosts stay out of a shared volume after its group has stopped.
- [L12](L12-gateway-forgets-its-last-second.md): L12 and L24: A gateway that crashed forgot the writes of its last second.
- [L20](L20-old-size.md): A gateway that has missed a growth exports the old size.
- [L33](L33-reverted-gateway.md): A gateway that is reverted to a snapshot of its memory acknowledges writes that are never applied.
- [H7](H7-slow-host-fails-others.md): One slow host gave other hosts `EIO`.
- [H20](H20-first-writes-fail.md): New connections' first writes fail under load.
- [H21](H21-gateway-memory-per-connection.md): A gateway kept 128 KiB for every connection that had ever been busy.
- [H21](H21-half-closed-host.md): A host that takes no replies holds any amount of the gateway's memory.
- [H22](H22-overload.md): A host that queues more than the link carries in 10 s gets an error or a late answer.
- [E16](E16-a-gateways-point-went-unheeded.md): A gateway knew of a lost write, and nothing came of it.
- [W3](W3-handshakes-refused-after-a-power-loss.md): Handshakes are refused after a loss of power, on etcd.
- [cache-lacks-a-group](new-cache-lacks-a-group.md): A gateway that restarted did not tell a saved point if its cached directory lacked the group.
- [check-outlives-its-write](new-check-outlives-its-write.md): A check of a host outlives its write, and uses up bytes of the next reply.
- [connections-start-in-turn](new-connections-start-in-turn.md): Connections that open and write one volume at once get `EIO`.
- [early-reply-byte](new-early-reply-byte.md): The first byte of a reply hung a client that was still sending.
- [dead-host-keeps-its-permits](new-dead-host-keeps-its-permits.md): A host that died during a failover gave other hosts `EIO`.
- [growth-closes-a-connection](new-growth-closes-a-connection.md): A growth closed a connection that was made during an outage.
- [hung-disk-stops-the-gateways-sync](new-hung-disk-stops-the-gateways-sync.md): A gateway whose disk hung stopped hearing the manager.
- [many-connections-delay-handshakes](new-many-connections-delay-handshakes.md): After many connections, a gateway refused the handshakes of a volume that is made exclusive.
- [many-new-writers](new-many-new-writers.md): New connections that keep beginning to write give the volume's other writers `EIO`.
- [overtaken-writes-use-up-checks](new-overtaken-writes-use-up-checks.md): One cut gave `EIO` to a host that was copying a sparse image.
- [points-dropped-in-silence](new-points-dropped-in-silence.md): A gateway dropped saved points in silence if their file was damaged or had the older layout.
- [reads-hold-first-write](new-reads-hold-first-write.md): A connection with a queue of reads makes another's first write fail.
- [request-to-the-wrong-shard](new-request-to-the-wrong-shard.md): A gateway with old placements sent a shard's requests to a copy of another shard.
- [rolling-restart-uses-up-checks](new-rolling-restart-uses-up-checks.md): A rolling restart fails a long write over TCP, because the gateway runs out of checks of its host.
- [saved-points-go-unused](new-saved-points-go-unused.md): A gateway that had saved how far it had written did not always stop a group that had gone back.
- [size-of-a-deleted-volume](new-size-of-a-deleted-volume.md): A handshake named the size of a deleted volume.
- [slow-handshakes-during-an-outage](new-slow-handshakes-during-an-outage.md): Every handshake took 0.8 s while its site was out.
- [unread-block-status](new-unread-block-status.md): Block status replies that a host does not read swell the gateway.
- [key-update-corrupts-a-write](new-key-update-corrupts-a-write.md): A TLS key update made QEMU corrupt an acknowledged write.
- [requests-wait-at-a-closed-route](new-requests-wait-at-a-closed-route.md): Requests waited for seconds at a replica that had closed its route.
- [hung-disk-costs-a-gateway-its-points](new-hung-disk-costs-a-gateway-its-points.md): A gateway whose disk hung forgot its acknowledgements in a crash.
- [slow-sender-is-checked-in-mid-write](new-slow-sender-is-checked-in-mid-write.md): A client that took over a second to send a write could hang.
- [unread-replies-fail-a-check](new-unread-replies-fail-a-check.md): A TCP host that left its replies unread got `EIO` for a write.

## Limits and overload
- [G4](G4-a-limit-changes-who-wins-a-disk.md): A limit changes who wins a disk.
- [W5](W5-small-writes-starve-large-ones.md): Small writes starve large ones, which get `EIO`.
- [V16](V16-snapshots-pass-limits.md): Reads of a snapshot pass every limit.
- [frozen-debtor-keeps-its-successor-out](new-frozen-debtor-keeps-its-successor-out.md): A limited guest froze, and its successor was fenced for good.
- [limited-reader-stalls-a-new-writer](new-limited-reader-stalls-a-new-writer.md): Under a limit, a first write waits for a reader's whole queue.
- [short-hold-restarts-a-deadline](new-short-hold-restarts-a-deadline.md): A moment's wait for a limit began a request's deadline again.
- [stray-writer-waits-out-a-limited-guest](new-stray-writer-waits-out-a-limited-guest.md): A stray writer at a limited guest's own gateway took its disk.

## Disks and storage
- [L106](L106-keys-before-they-are-durable.md): A rotation locks a node out, or destroys the only key of diverged data.
- [L4](L4-passing-read-error.md): One read that failed in passing destroyed blocks that were intact.
- [L5](L5-read-error-in-recovery.md): Two reads that failed in passing during recovery cut the journal or emptied the node.
- [L12](L12-journal-end.md): One fault at the end of the journal lost durable records with no report of damage.
- [L30](L30-staged-index-page.md): One flipped bit in a staged index page freed intact data, and the node said nothing.
- [H16](H16-harmless-damage.md): One bad sector or bit that touched no data stopped a node for good.
- [H21](H21-leaked-blocks.md): The blocks that a damaged index page referred to kept their space for good.
- [H21](H21-node-descriptors.md): A node that could not open one more file exited, and blamed its disk.
- [H23](H23-senseless-record.md): A journal record that passes its checksum but breaks an invariant aborts a node at each start.
- [T1](T1-misplaced-header.md): A misplaced write at the start of the journal's ring lost durable records with no report of damage.
- [a-wait-for-each-bad-sector](new-a-wait-for-each-bad-sector.md): A range of bad sectors held up a node's writes for two seconds a block.
- [folder-stays-locked](new-folder-stays-locked.md): A folder could stay locked for a moment after it had been let go.
- [growth-over-a-lost-block](new-growth-over-a-lost-block.md): A volume grew over the lost end of its last block.
- [lost-index-needs-twice-the-room](new-lost-index-needs-twice-the-room.md): The repair of a lost index file fills a disk that is more than half full.
- [queries-wait-in-turn](new-queries-wait-in-turn.md): Queued queries each wait for their bad sectors in turn, and hold up the journal.
- [staged-trims-in-one-checkpoint](new-staged-trims-in-one-checkpoint.md): One checkpoint folds all the trims that a resync has staged.

## Space and memory
- [F1](F1-trims-fill-both-disks.md): One guest's trims filled the disks of both sites.
- [F2](F2-unaligned-trims-use-up-the-reserve.md): Unaligned trims used up a full node's reserve.
- [F9](F9-node-outgrows-its-memory.md): A node outgrows the 1.5 GiB that the manual allows.
- [F10](F10-too-large-a-journal.md): A `journal_bytes` that did not fit could not be undone.
- [F11](F11-freed-space-does-not-return.md): Space that had been freed did not return.
- [F14](F14-unmounted-disk-is-filled-in-silence.md): A node whose disk was not mounted filled the bare mount point, and nobody was told.
- [F15](F15-no-hole-is-ignored.md): `NBD_CMD_FLAG_NO_HOLE` is accepted and ignored.
- [F16](F16-tombstones-grow.md): Tombstones grow for ever.
- [trims-make-a-volume-look-empty](new-trims-make-a-volume-look-empty.md): Trims after a snapshot make a volume look empty.

## Membership, witnesses and the log
- [L11](L11-sites-disagree-after-a-rollback.md): After a rollback, two sites that were in sync held different data.
- [L12](L12-survivor-loses-newest-writes.md): A survivor lost its newest writes in silence, by a short rollback or one flipped bit.
- [L24](L24-survivor-and-witness-both-old.md): A survivor on an old disk was believed if the witness was old, empty or out of touch.
- [L25](L25-witness-forgets.md): A witness discarded its sound records after any I/O error at its start.
- [L26](L26-replaced-process-wakes.md): A process that had been replaced was still trusted when it woke.
- [L27](L27-standby-forks.md): A standby witness and one old or empty disk could fork a group.
- [S8](S8-site-returns-while-witness-is-down.md): The runbook promised a recovery that cannot be safe.
- [H5](H5-witness-dies-during-a-change.md): The loss of the witness alone stops a group whose members are being changed.
- [H6](H6-witness-with-a-hung-disk.md): A witness with a hung disk started a change that it could not save, and defeated the standby.
- [H9](H9-site-fails-in-stages.md): One site that failed in stages stopped the other.
- [H10](H10-returning-witness.md): A witness that came back within reach stayed deposed.
- [H11](H11-two-witnesses-wait.md): Two witnesses could wait for each other for ever.
- [H12](H12-sound-members-stay-down.md): Sound members stayed down after another member's disk was harmed.
- [H13](H13-current-site-does-not-serve.md): A site had a current copy of everything and reached the witness, yet nothing served.
- [H18](H18-foreign-witness-folder.md): A witness folder from another cluster removed a live node.
- [E15](E15-a-node-and-its-clone-both-serve.md): A node went on alone while its clone served with the other site.
- [admitted-on-an-old-report](new-admitted-on-an-old-report.md): A copy was admitted again on a report from before its removal.
- [dropped-replica-forgot](new-dropped-replica-forgot.md): A node that dropped its copy forgot its promise and its configuration.
- [empty-witness-believes-an-empty-joiner](new-empty-witness-believes-an-empty-joiner.md): A witness with an empty disk dropped an admission on the word of a joiner with an empty disk.
- [empty-witness-ignores-an-emptied-member](new-empty-witness-ignores-an-emptied-member.md): A witness on an empty folder cannot start a lost shard again.
- [given-up-writes-stay-queued](new-given-up-writes-stay-queued.md): A survivor that could not commit kept every write that its gateways had given up.
- [hold-behind-a-hung-disk](new-hold-behind-a-hung-disk.md): A witness with a hung disk stopped a survivor by proposing a hold.
- [limit-discards-a-committed-entry](new-limit-discards-a-committed-entry.md): A tail limit discarded a committed entry.
- [neither-witness-settles-a-change](new-neither-witness-settles-a-change.md): Neither of two witnesses can settle a change, after a node and a witness have both lost their disks.
- [no-space-on-an-old-lease](new-no-space-on-an-old-lease.md): After its clock had stood still, a removed node refused a write for lack of space.
- [node-dies-as-a-standby-takes-over](new-node-dies-as-a-standby-takes-over.md): A node that dies just as a standby takes over stops the group.
- [old-joiner-lets-members-go-on](new-old-joiner-lets-members-go-on.md): A joiner on an old disk let removed members serve old data.
- [out-of-range-on-an-old-lease](new-out-of-range-on-an-old-lease.md): After its clock had stood still, a removed node refused a valid write as out of range.
- [recorder-missing-from-an-old-layout](new-recorder-missing-from-an-old-layout.md): A survivor on an old disk did not wait for a recorder that was placed later.
- [restarted-site-waits-for-the-others-witness](new-restarted-site-waits-for-the-others-witness.md): A site that has restarted waits until the other site reaches its last witness.
- [slow-witness-during-a-change](new-slow-witness-during-a-change.md): A witness whose disk hangs as a moved copy is admitted stops the group.
- [slow-witness-withholds-an-admission](new-slow-witness-withholds-an-admission.md): A witness with a slow disk never announced an admission that it had saved.
- [stale-denial-of-a-joiner](new-stale-denial-of-a-joiner.md): A witness dropped an active admission on a report from before it was proposed.
- [standby-believes-two-old-disks](new-standby-believes-two-old-disks.md): A standby dropped an active admission on the word of two copies that had restarted.
- [standby-forgets-a-split](new-standby-forgets-a-split.md): A witness that had missed a split still brought back the losing side.
- [survivor-needs-both-witnesses-at-once](new-survivor-needs-both-witnesses-at-once.md): A survivor that has restarted needs both witnesses at once.
- [tail-grows-with-each-view](new-tail-grows-with-each-view.md): A survivor's uncommitted tail could grow until no view could open.
- [unsealed-joiner-looks-wiped](new-unsealed-joiner-looks-wiped.md): A joiner that had given up its seal was taken for a node with an empty disk.
- [witness-panics-on-a-flipped-bit](new-witness-panics-on-a-flipped-bit.md): One flipped bit in a witness's records made it panic at every start.
- [writes-pile-up-behind-a-recorder](new-writes-pile-up-behind-a-recorder.md): A survivor whose recorder saved nothing went on taking writes into memory.
- [restarted-witness-removes-latecomers](new-restarted-witness-removes-latecomers.md): A witness that had just restarted removed the members that had yet to connect.
- [replaced-node-answers-a-local-read](new-replaced-node-answers-a-local-read.md): A node that a clone had just replaced answered a local read.

## Slow disks and paths
- [H1](H1-link-passes-only-heartbeats.md): A link that passed heartbeats but not data stopped both sites, and nothing was arbitrated.
- [H2](H2-slow-name-lookups.md): If name lookups took over a second, no connection was ever made.
- [H4](H4-one-slow-disk.md): One slow disk failed most requests, beside healthy copies.
- [H8](H8-very-slow-link.md): A very slow link failed most writes, and a resync over it failed the survivor's.
- [W1](W1-slow-folder-in-memory.md): One slow copy of four fails hosts' requests, if its folder is in memory.
- [W2](W2-queue-times-out-before-the-copy-leaves.md): Queued writes fail just before a slow disk or link is left behind.
- [W6](W6-load-splits-a-slow-link.md): Load alone splits a group on a link above the minimum rate.
- [W8](W8-hundreds-of-nodes-on-one-machine.md): Hundreds of nodes on one machine arbitrate with no fault.
- [a-stalled-path-is-not-tested](new-a-stalled-path-is-not-tested.md): A node that dropped large packets stalled writes for 10 s, because its next connection carried only small ones.
- [distant-witness-closes-the-windows](new-distant-witness-closes-the-windows.md): Large reads and writes failed at a survivor whose witness was far away.
- [faulty-node-wins-the-split](new-faulty-node-wins-the-split.md): A node that dropped large packets on all its paths won the split, and served nobody.
- [late-disk-hurried-out](new-late-disk-hurried-out.md): A late disk that failed no request was removed after 7 s.
- [path-busy-with-lists-fails](new-path-busy-with-lists-fails.md): A path that was busy with a resync's lists was judged to have failed.
- [rolling-restart-on-a-full-link](new-rolling-restart-on-a-full-link.md): A restart on a full link removed healthy copies.
- [slow-to-read](new-slow-to-read.md): A disk that was slow only to read failed its site's reads, beside a sound copy.
- [whole-copy-left-for-being-slow](new-whole-copy-left-for-being-slow.md): The only copy that had every block left its shard for being slow.
- [slow-disk-rests-on-its-own-lulls](new-slow-disk-rests-on-its-own-lulls.md): A slow disk was credited for the lulls that it caused.
- [disk-within-its-limit](new-disk-within-its-limit.md): A disk within its limit carried too little of a queue of large writes.
- [node-that-hardly-runs](new-node-that-hardly-runs.md): A node that ran for a moment in every 0.8 s stayed in while writes failed.
- [wrong-mtu-found-path-by-path](new-wrong-mtu-found-path-by-path.md): The paths of a link with a wrong MTU were found one after another.

## Resync and repair
- [H113](H113-resync-crawls-after-a-trim.md): A resync sticks at 130 KiB/s on an idle link, after a trim or compressible data.
- [H107](H107-no-turn-while-a-node-is-down.md): While one node is down, a drain or a refill that needs over a quarter of its disk gets no turn.
- [L1](L1-copy-lacks-blocks.md): A copy that knew that it lacked blocks counted as in sync, and could win a split.
- [L2](L2-resync-spreads-loss.md): A resync replaced the only good copy of a block with "lost".
- [L3](L3-replaced-copy-erased.md): A copy that had been replaced was erased although it had the last good copy of a block.
- [H3](H3-move-starves-writes.md): A drain stopped one site's writes with no fault at all, and so could repairs during a resync.
- [H14](H14-long-cut-swells-survivor.md): A long cut takes a survivor far beyond its documented memory, and stalls it.
- [H19](H19-trims-prevent-admission.md): Hosts that kept trimming kept their group on one site.
- [E11](E11-verify-passes-on-lost-data.md): `group verify` passed although a copy could not have given the data back.
- [E12](E12-resync-replaces-the-good-block.md): After a rollback or a snapshot in a cut, the resync replaced the only good copy of a block.
- [F3](F3-resyncs-block-each-other.md): Two resyncs that each fit block each other.
- [F4](F4-capped-resync-never-ends.md): Under a cap well above a group's writes, its resync or drain never ends.
- [F5](F5-cap-starves-groups-at-risk.md): Under a cap, a busy group or a move starves groups at risk.
- [F7](F7-seal-is-too-long.md): A shard with 600 well-used shared volumes cannot be admitted.
- [W7](W7-one-cut-pair-keeps-a-site-out.md): A cut between one pair of nodes keeps a whole site out.
- [a-waiting-joiner-stalls-writes](new-a-waiting-joiner-stalls-writes.md): A joiner that could not save its diverged data stalled the survivor's writes again and again.
- [allowance-outlives-its-resync](new-allowance-outlives-its-resync.md): Writes waited for up to a second after a resync had ended.
- [chunk-with-too-many-pieces](new-chunk-with-too-many-pieces.md): A resync could stop at a range that had been trimmed block by block.
- [freezes-never-back-off](new-freezes-never-back-off.md): A joiner with an unreadable block kept a group with several shards frozen, and every other joiner out.
- [joiner-lacks-a-recovered-block](new-joiner-lacks-a-recovered-block.md): An unreadable block of zeros was lost to one read and not to the next.
- [lost-blocks-need-room](new-lost-blocks-need-room.md): A resync asked for room for blocks that its source had lost, and stopped at `no-room`.
- [lost-sectors-not-asked-again](new-lost-sectors-not-asked-again.md): Sectors that no member could read were not repaired when a copy that had them returned.
- [many-scrubs-starve-resync](new-many-scrubs-starve-resync.md): The scrubs of many groups keep a node's resyncs from ending.
- [omitted-source-resumes-a-layer](new-omitted-source-resumes-a-layer.md): An omitted member could resume its sibling's resync.
- [overflowed-record-never-clears](new-overflowed-record-never-clears.md): A record of lost sectors that had overflowed stayed so after every block had been written again.
- [reads-outrun-repairs](new-reads-outrun-repairs.md): Reads of a rotten copy failed although the other copy had every block.
- [repaired-block-is-called-lost](new-repaired-block-is-called-lost.md): A read failed for a block that had just been repaired.
- [repeats-begin-again](new-repeats-begin-again.md): A joiner repeated its failed reads anew after each change of members.
- [source-forgets-what-it-left-out](new-source-forgets-what-it-left-out.md): A source forgot the lost sectors that it left out of a chunk, and counted as in sync without them.
- [tail-applied-under-a-comparison](new-tail-applied-under-a-comparison.md): A replaced copy changed the image on which a comparison rested.
- [trims-overflow-the-count-at-risk](new-trims-overflow-the-count-at-risk.md): A host that trimmed without end could keep its group on one site for good.
- [wholly-dirty-resync](new-wholly-dirty-resync.md): A resync that hosts kept wholly dirty hardly moved on a full link, and its hosts were not slowed.
- [writes-outrun-a-joiners-saves](new-writes-outrun-a-joiners-saves.md): A diverged copy was never admitted while hosts kept writing a block that it could not read.
- [clone-in-a-cut-loses-old-sectors](new-clone-in-a-cut-loses-old-sectors.md): A clone that was made in a cut let the resync lose sectors from before it.
- [deleted-file-stops-the-scrub](new-deleted-file-stops-the-scrub.md): A node's deleted file stops the scrub of the other copy.
- [replaced-copy-drops-a-snapshots-block](new-replaced-copy-drops-a-snapshots-block.md): A replaced copy was dropped with the last good copy of a snapshot's block.
- [resync-loses-its-room-for-a-moment](new-resync-loses-its-room-for-a-moment.md): A resync that seemed not to fit for a moment lost its room.
- [H102](H102-staged-blocks-counted-twice.md): A block that was staged and then rewritten was counted twice, and the resync stopped for good.

## Promotion and diverged data
- [L14](L14-resyncing-copy-promoted.md): A member that was being resynced was promoted as current, and the copy that had the writes was overwritten.
- [L15](L15-promotion-said-to-lose-nothing.md): With a standby, a promotion was said to lose nothing, and lost every write since the split.
- [L16](L16-diverged-complete-too-early.md): A partial set of diverged data was called complete, and could be discarded.
- [L22](L22-crossed-group.md): A group with crossed shards is half on each side.
- [L23](L23-promotion-does-not-stop-the-survivor.md): A promotion did not stop the survivor, even when the operator's word was true.
- [L28](L28-diverged-checksums.md): Diverged data had no checksum, and was exported wrong or cut short with exit 0.
- [L29](L29-given-up-volume-erased.md): A volume that was given up was erased, and not kept, when its nodes returned.
- [H15](H15-diverged-data-fills-disk.md): Saving diverged data filled the disk, and one joiner that waited stopped all of a node's resyncs.
- [abandoned-image-promoted](new-abandoned-image-promoted.md): An image that a promotion had given up was offered as one from the split.
- [acknowledged-after-a-promotion](new-acknowledged-after-a-promotion.md): A paused gateway acknowledged a write that a promotion had given up.
- [discard-is-repeated](new-discard-is-repeated.md): A discard could also erase the diverged data that a node saved after it.
- [diverged-complete-without-the-survivor](new-diverged-complete-without-the-survivor.md): `group diverged` called the set complete while a former survivor was down.
- [diverged-extents-pass-the-end](new-diverged-extents-pass-the-end.md): Diverged extents ran past the end of their volume.
- [diverged-sector-stays-lost](new-diverged-sector-stays-lost.md): Diverged data kept a sector as lost although it had been read since.
- [dropped-copy-is-offered](new-dropped-copy-is-offered.md): The witness offered a copy that had been dropped as an image to promote.
- [given-up-volume-resynced-unsaved](new-given-up-volume-resynced-unsaved.md): A resync erased a volume that was given up, if its shard had not started again.
- [kept-copy-misses-a-promotion](new-kept-copy-misses-a-promotion.md): A replaced copy saved nothing if a promotion came while it was kept.
- [kept-sectors-are-in-no-report](new-kept-sectors-are-in-no-report.md): Sectors that a node keeps are in no report, and cannot be given up.
- [late-answer-to-a-promotion](new-late-answer-to-a-promotion.md): A late answer to one promotion was taken for the answer to the next.
- [left-out-member-dropped-unsaved](new-left-out-member-dropped-unsaved.md): A member that a promotion had left out saved nothing if it was replaced.
- [longer-log-resynced-unsaved](new-longer-log-resynced-unsaved.md): A copy whose log was longer than the witness knew saved nothing after a promotion.
- [promotion-discards-a-staged-block](new-promotion-discards-a-staged-block.md): A promotion discards a staged block that the promoted image has lost.
- [replaced-copy-dropped-early](new-replaced-copy-dropped-early.md): With two copies a site, a replaced copy was dropped before its replacement had read anything.
- [replaced-copy-forgets-it-was-passed-over](new-replaced-copy-forgets-it-was-passed-over.md): A copy that was newer than the promoted image, and was replaced while away, saved no diverged data.
- [salvage-discarded-while-members-are-down](new-salvage-discarded-while-members-are-down.md): The last copy of lost blocks could be discarded while the members were down.
- [salvage-misses-the-log](new-salvage-misses-the-log.md): A copy saved older data in place of an acknowledged write that it had only in its log.
- [standby-promotes-an-older-image](new-standby-promotes-an-older-image.md): A standby that had missed a removal promoted an older image unasked.
- [stuck-saver-queue-grows](new-stuck-saver-queue-grows.md): Each new attempt added to the queue of a node that could not save diverged data.
- [unreadable-sector-bars-a-replaced-survivor](new-unreadable-sector-bars-a-replaced-survivor.md): One unreadable sector bars a replaced survivor from its group.
- [unsaved-diverged-data-is-overwritten](new-unsaved-diverged-data-is-overwritten.md): Diverged data that could not be saved was overwritten once another group had saved its own.
- [repeated-export-is-slow](new-repeated-export-is-slow.md): Saving a large hole a second time held up all of a node's diverged data.
- [two-images-of-unknown-age](new-two-images-of-unknown-age.md): `status` did not say which of two images of unknown age was newer.
- [whole-image-passed-over](new-whole-image-passed-over.md): A promotion passed over a whole image that was within reach.

## Snapshots, rollback and clones
- [E1](E1-purged-origin-of-a-clone.md): A purge during a split outlived the clone that had made it safe.
- [E2](E2-deleted-target-of-a-rollback.md): A promotion undid a rollback, and erased its snapshot.
- [E13](E13-rollback-of-a-crossed-group.md): A group that refused writes carried out a rollback.
- [W9](W9-shard-fails-in-a-rollback-or-takeover.md): A shard that fails during a rollback, or just after a takeover, stops sound guests.
- [V10](V10-good-snapshot-listed-as-given-up.md): A good snapshot was listed as given up.
- [V19](V19-lost-volume-takes-snapshots.md): Giving up lost volumes gives up the group's snapshots whole.
- [abandoned-command-runs-later](new-abandoned-command-runs-later.md): A rollback that had failed was carried out minutes later.
- [adopted-clone-reads-zeros](new-adopted-clone-reads-zeros.md): A promotion made an adopted clone again as zeros.
- [bitmap-since-a-snapshot-older-than-the-shard](new-bitmap-since-a-snapshot-older-than-the-shard.md): A dirty bitmap gave `EIO` since a snapshot that is older than its shard's volumes.
- [clone-from-a-found-snapshot](new-clone-from-a-found-snapshot.md): A clone from a found snapshot stays pending.
- [deleted-snapshot-is-served](new-deleted-snapshot-is-served.md): A deleted snapshot was served under the name of a new one.
- [erasure-hits-a-namesake](new-erasure-hits-a-namesake.md): The command that erases a deleted snapshot could erase its namesake.
- [given-up-clone-wrong-messages](new-given-up-clone-wrong-messages.md): Commands take a clone that was given up for a sound one.
- [guest-counts-as-older-than-a-rollback](new-guest-counts-as-older-than-a-rollback.md): A guest that started in an outage just after a rollback counted as older than it.
- [half-a-snapshot-is-ready](new-half-a-snapshot-is-ready.md): Half a snapshot was listed as ready, and a rollback returned half the group.
- [serving-copy-omits-a-snapshot](new-serving-copy-omits-a-snapshot.md): A copy said that it served before it listed all of its snapshots.
- [snapshot-reader-reconnects-to-other-data](new-snapshot-reader-reconnects-to-other-data.md): A reader of a snapshot reconnected to other data.
- [rollback-loses-its-turn-to-a-schedule](new-rollback-loses-its-turn-to-a-schedule.md): A rollback failed because a schedule took a snapshot just then.
- [L102](L102-half-a-disk-under-a-name.md): A snapshot had the unfinished volume of a copy or a restore.

## Schedules, locks and deleted volumes
- [E2](E2-schedule-leaves-the-absent-site-nothing.md): A schedule left the absent site with no snapshot.
- [E3](E3-all-snapshots-give-way.md): All of a group's snapshots gave way, where one or none was needed.
- [E3](E3-deleted-snapshot-frees-nothing.md): Deleting a snapshot freed nothing, so more gave way.
- [E4](E4-trim-in-a-cut-purges.md): A trim during a cut purged deleted volumes.
- [E5](E5-clock-step-erases.md): A wrong wall clock erased data.
- [E8](E8-delete-purges-while-a-site-is-down.md): A plain `volume delete` erased for good.
- [E10](E10-restored-schedule-deletes.md): A restored catalog revived a schedule that deleted what had been kept.
- [V5](V5-edited-backup-purges-a-locked-snapshot.md): An edited backup let an admin erase a locked snapshot's data.
- [V12](V12-restore-stops-a-schedule.md): After a restore, a schedule stopped for good.
- [first-clock-lengthens-locks](new-first-clock-lengthens-locks.md): A clock that was behind when the count began lengthens later locks.
- [open-volume-is-purged-without-force](new-open-volume-is-purged-without-force.md): A volume that a guest was writing was purged without `--force`.
- [restored-schedule-stops](new-restored-schedule-stops.md): A restored schedule filled its group, and a removed one could come back.
- [schedules-fill-their-group](new-schedules-fill-their-group.md): Schedules filled their group with the snapshots that they spared.
- [slow-disk-purges-a-second-volume](new-slow-disk-purges-a-second-volume.md): On a slow disk, more deleted volumes were purged than made room.
- [snapshot-gives-way-for-nothing](new-snapshot-gives-way-for-nothing.md): A snapshot that held nothing gave way.
- [snapshots-do-not-give-way](new-snapshots-do-not-give-way.md): Writes failed while an unlocked snapshot held a quarter of the disk.
- [split-stops-schedules-beside-other-snapshots](new-split-stops-schedules-beside-other-snapshots.md): A split still stops schedules in a group that has many other snapshots.
- [step-back-stops-the-count](new-step-back-stops-the-count.md): After a step back to 0.4.0, schedules stopped and locks outlasted their date.
- [undelete-gives-another-volume](new-undelete-gives-another-volume.md): After a restore of the catalog, `volume undelete` brought back an earlier holder of the name.
- [L101](L101-purges-on-false-figures.md): A drain, or a sample that missed most of a volume, purged a deleted volume.
- [L104](L104-snapshots-give-way-for-nothing.md): Ten snapshots gave way, although a locked one had all their blocks.
- [L103](L103-schedules-delete-what-is-not-theirs.md): A new schedule pruned a removed namesake's snapshots, and a restored one let snapshots give way.
- [L105](L105-names-that-pass-for-handles.md): A live volume could take the name `deleted-ID`, and a purge then erased it.
- [L108](L108-failed-deletion-erases-later-writes.md): A deletion whose command had failed was committed later, and purged for its space.

## Backups
- [E6](E6-point-on-a-damaged-file.md): `backup update` confirmed a point that could not be restored.
- [E7](E7-verify-passes-a-damaged-header.md): `backup verify` passed an image with a damaged header.
- [F12](F12-trims-inflate-backups.md): Trimming empty space cost each backup point 2 GiB for each TiB.
- [V13](V13-restore-cannot-be-repeated.md): A restore that died while it named its volumes could not be repeated.
- [V14](V14-prune-condemns-a-sound-backup.md): Beside a prune, `verify` and `restore` called a sound backup damaged.
- [V15](V15-long-chain.md): QEMU could not open a backup's points after the 598th.
- [backup-crawls-under-a-limit](new-backup-crawls-under-a-limit.md): A backup crawled beside hosts that used up a limit.
- [backup-fails-under-a-limit](new-backup-fails-under-a-limit.md): A backup failed under a saturated limit.
- [killed-update-leaks-its-snapshot](new-killed-update-leaks-its-snapshot.md): A killed update left its snapshot for good.
- [prune-drops-the-only-sound-point](new-prune-drops-the-only-sound-point.md): A prune erased the only point that could be restored.
- [restore-names-an-empty-volume](new-restore-names-an-empty-volume.md): `backup restore` succeeded with a volume that was all zeros.
- [update-is-stuck-on-a-lost-block](new-update-is-stuck-on-a-lost-block.md): One lost block stopped a group's backups for good.
- [repeated-restore-takes-another-point](new-repeated-restore-takes-another-point.md): A repeated `backup restore` took another point.
- [G103](G103-restore-beside-an-nvme-host.md): An NVMe host was offered a restore's unfinished volume, and kept it open.

## The manager and the catalog
- [H101](H101-a-large-node-is-not-heard.md): The manager refuses a large node's reports, so the writes at risk go unreported.
- [L6](L6-forgotten-groups.md): The manager ignored the groups and volumes that the nodes reported and its catalog lacked.
- [L17](L17-only-current-copy-removed.md): `node remove`, and the runbook's check before a wipe, accepted the node that had the only current copy.
- [L18](L18-failed-commit-runs-later.md): A `volume delete` that had failed was carried out at the manager's next restart.
- [L19](L19-flipped-bit-in-the-catalog.md): One flipped bit in the catalog gave hosts zeros, or another volume's data.
- [L31](L31-backup-without-checksum.md): A catalog backup had no checksum.
- [H17](H17-no-manager-to-promote-with.md): There was no manager to promote with when etcd was full, or a certificate had expired or been rotated.
- [E9](E9-api-ignores-options.md): The API ignored options that it did not know.
- [F6](F6-lost-machine-is-never-rebuilt.md): A lost machine with most of its site's nodes was never rebuilt.
- [F8](F8-attachments-fill-etcd.md): Attaching the volumes of a large group fills etcd.
- [V2](V2-long-node-id.md): A node with a long id made the manager abort at every start.
- [V11](V11-hangup-stops-a-role.md): SIGHUP stopped each role for good.
- [V17](V17-upgrade-waits-for-lane-moves.md): The upgrade from 0.3 keeps guests stopped while groups move between lanes.
- [V18](V18-import-drops-a-row.md): `volume import` dropped an incomplete row above the header.
- [U14](U14-restore-loses-attachments.md): A restore lost the attachments since its backup.
- [cancelled-move-fails-requests](new-cancelled-move-fails-requests.md): Cancelling a move gave hosts errors while the other site's copy was down.
- [catalog-with-old-hashes](new-catalog-with-old-hashes.md): A catalog with the old hashes of names was accepted.
- [check-passes-a-former-survivor](new-check-passes-a-former-survivor.md): `node check` passed a former survivor that had yet to save its diverged data.
- [check-passes-a-replaced-copy](new-check-passes-a-replaced-copy.md): `node check` passed a replaced copy that had the last copy of a lost block.
- [deleted-group-is-awaited](new-deleted-group-is-awaited.md): After the deletion of a group that no node held, `wait` fails while one of its nodes is down.
- [empty-witness-clears-a-node](new-empty-witness-clears-a-node.md): `node check` cleared the only current copy after the third site had been rebuilt.
- [fences-stuck-after-a-restore](new-fences-stuck-after-a-restore.md): The last image could not be promoted after the restore of a backup from before its move.
- [former-survivor-removed](new-former-survivor-removed.md): `node remove` took a former survivor that had yet to save its diverged data.
- [full-nodes-swap-a-placement](new-full-nodes-swap-a-placement.md): In a crossed group, two full nodes swapped a placement for ever.
- [long-reply-is-cut-short](new-long-reply-is-cut-short.md): A command that had taken effect reported no answer from the manager.
- [lost-shard-after-a-restore](new-lost-shard-after-a-restore.md): After `catalog restore`, a group with a lost shard could never be recovered.
- [manager-misses-changes](new-manager-misses-changes.md): A manager that its nodes had left and come back to showed their old state as fresh.
- [move-back-is-not-counted](new-move-back-is-not-counted.md): A manager built with overflow checks panicked when a copy went back to its predecessor.
- [name-given-out-after-adoption](new-name-given-out-after-adoption.md): After an adoption, a live volume's name was given to an empty one.
- [name-given-out-again](new-name-given-out-again.md): A manager with an old catalog gave the name of a live volume to an empty one.
- [old-backup-clears-the-last-image](new-old-backup-clears-the-last-image.md): After the restore of an old backup, `node check` cleared a group's last image.
- [old-report-clears-a-survivor](new-old-report-clears-a-survivor.md): `node check` passed a former survivor on a report from before it had its copy.
- [restore-drops-what-the-backup-knew](new-restore-drops-what-the-backup-knew.md): A restore left out the backup's fences, and which nodes keep diverged data.
- [restore-is-not-recalled](new-restore-is-not-recalled.md): A restored catalog never reminded a running witness.
- [import-drops-rows](new-import-drops-rows.md): `volume import` read a part of its file, and succeeded.
- [catalog-backup-overwrites-a-marked-file](new-catalog-backup-overwrites-a-marked-file.md): An empty catalog's backup replaced a good one that had a byte order mark.
- [events-miss-a-command](new-events-miss-a-command.md): `events` had no word of a command that was cut off and carried out.
- [old-catalog-detaches-a-renamed-volume](new-old-catalog-detaches-a-renamed-volume.md): A catalog from before a rename took every attachment from the volume.
- [old-catalog-withdraws-an-undeleted-volume](new-old-catalog-withdraws-an-undeleted-volume.md): An old catalog took an undeleted volume from every gateway.
- [restored-volume-is-never-served](new-restored-volume-is-never-served.md): No gateway served a volume that was restored after the loss of its group's disks.
- [second-restore-leaves-a-volume-shared](new-second-restore-leaves-a-volume-shared.md): A restored volume came back shared.
- [stale-gateway-keeps-a-name-in-use](new-stale-gateway-keeps-a-name-in-use.md): Two volumes could not get their names back.
- [wait-outlasts-a-silent-manager](new-wait-outlasts-a-silent-manager.md): A command went on waiting for a silent manager that another had replaced.
- [L107](L107-void-without-proof.md): `command settle` took a missing record for proof that a command was void.
- [restore-detaches-an-undeleted-volume](new-restore-detaches-an-undeleted-volume.md): A restored catalog took an undeleted volume from its guest.

## Status and advice
- [S1](S1-witness-shown-as-ready.md): The witness was shown as ready when no node reached it, or when its disk had hung.
- [S2](S2-writes-in-flight-at-a-split.md): Writes that were in flight at a split were never counted as at risk.
- [S3](S3-hosts-get-errors-unnoticed.md): `status` and `doctor` passed while hosts got errors.
- [S4](S4-advice-that-misleads.md): `status` said to mend a link that was sound, or to wait a few seconds for ever.
- [S5](S5-group-created-during-a-cut.md): `group create` during a cut succeeded, and left a group that did not serve.
- [S6](S6-both-copies-on-one-machine.md): A site's two copies stayed on one machine, and `doctor` passed.
- [S7](S7-false-alarms.md): `status` raised a false alarm during a drain, and `doctor` warned of sound disks and missed volumes attached at one site.
- [S9](S9-catalog-cannot-be-written.md): `status` said OK while the catalog could not be written, and a promotion was then refused.
- [S10](S10-expired-certificates.md): `status` said OK when certificates had expired, or when etcd could not outlive a site.
- [F13](F13-room-to-free-is-understated.md): `status` names too little room to free.
- [V7](V7-maintenance-approves-a-harmful-stop.md): `maintenance begin` approved a stop that took a group down, or failed its hosts.
- [V8](V8-switchover-to-a-held-site.md): `group switchover` accepted a held site.
- [V9](V9-alerts-that-miss.md): Five alerts missed what they are for.
- [abandoned-requests-fail-doctor](new-abandoned-requests-fail-doctor.md): `doctor` failed because hosts closed connections with requests unanswered.
- [advice-after-a-restore](new-advice-after-a-restore.md): After a restore, `status` gave advice that was wrong or harmful.
- [cut-of-a-new-group](new-cut-of-a-new-group.md): For three seconds after a group was created, `status` gave no advice about a cut.
- [doctor-passed-where-status-warned](new-doctor-passed-where-status-warned.md): `doctor` passed for three faults that the manager knew of.
- [doctor-trusts-a-partial-resync](new-doctor-trusts-a-partial-resync.md): `doctor` said that the witness could be lost while one shard depended on it.
- [gateway-forgotten-at-a-restart](new-gateway-forgotten-at-a-restart.md): A restart of the manager made `status` OK while a volume's only gateway at one site was down.
- [former-names](new-former-names.md): A gateway served a renamed volume under its former name.
- [pauses-blamed-on-a-path](new-pauses-blamed-on-a-path.md): Pauses in quick turn were blamed on the path.
- [idle-gateway-with-a-broken-path](new-idle-gateway-with-a-broken-path.md): `status` and `doctor` passed while an idle gateway could not reach its own site's node.
- [last-writes-not-counted](new-last-writes-not-counted.md): The last writes of a survivor that died were never counted as at risk.
- [no-alert-for-advice](new-no-alert-for-advice.md): No metric or alert followed most of the faults for which `status` is not OK.
- [slow-disks-that-nobody-timed](new-slow-disks-that-nobody-timed.md): `status` and `doctor` passed while every node's disk was slow, or an idle one had hung.
- [status-ok-where-doctor-failed](new-status-ok-where-doctor-failed.md): `status` said OK for three faults for which `doctor` failed.
- [unsent-requests-escape-doctor](new-unsent-requests-escape-doctor.md): `doctor` missed the requests that failed before they were sent.
- [witness-with-many-long-saves](new-witness-with-many-long-saves.md): A witness was shown as ready although its saves were too slow for a takeover.
- [commands-trust-old-reports](new-commands-trust-old-reports.md): `node remove` and `group switchover` went by reports from before the command.
- [maintenance-counts-on-a-failing-node](new-maintenance-counts-on-a-failing-node.md): Maintenance counted on a node that could not take over.
- [removed-node-counts-as-unreached](new-removed-node-counts-as-unreached.md): Just after `node remove`, `status` blamed a gateway's network and `doctor` failed.
- [switchover-to-a-site-that-lacks-blocks](new-switchover-to-a-site-that-lacks-blocks.md): A switchover succeeded to a site that would lose a split.
- [cloned-gateways-and-witnesses](new-cloned-gateways-and-witnesses.md): Two gateways or two witnesses ran with one credential unreported.
- [certificates-expire-unannounced](new-certificates-expire-unannounced.md): `status` does not warn before certificates expire.

## Security
- [X101](X101-an-encrypted-group-becomes-plain.md): An encrypted group is rebuilt on a plain node, or backed up in plain text.
- [X103](X103-two-parties-with-one-name.md): A gateway joins under a host's name, and a credential takes the witness's.
- [X1](X1-stranger-stops-gateway.md): A caller with no credential could stop all I/O through a gateway.
- [X2](X2-node-destroys-other-groups.md): One node's credential could destroy the data of unrelated groups, at both sites.
- [X3](X3-witness-removes-every-node.md): One call with a witness's credential removed every node for good.
- [X4](X4-node-hangs-witness-or-manager.md): One node could hang the witness or the manager, across restarts.
- [X5](X5-node-crashes-gateway-or-swells-node.md): One node could crash a gateway, or swell and stall any other node.
- [X6](X6-callers-swell-processes.md): A stranger, a viewer, a host, a gateway or a removed node could make a process take gigabytes.
- [X7](X7-file-modes.md): Exported data and the groups' keys could be read by every user.
- [X7](X7-one-user-for-all-roles.md): The package ran every role as the same user.
- [X9](X9-suspected-holes.md): Six suspected ways for a stolen credential to do more than the documents say.
- [V3](V3-old-token-crosses-a-rotation.md): An old token carried an untrusted machine across a change of authority.
- [V4](V4-two-parties-one-name.md): `join` gave two parties one name.
- [V6](V6-gateways-are-trusted.md): Every hypervisor's credential reaches every volume.
- [adoption-takes-another-groups-volume](new-adoption-takes-another-groups-volume.md): An adoption could give one group the volume of another.
- [counter-spoils-backups](new-counter-spoils-backups.md): One node or gateway could make every later backup impossible to restore.
- [forgery-outlasts-removal](new-forgery-outlasts-removal.md): A forged commit stopped a group after its node had been removed.
- [invented-group-blocks-commands](new-invented-group-blocks-commands.md): A group that one node invents could stall the manager, and still blocks some commands.

## The tests and the simulator
- [T9](T9-a-lock-whose-commit-is-lost.md): A locked group is hidden if a crash has lost the commit of its lock.
- [T2](T2-quadratic-fake-nodes.md): The test that imports twelve thousand groups failed now and then on a busy machine.
- [T3](T3-faults-of-the-simulator.md): Five seeds failed through faults of the simulator, and any change could bring one like them into CI.
- [T4](T4-console-forgets-what-was-typed.md): After quick typing, a reload of the console brought back an earlier search.
- [T5](T5-removed-package-leaves-a-process.md): A process outlived the package's removal.
- [T6](T6-next-group-takes-the-cap.md): Under a cap, the next group could overtake one that had a second to go.
- [T7](T7-settle-fails-at-a-replaced-manager.md): `command settle` failed at a manager that had just been replaced.
- [T8](T8-blocked-members-suspect-each-other.md): With no witness, three members that had waited long for a dead one never went on without it.
- [T10](T10-a-denied-command-seems-unknown.md): A command that was denied could end as one whose outcome is unknown.
- [a-new-node-keeps-a-cut-path](new-a-new-node-keeps-a-cut-path.md): A group was placed on a new node that a peer had ceased to reach.
- [W4](W4-two-tests-that-failed-once.md): Two tests that had failed, with no cause on record.
- [checker-believes-a-replaced-witness](new-checker-believes-a-replaced-witness.md): The simulator took a known wait for a new outage.
- [checker-blames-a-paused-full-node](new-checker-blames-a-paused-full-node.md): The simulator blamed a node that had yet to learn that it was full.
- [checker-counts-an-old-image](new-checker-counts-an-old-image.md): The simulator took a joiner's old image for a copy of a block that had rotted everywhere.
- [checker-misses-rot-in-a-checkpoint](new-checker-misses-rot-in-a-checkpoint.md): The simulator missed rot in what a checkpoint had just written.
- [checker-wants-needless-diverged-data](new-checker-wants-needless-diverged-data.md): The simulator asked for diverged data that no promotion had given up.
- [diverged-data-lacks-a-write](new-diverged-data-lacks-a-write.md): The checker wanted a sector in the diverged data that a write in doubt had replaced.
- [given-up-volume-never-converges](new-given-up-volume-never-converges.md): The simulator never converged once a volume that was given up had been promoted.
- [overtaken-promotion-judged](new-overtaken-promotion-judged.md): The simulator called an image old after a promotion that never served.
- [planted-bug-never-settles](new-planted-bug-never-settles.md): A deliberate bug made a copy loop until the simulator had used all memory.
- [removal-demanded-before-a-drop](new-removal-demanded-before-a-drop.md): The simulator counted the time for a node's removal from before it had dropped a packet.
- [repeats-outlast-the-convergence-check](new-repeats-outlast-the-convergence-check.md): The simulator's wait for convergence left no time for a joiner's repeated reads.
- [simulated-operator-gave-up](new-simulated-operator-gave-up.md): The simulated operator did not promote a group whose survivor had rotted.
- [simulated-operator-gives-up](new-simulated-operator-gives-up.md): The simulated operator did not promote a group whose survivor had a rotten journal.
- [simulated-operator-withholds-a-recorder](new-simulated-operator-withholds-a-recorder.md): The simulated operator kept off the node that a survivor waited for.
- [brief-omissions-part-lanes](new-brief-omissions-part-lanes.md): Brief omissions part a disk's lanes.
- [unsaved-admission-hides-when-a-copy-left](new-unsaved-admission-hides-when-a-copy-left.md): An admission that was never saved hides when a copy left.
- [simulator-harms-the-last-image](new-simulator-harms-the-last-image.md): The simulator emptied the only copy that its operator could promote.
- [loosened-tests-of-flow-control](new-loosened-tests-of-flow-control.md): Tests of flow control had been loosened.
- [seeds-that-still-fail](new-seeds-that-still-fail.md): Four seeds of the simulator that failed.
- [simulated-nodes-run-an-old-version](new-simulated-nodes-run-an-old-version.md): The simulator's nodes run at version 17.
