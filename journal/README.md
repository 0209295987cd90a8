# The journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Each was
written when the decision was made, so its figures are of that day. The present ones are in
[docs/performance.md](../docs/performance.md).

An entry that is marked as an attempt describes `64be1f4`, whose code and figures are those of no release.

The entries also keep the words of their day. [words](words.md) maps those to the names that the code and the documents use now.

## Snapshots
- [snapshots](snapshots.md): layers that are renamed, and one instant across shards.
- [snapshots-on-facts](snapshots-on-facts.md): what gives way for space, what the shards report of a snapshot, places, and erasing the journal.
- [rollback-and-clones](rollback-and-clones.md): layers that branch in the store alone, and a commit in two phases among the shards.
- [undelete-and-locks](undelete-and-locks.md): what has to be in the log, and what the manager can keep to itself.

## A write's path
- [far-write-without-early-acknowledgement](far-write-without-early-acknowledgement.md): the far site gets a write's number first, and journals once.
- [writes-expire](writes-expire.md): why a write that failed can never land on top of a later one.
- [contended-writes](contended-writes.md): one round trip for blocks that both sites rewrite, and for reads.
- [reads-as-a-groups-setting](reads-as-a-groups-setting.md): the node decides, from its layout, whether a read needs its round trip.
- [small-writes-pass-bulk](small-writes-pass-bulk.md): keeping a journal's writes fast beside large ones.
- [bulk-on-a-noisy-path](bulk-on-a-noisy-path.md): telling a hiccup from a queue.
- [one-way-delay](one-way-delay.md): large writes that fill the link both ways, and a base that all lanes measure together.
- [two-queues](two-queues.md): short turns for bulk, and the queue of the link apart from that of the lanes.
- [four-tails](four-tails.md): why `database`, a survivor, the long cut and the stampede's test were slow.
- [gateway-budget](gateway-budget.md): sharing a gateway's memory, so that one stalled group stops no other.
- [overload-without-errors](overload-without-errors.md): three reasons why requests ran out of time in a queue.
- [answers-in-time](answers-in-time.md): knowing how long a request has waited, when nothing in it says so.
- [nbd-on-the-gateways-thread](nbd-on-the-gateways-thread.md): an NBD server with no task for each request.
- [a-seam-for-front-ends](a-seam-for-front-ends.md): several protocols on one lane, and many payloads on their way at once.
- [nvme-without-sockets](nvme-without-sockets.md): NVMe/TCP as state machines, and what Linux made of them.
- [serving-nvme](serving-nvme.md): Registered hosts, the ids and sizes of namespaces, the listener, and what it costs.
- [one-task-owns-the-sockets](one-task-owns-the-sockets.md): what a hop between threads costs, and how it is avoided.
- [errands](errands.md): one write path for every disk, on which a lane's thread may block.
- [keeping-vigil](keeping-vigil.md): polling between steady writes, without robbing other threads.
- [slabs](slabs.md): why the data of small writes lies end to end.
- [the-nodes-turn](the-nodes-turn.md): no hand-overs in memory, and no long step on a node's thread.
- [who-goes-first](who-goes-first.md): with lanes, the tail was threads waiting for a core.
- [full-lanes](full-lanes.md): skew, more lanes, prefetching and handing work over, of which only an assistant for the store paid.
- [cuts-in-a-lane](cuts-in-a-lane.md): small savings in a node's lane, whose time goes to the kernel and to misses of the cache.
- [what-a-write-costs](what-a-write-costs.md): the calls, copies and stages of a write, and seven changes that were each timed within one run.
- [a-steady-path](a-steady-path.md): why 12,000 volumes carry less, and a copy that only serves.
- [a-lone-write](a-lone-write.md): waking just before a reply or a request is due, and why quiet lanes do not share a core.
- [the-order-of-a-turn](the-order-of-a-turn.md): where a write's time goes under load, and the remedies that failed.
- [polling-through-stalls](polling-through-stalls.md): why one lost time slice no longer ends the polling.
- [records-in-place](records-in-place.md): TLS without its own buffers, and where a lane's time goes.
- [how-many-lanes](how-many-lanes.md): four lanes in memory, and two on a shared disk.
- [fresh-memory](fresh-memory.md): the tail was page faults, not the disk.
- [gateway-as-a-state-machine](gateway-as-a-state-machine.md): the simulator runs the whole gateway that ships.
- [one-flow-control](one-flow-control.md): **An attempt that did not ship.** One flow control in place of 21 mechanisms.
- [floods-and-limits](floods-and-limits.md): a flood waits in its own sockets, and an operator's limits fail nothing.
- [short-queues](short-queues.md): one rule for what a flow has in flight, and how it tells noise from a queue.
- [relief-for-long-waits](relief-for-long-waits.md): **An attempt that did not ship.** What an overload carries, and more than an equal share for the busiest group.
- [a-convoy-at-the-pool](a-convoy-at-the-pool.md): why a survivor carried little after a backlog, and collapsed in 12,000 groups.
- [floods-and-storms](floods-and-storms.md): thousands of handshakes, overload, and a short window that did not ship.
- [lanes-in-one-process](lanes-in-one-process.md): a node runs several whole state machines behind one port.
- [lanes-share-threads](lanes-share-threads.md): lanes move between threads, by how many requests wait; and why the default is still four.
- [restarts-are-not-felt](restarts-are-not-felt.md): a gateway leaves its sockets and its drain to its next run.
- [gateway-lanes](gateway-lanes.md): a gateway's lanes own whole shards, and what a request costs there.
- [the-gateways-turn](the-gateways-turn.md): what a write costs a gateway, and which lanes are the limit.
- [the-gateways-ring](the-gateways-ring.md): the gateway's save as one direct append.
- [one-append-for-all-lanes](one-append-for-all-lanes.md): the lanes share that append; the journal's flag; checkpoints without a break.
- [using-all-cores](using-all-cores.md): **An attempt that did not ship.** Nodes and gateways on several threads.
- [io-uring-or-epoll](io-uring-or-epoll.md): **An attempt that did not ship.** A gateway's sockets on io_uring.

## Who may write
- [claims-at-the-gateway](claims-at-the-gateway.md): the gateway keeps a guest's claims, and its XML has plain names.
- [fencing-writers](fencing-writers.md): how the log refuses the writes of a host that was detached or replaced. Grants have replaced this design.
- [no-write-without-a-grant](no-write-without-a-grant.md): plain names over TCP are read-only, and a process that is older than the records is refused.
- [when-a-guest-claims](when-a-guest-claims.md): what libvirt tells its hook, why a guest claims at its first request, and which saved memory is stale.
- [marks-and-registered-hosts](marks-and-registered-hosts.md): how the log fences late writes on several paths, keeps hosts with old caches out, and holds reservations.
- [memory-names-its-run](memory-names-its-run.md): the mark that tells saved images and migrations apart, locks that name no guest, and cuts of a site without members.
- [pairs-of-hosts](pairs-of-hosts.md): owners, restores, members and repeats, each staged against faults and other features.
- [grants](grants.md): the log knows a writer by a name that outlives its connections.
- [grants-remainders](grants-remainders.md): locks, a fenced guest's flush, and the losses that stay.
- [repeats-until-read](repeats-until-read.md): the log keeps a write until its reply has been read, and remembers what it forgets.
- [connecting-during-an-outage](connecting-during-an-outage.md): the manager names the size, and a grant that is issued late keeps its age.
- [knowing-local-processes](knowing-local-processes.md): how a gateway knows a process, and how a hypervisor claims.
- [grants-for-operators](grants-for-operators.md): showing holders, and refusing to delete a volume that is in use.
- [seats-know-their-owners](seats-know-their-owners.md): who may displace a writer, roll calls, and members that lose a split.
- [sets-of-hosts](sets-of-hosts.md): attaching whole groups, and acts in bulk.
- [used-space-and-maintenance](used-space-and-maintenance.md): measuring volumes off the write path, trying unused paths, and planned work.
- [following-the-writers](following-the-writers.md): how `--prefer auto` knows which site writes.

## Storage
- [store-layout](store-layout.md): copied on write, not written in place.
- [encryption-at-rest](encryption-at-rest.md): keys that live in the checkpoint, and which library has a fast XTS.
- [checkpoints-at-scale](checkpoints-at-scale.md): what changes when a node holds terabytes, or fills up.
- [a-toll-for-small-writes](a-toll-for-small-writes.md): bounding a restart by its work, not its bytes.
- [trusting-the-disk-less](trusting-the-disk-less.md): one file rolled back or lost, and why a CRC cannot guard a host's blocks.
- [threads-or-io-uring](threads-or-io-uring.md): why the journal has a thread.
- [power-loss-as-kill](power-loss-as-kill.md): making a kill lose what was not synced, without root.
- [full-nodes](full-nodes.md): leaving before the disk is full, and deleting at a copy that is out.
- [repairs-are-checked](repairs-are-checked.md): a scrub that waits for its repairs, and keeps its place in the log.
- [checksums-from-the-gateway](checksums-from-the-gateway.md): one checksum from the gateway to the index.
- [index-pages-twice](index-pages-twice.md): a second copy of every page, and what it costs.
- [batched-index](batched-index.md): entries wait in memory and in spills, and how snapshots fit the format.
- [direct-store](direct-store.md): the store without the page cache, and what that costs reads.
- [steady-checkpoints](steady-checkpoints.md): spreading a checkpoint's writes, and what the tail on one disk really is.
- [cheaper-checkpoints](cheaper-checkpoints.md): where a checkpoint's time goes, and why one copy of each block stays.
- [large-writes-once](large-writes-once.md): **An attempt that did not ship.** Writing large payloads straight into the store.
- [aged-and-large](aged-and-large.md): an aged store and one of 50 TB, in a whole lab.
- [yielding-the-disk](yielding-the-disk.md): remedies for the p99 of an aged store, a large one and a cold resync, of which one was kept.
- [the-tail-on-one-disk](the-tail-on-one-disk.md): five ways to make checkpoints yield, sharing a sync, and what writing once would gain.
- [one-disk-path](one-disk-path.md): one way to queue I/O, which the fault tests reach; whose folder it is; scrubbing the maps.
- [formats](formats.md): pinning the formats, and opening what 0.3 stored.
- [rolling-upgrades](rolling-upgrades.md): one version for everything, and a test that needs no old build.
- [records-gain-fields](records-gain-fields.md): a tagged encoding beside postcard, and version 19 as the floor.
- [an-aged-store](an-aged-store.md): **An attempt that did not ship.** The store's design, chosen again on an aged store.

## Membership and scale
- [membership-by-reports](membership-by-reports.md): members report, and the witness chooses.
- [two-faults](two-faults.md): going on without the witness and one node, and the three things that no design can do.
- [lanes-together](lanes-together.md): keeping a group on the lanes of one disk as safe as one shard.
- [crossed-shards](crossed-shards.md): going on when each site has lost a different shard.
- [any-member-serves](any-member-serves.md): why a site no longer depends on its lead.
- [holds-and-handovers](holds-and-handovers.md): why a clean stop keeps no hosts out.
- [damage-is-remembered](damage-is-remembered.md): two ways in which a log that had lost writes came to look whole.
- [promotion-as-previewed](promotion-as-previewed.md): an order that names its images, and a hold on hosts that the configuration carries.
- [writing-back](writing-back.md): saved sectors return as a repair, and not as a write.
- [older-images](older-images.md): promoting what is older than the split, and saying so first.
- [one-trip-at-a-survivor](one-trip-at-a-survivor.md): pipelined positions, the witness's ring, and why a node without a copy cannot record.
- [stampede](stampede.md): deciding 12,000 groups at once.
- [witness-lanes](witness-lanes.md): a witness on several threads, 48,000 shards at a cut, and a survivor at 250,000.
- [slow-or-dead](slow-or-dead.md): starved nodes, and nodes that keep freezing.
- [a-lab-of-a-thousand](a-lab-of-a-thousand.md): a link with one listener, cheaper keys, and 1,000 nodes on one machine.
- [a-thousand-nodes](a-thousand-nodes.md): what the witness and the manager need for a large fleet.
- [quiet-connections](quiet-connections.md): heartbeats only where something depends on them, rounds that keep their rate, and paced redialling.
- [rehearsals](rehearsals.md): testing a path with large messages before a failover needs it.
- [idle-wake-ups](idle-wake-ups.md): what an idle node wakes for, and why it still beats ten times a second.
- [waiting-when-unsure](waiting-when-unsure.md): a witness that has restarted waits until somebody vouches for it.

## Resync
- [blocks-not-regions](blocks-not-regions.md): what the survivor remembers.
- [zeros-apart-from-data](zeros-apart-from-data.md): why a trim neither holds writes up nor needs room.
- [staging-not-undo](staging-not-undo.md): keeping a joiner's old image whole.
- [mirroring-late](mirroring-late.md): when live writes begin to cross again.
- [milestones](milestones.md): why a count of chunks is not enough to resume from.
- [freeze-and-seal](freeze-and-seal.md): how a resync ends while writes go on.
- [pacing-resync](pacing-resync.md): yielding to live writes, by delay.
- [shards-in-convoy](shards-in-convoy.md): keeping a group's shards together, so that none copies in vain.
- [lulls](lulls.md): telling a queue from delays that wander.
- [sharing-the-resync-cap](sharing-the-resync-cap.md): one cap among many nodes.
- [one-turn-for-each-group](one-turn-for-each-group.md): who resyncs next, and the orders that were compared.
- [a-share-for-resync](a-share-for-resync.md): slowing hosts evenly, and estimating the way back.
- [deep-reads](deep-reads.md): many reads in flight, a joiner with no data, and the long cut as a whole.
- [rot-and-resync](rot-and-resync.md): not passing a rotten block on.
- [what-the-joiner-had](what-the-joiner-had.md): one record of the unwritten sectors, which no resync resets.
- [given-up-extents](given-up-extents.md): where an ex-survivor's writes go after a promotion.

## Connections and trust
- [joining](joining.md): a token that is a credential, and addresses that no catalog holds.
- [mutual-tls](mutual-tls.md): what a certificate says, and what TLS costs a write.
- [rotating-credentials](rotating-credentials.md): a new authority without a restart.
- [three-way-handshake](three-way-handshake.md): why an old hello cannot replace a live connection.
- [evicting-handshakes](evicting-handshakes.md): idle sockets lock nobody out.
- [patience-for-handshakes](patience-for-handshakes.md): the livelock that a short timeout caused.
- [spare-beats](spare-beats.md): why two lost packets no longer split a group.
- [blips](blips.md): a second's silence, and why it used to give errors.
- [hanging-up](hanging-up.md): closing connections that no shard needs.
- [compressing-the-link](compressing-the-link.md): LZ4, only while it pays.

## The manager, and operators
- [pairs-of-operations](pairs-of-operations.md): snapshots, promotions, commands and credentials, each staged beside a fault.
- [pairs-of-0.5](pairs-of-0.5.md): encryption, NVMe, births, moves for space and copies, each staged beside faults and the others.
- [late-commands](late-commands.md): tickets, settling, and a rollback that is dated by its logs.
- [roles-and-audit](roles-and-audit.md): one layer around all routes, and a limit that lies in the certificate.
- [manager-exchange](manager-exchange.md): one call carries a role's reports and its orders.
- [nodes-outrank-the-catalog](nodes-outrank-the-catalog.md): why an old or edited catalog can undo nothing.
- [cancelling-moves](cancelling-moves.md): when a node that is being replaced gets its seat back.
- [catalog-deletes-only-by-tombstone](catalog-deletes-only-by-tombstone.md): why an old catalog harms nothing.
- [group-keys](group-keys.md): how a witness with an empty disk knows which nodes to believe.
- [refusing-removed-nodes](refusing-removed-nodes.md): revocation that outlasts the manager and an old catalog.
- [catalog-on-etcd](catalog-on-etcd.md): one active manager of several, and a log in etcd.
- [status-names-causes](status-names-causes.md): one cut link, not 12,000 sick groups.
- [console-asks-for-a-page](console-asks-for-a-page.md): a live view that does not slow the manager.
- [counting-on-the-write-path](counting-on-the-write-path.md): metrics that share no memory.
- [openapi-from-the-routes](openapi-from-the-routes.md): a document that cannot drift.
- [unheard-nodes](unheard-nodes.md): a node that has not been heard is never spare.
- [moving-for-space](moving-for-space.md): Moving copies off nodes that fill, rebuilding one that has no room, and spreading a group.
- [born-at-one-site](born-at-one-site.md): Creating groups while a site is down.
- [load-balancing](load-balancing.md): Moving copies off hot nodes and lanes.
- [groups-on-lanes](groups-on-lanes.md): How groups are placed on lanes, while operators see only nodes.
- [spreading-an-upgraded-node](spreading-an-upgraded-node.md): How the groups of 0.3 come to use all lanes.

## Being sure
- [fault-model](fault-model.md): an attempt to refute each loss that was called a limit, and the two that it ended.
- [what-erases-data](what-erases-data.md): every place that erases stored data, with the evidence that it acts on.
- [simulator-checks](simulator-checks.md): judging a run in milliseconds, and what a million seeds found.
- [a-million-seeds](a-million-seeds.md): the campaign for 0.4, a faster simulator, and two stricter checks.
- [checking-membership](checking-membership.md): every interleaving of the real code, within bounds.
- [audit-checks-a-record](audit-checks-a-record.md): linearizability from outside, without a search.
- [testing-the-claims](testing-the-claims.md): destroying a site whenever `status` or `doctor` allows it.
- [separate-machines](separate-machines.md): the audit with real losses of power.
- [lanes-on-separate-machines](lanes-on-separate-machines.md): the whole peak, with the load and the mirror on machines of their own.
- [fuzzing-the-decoders](fuzzing-the-decoders.md): getting past checksums and magic numbers.
- [guests-for-tests](guests-for-tests.md): QEMU and PostgreSQL, unpacked and not installed.
- [lab-processes](lab-processes.md): how the lab keeps track of processes and ports.
- [one-pool-for-tests](one-pool-for-tests.md): how the tests are scheduled, and the one scripted cluster.
- [a-quicker-suite](a-quicker-suite.md): where the suite's time went, and the scripts that could not fail.
- [audit-results](audit-results.md): every run of the audit and of the promise check.
- [promises-results](promises-results.md): runs of the simulator, and stalls, up to 0.3.
- [known-issues-ended-in-0.4](known-issues-ended-in-0.4.md): which known issues of 0.3 are gone, and why.

## Measuring
- [what-the-fixes-of-0.4-cost](what-the-fixes-of-0.4-cost.md): `peak` and `survivor`, against the release.
- [leads-of-two-seeds-and-three-scenarios](leads-of-two-seeds-and-three-scenarios.md): what became of five failures that were each seen once.
- [guards-of-older-bugs](guards-of-older-bugs.md): the tests for bugs whose first scripts no longer run.
- [the-first-version](the-first-version.md): the figures that later ones are compared with.
- [link-timing](link-timing.md): an emulated link that keeps time to 0.1 ms.
- [a-lab-that-polls](a-lab-that-polls.md): the link on threads that hand nothing over, and a faster floor.
- [open-loop-pacing](open-loop-pacing.md): pacing the load, and what the floor is.
- [verifying-every-read](verifying-every-read.md): checking answers at full speed.
- [the-main-job-on-lanes](the-main-job-on-lanes.md): every profile on lanes, with the cores that the hypervisor took.
- [baseline-of-the-main-job](baseline-of-the-main-job.md): 0.3's data path under a large site's traffic.
- [benchmark-profiles](benchmark-profiles.md): **An attempt that did not ship.** A benchmark with a large site's traffic. Its profiles came back in 0.4.
- [where-the-time-goes](where-the-time-goes.md): The main job at full size, beside its limits, by role and by stage.
- [a-floor-at-full-size](a-floor-at-full-size.md): A link and a floor with more connections than one process may have.
- [time-by-stage](time-by-stage.md): A write's time by stage.
- [peak-on-separate-machines](peak-on-separate-machines.md): **An attempt that did not ship.** The peak with several threads, one flow control and load balancing.
- [refused-write-path-work](refused-write-path-work.md): the work on the write path that was left out of 0.3.
- [performance-results](performance-results.md): speed up to 0.3, and what its fixes cost.
- [resync-results](resync-results.md): the targets of resync, as measured for 0.2.
- [scale-results](scale-results.md): 100 machines, and 1,034 nodes.

## Bugs
One file for each bug of the search on `74beba3`: how it showed, its cause, its fix, its test, its cost and what remains. L is lost data or a wrong answer, S a false statement about safety,
H a hang or an outage, X a security hole, and T a test that failed now and then. The new ones were found while these were fixed, or came from [the refused work on the write path](refused-write-path-work.md).
The [known issues](../docs/known-issues.md) say which are open.

### Fencing and late writes
- [L7](bugs/L7-closed-connection.md): A closed connection's write lands over a newer, acknowledged one.
- [L8](bugs/L8-same-gateway.md): An exclusive volume fences nobody behind the same gateway.
- [L9](bugs/L9-detached-host-writes-on.md): `volume detach` succeeds, and the host goes on writing.
- [L10](bugs/L10-fenced-client-returns.md): A fenced client takes its volume back, and the rightful writer is fenced.
- [L13](bugs/L13-failed-write-lands-late.md): A write that had failed landed later, at a node whose clock stood still.
- [L13](bugs/L13-late-write-is-promoted.md): A promotion applied a write that a removed node had logged late.
- [L13](bugs/L13-paused-machine-reads-stale.md): A node in a paused virtual machine served stale reads.
- [L21](bugs/L21-manual-resume.md): `--resume manual` holds nobody after maintenance and a cut.
- [L32](bugs/L32-resent-write.md): After a gateway's restart, a resent write lands again over another host's.
- [X8](bugs/X8-detachment-goes-back.md): On an old catalog, a detached host could read again.
- [New](bugs/new-change-of-access-hides-the-writer.md): After a change of access, a replaced client was not fenced.
- [New](bugs/new-epochs-rest-on-the-clock.md): A fence rested on the manager's clock.
- [New](bugs/new-fenced-client-changes-stamp.md): A fenced client that keeps trying gives the rightful writer `EIO`.
- [New](bugs/new-late-takeover.md): A lost survivor's takeover that arrives late fences the new writer.
- [New](bugs/new-lost-reader-spares-the-former-writer.md): A takeover with the rank of a lost reader spared the writer that it replaced.
- [New](bugs/new-open-session-hides-a-lost-one.md): A connection that was already open hides one that is lost, and its fenced client takes the volume back.
- [New](bugs/new-promotion-forgets-a-fenced-client.md): A promotion forgot a client that the survivor had fenced.
- [New](bugs/new-promotion-holds-nobody.md): A promotion did not hold the hosts of a `--resume manual` group.
- [New](bugs/new-reply-that-never-arrived.md): A host that gave up on a reply which it never got took its exclusive volume back.
- [New](bugs/new-reset-at-the-host.md): A reset that reaches only the host lets a fenced client take its volume back.
- [New](bugs/new-two-names-with-one-hash.md): Two hosts whose names had the same hash did not fence each other.
- [New](bugs/new-unfence-before-a-promotion.md): A `volume unfence` before a promotion does not lift the fence that it was meant for.
- [New](bugs/new-unfence-forgets-the-writer.md): `volume unfence` forgot the current writer.
- [New](bugs/new-unfence-lets-no-new-client-in.md): `volume unfence` may never let a new client in.

### Gateways and hosts
- [L12](bugs/L12-gateway-forgets-its-last-second.md): L12 and L24: A gateway that crashed forgot the writes of its last second.
- [L20](bugs/L20-old-size.md): A gateway that has missed a growth exports the old size.
- [L33](bugs/L33-reverted-gateway.md): A gateway that is reverted to a snapshot of its memory acknowledges writes that are never applied.
- [H7](bugs/H7-slow-host-fails-others.md): One slow host gave other hosts `EIO`.
- [H20](bugs/H20-first-writes-fail.md): New connections' first writes fail under load.
- [H21](bugs/H21-gateway-memory-per-connection.md): A gateway kept 128 KiB for every connection that had ever been busy.
- [H21](bugs/H21-half-closed-host.md): A host that takes no replies holds any amount of the gateway's memory.
- [H22](bugs/H22-overload.md): A host that queues more than the link carries in 10 s gets an error or a late answer.
- [New](bugs/new-cache-lacks-a-group.md): A gateway that restarted did not tell a saved point if its cached directory lacked the group.
- [New](bugs/new-check-outlives-its-write.md): A check of a host outlives its write, and uses up bytes of the next reply.
- [New](bugs/new-connections-start-in-turn.md): Connections that open and write one volume at once get `EIO`.
- [New](bugs/new-early-reply-byte.md): The first byte of a reply hung a client that was still sending.
- [New](bugs/new-dead-host-keeps-its-permits.md): A host that died during a failover gave other hosts `EIO`.
- [New](bugs/new-growth-closes-a-connection.md): A growth closed a connection that was made during an outage.
- [New](bugs/new-hung-disk-stops-the-gateways-sync.md): A gateway whose disk hung stopped hearing the manager.
- [New](bugs/new-many-connections-delay-handshakes.md): After many connections, a gateway refused the handshakes of a volume that is made exclusive.
- [New](bugs/new-many-new-writers.md): New connections that keep beginning to write give the volume's other writers `EIO`.
- [New](bugs/new-overtaken-writes-use-up-checks.md): One cut gave `EIO` to a host that was copying a sparse image.
- [New](bugs/new-points-dropped-in-silence.md): A gateway dropped saved points in silence if their file was damaged or had the older layout.
- [New](bugs/new-reads-hold-first-write.md): A connection with a queue of reads makes another's first write fail.
- [New](bugs/new-request-to-the-wrong-shard.md): A gateway with old placements sent a shard's requests to a copy of another shard.
- [New](bugs/new-rolling-restart-uses-up-checks.md): A rolling restart fails a long write over TCP, because the gateway runs out of checks of its host.
- [New](bugs/new-saved-points-go-unused.md): A gateway that had saved how far it had written did not always stop a group that had gone back.
- [New](bugs/new-size-of-a-deleted-volume.md): A handshake named the size of a deleted volume.
- [New](bugs/new-slow-handshakes-during-an-outage.md): Every handshake took 0.8 s while its site was out.
- [New](bugs/new-unread-block-status.md): Block status replies that a host does not read swell the gateway.
- [New](bugs/new-key-update-corrupts-a-write.md): A TLS key update made QEMU corrupt an acknowledged write.
- [New](bugs/new-requests-wait-at-a-closed-route.md): Requests waited for seconds at a replica that had closed its route.

### Disks and storage
- [L4](bugs/L4-passing-read-error.md): One read that failed in passing destroyed blocks that were intact.
- [L5](bugs/L5-read-error-in-recovery.md): Two reads that failed in passing during recovery cut the journal or emptied the node.
- [L12](bugs/L12-journal-end.md): One fault at the end of the journal lost durable records with no report of damage.
- [L30](bugs/L30-staged-index-page.md): One flipped bit in a staged index page freed intact data, and the node said nothing.
- [H16](bugs/H16-harmless-damage.md): One bad sector or bit that touched no data stopped a node for good.
- [H21](bugs/H21-leaked-blocks.md): The blocks that a damaged index page referred to kept their space for good.
- [H21](bugs/H21-node-descriptors.md): A node that could not open one more file exited, and blamed its disk.
- [H23](bugs/H23-senseless-record.md): A journal record that passes its checksum but breaks an invariant aborts a node at each start.
- [T1](bugs/T1-misplaced-header.md): A misplaced write at the start of the journal's ring lost durable records with no report of damage.
- [New](bugs/new-a-wait-for-each-bad-sector.md): A range of bad sectors held up a node's writes for two seconds a block.
- [New](bugs/new-folder-stays-locked.md): A folder could stay locked for a moment after it had been let go.
- [New](bugs/new-growth-over-a-lost-block.md): A volume grew over the lost end of its last block.
- [New](bugs/new-lost-index-needs-twice-the-room.md): The repair of a lost index file fills a disk that is more than half full.
- [New](bugs/new-queries-wait-in-turn.md): Queued queries each wait for their bad sectors in turn, and hold up the journal.
- [New](bugs/new-staged-trims-in-one-checkpoint.md): One checkpoint folds all the trims that a resync has staged.

### Membership, witnesses and the log
- [L11](bugs/L11-sites-disagree-after-a-rollback.md): After a rollback, two sites that were in sync held different data.
- [L12](bugs/L12-survivor-loses-newest-writes.md): A survivor lost its newest writes in silence, by a short rollback or one flipped bit.
- [L24](bugs/L24-survivor-and-witness-both-old.md): A survivor on an old disk was believed if the witness was old, empty or out of touch.
- [L25](bugs/L25-witness-forgets.md): A witness discarded its sound records after any I/O error at its start.
- [L26](bugs/L26-replaced-process-wakes.md): A process that had been replaced was still trusted when it woke.
- [L27](bugs/L27-standby-forks.md): A standby witness and one old or empty disk could fork a group.
- [S8](bugs/S8-site-returns-while-witness-is-down.md): The runbook promised a recovery that cannot be safe.
- [H5](bugs/H5-witness-dies-during-a-change.md): The loss of the witness alone stops a group whose members are being changed.
- [H6](bugs/H6-witness-with-a-hung-disk.md): A witness with a hung disk started a change that it could not save, and defeated the standby.
- [H9](bugs/H9-site-fails-in-stages.md): One site that failed in stages stopped the other.
- [H10](bugs/H10-returning-witness.md): A witness that came back within reach stayed deposed.
- [H11](bugs/H11-two-witnesses-wait.md): Two witnesses could wait for each other for ever.
- [H12](bugs/H12-sound-members-stay-down.md): Sound members stayed down after another member's disk was harmed.
- [H13](bugs/H13-current-site-does-not-serve.md): A site had a current copy of everything and reached the witness, yet nothing served.
- [H18](bugs/H18-foreign-witness-folder.md): A witness folder from another cluster removed a live node.
- [New](bugs/new-admitted-on-an-old-report.md): A copy was admitted again on a report from before its removal.
- [New](bugs/new-dropped-replica-forgot.md): A node that dropped its copy forgot its promise and its configuration.
- [New](bugs/new-empty-witness-believes-an-empty-joiner.md): A witness with an empty disk dropped an admission on the word of a joiner with an empty disk.
- [New](bugs/new-empty-witness-ignores-an-emptied-member.md): A witness on an empty folder cannot start a lost shard again.
- [New](bugs/new-given-up-writes-stay-queued.md): A survivor that could not commit kept every write that its gateways had given up.
- [New](bugs/new-hold-behind-a-hung-disk.md): A witness with a hung disk stopped a survivor by proposing a hold.
- [New](bugs/new-limit-discards-a-committed-entry.md): A tail limit discarded a committed entry.
- [New](bugs/new-neither-witness-settles-a-change.md): Neither of two witnesses can settle a change, after a node and a witness have both lost their disks.
- [New](bugs/new-no-space-on-an-old-lease.md): After its clock had stood still, a removed node refused a write for lack of space.
- [New](bugs/new-node-dies-as-a-standby-takes-over.md): A node that dies just as a standby takes over stops the group.
- [New](bugs/new-old-joiner-lets-members-go-on.md): A joiner on an old disk let removed members serve old data.
- [New](bugs/new-out-of-range-on-an-old-lease.md): After its clock had stood still, a removed node refused a valid write as out of range.
- [New](bugs/new-recorder-missing-from-an-old-layout.md): A survivor on an old disk did not wait for a recorder that was placed later.
- [New](bugs/new-restarted-site-waits-for-the-others-witness.md): A site that has restarted waits until the other site reaches its last witness.
- [New](bugs/new-slow-witness-during-a-change.md): A witness whose disk hangs as a moved copy is admitted stops the group.
- [New](bugs/new-slow-witness-withholds-an-admission.md): A witness with a slow disk never announced an admission that it had saved.
- [New](bugs/new-stale-denial-of-a-joiner.md): A witness dropped an active admission on a report from before it was proposed.
- [New](bugs/new-standby-believes-two-old-disks.md): A standby dropped an active admission on the word of two copies that had restarted.
- [New](bugs/new-standby-forgets-a-split.md): A witness that had missed a split still brought back the losing side.
- [New](bugs/new-survivor-needs-both-witnesses-at-once.md): A survivor that has restarted needs both witnesses at once.
- [New](bugs/new-tail-grows-with-each-view.md): A survivor's uncommitted tail could grow until no view could open.
- [New](bugs/new-unsealed-joiner-looks-wiped.md): A joiner that had given up its seal was taken for a node with an empty disk.
- [New](bugs/new-witness-panics-on-a-flipped-bit.md): One flipped bit in a witness's records made it panic at every start.
- [New](bugs/new-writes-pile-up-behind-a-recorder.md): A survivor whose recorder saved nothing went on taking writes into memory.
- [New](bugs/new-restarted-witness-removes-latecomers.md): A witness that had just restarted removed the members that had yet to connect.

### Slow disks and paths
- [H1](bugs/H1-link-passes-only-heartbeats.md): A link that passed heartbeats but not data stopped both sites, and nothing was arbitrated.
- [H2](bugs/H2-slow-name-lookups.md): If name lookups took over a second, no connection was ever made.
- [H4](bugs/H4-one-slow-disk.md): One slow disk failed most requests, beside healthy copies.
- [H8](bugs/H8-very-slow-link.md): A very slow link failed most writes, and a resync over it failed the survivor's.
- [New](bugs/new-a-stalled-path-is-not-tested.md): A node that dropped large packets stalled writes for 10 s, because its next connection carried only small ones.
- [New](bugs/new-distant-witness-closes-the-windows.md): Large reads and writes failed at a survivor whose witness was far away.
- [New](bugs/new-faulty-node-wins-the-split.md): A node that dropped large packets on all its paths won the split, and served nobody.
- [New](bugs/new-late-disk-hurried-out.md): A late disk that failed no request was removed after 7 s.
- [New](bugs/new-path-busy-with-lists-fails.md): A path that was busy with a resync's lists was judged to have failed.
- [New](bugs/new-rolling-restart-on-a-full-link.md): A restart on a full link removed healthy copies.
- [New](bugs/new-slow-to-read.md): A disk that was slow only to read failed its site's reads, beside a sound copy.
- [New](bugs/new-whole-copy-left-for-being-slow.md): The only copy that had every block left its shard for being slow.
- [New](bugs/new-slow-disk-rests-on-its-own-lulls.md): A slow disk was credited for the lulls that it caused.

### Resync and repair
- [L1](bugs/L1-copy-lacks-blocks.md): A copy that knew that it lacked blocks counted as in sync, and could win a split.
- [L2](bugs/L2-resync-spreads-loss.md): A resync replaced the only good copy of a block with "lost".
- [L3](bugs/L3-replaced-copy-erased.md): A copy that had been replaced was erased although it had the last good copy of a block.
- [H3](bugs/H3-move-starves-writes.md): A drain stopped one site's writes with no fault at all, and so could repairs during a resync.
- [H14](bugs/H14-long-cut-swells-survivor.md): A long cut takes a survivor far beyond its documented memory, and stalls it.
- [H19](bugs/H19-trims-prevent-admission.md): Hosts that kept trimming kept their group on one site.
- [New](bugs/new-a-waiting-joiner-stalls-writes.md): A joiner that could not save its diverged data stalled the survivor's writes again and again.
- [New](bugs/new-allowance-outlives-its-resync.md): Writes waited for up to a second after a resync had ended.
- [New](bugs/new-chunk-with-too-many-pieces.md): A resync could stop at a range that had been trimmed block by block.
- [New](bugs/new-freezes-never-back-off.md): A joiner with an unreadable block kept a group with several shards frozen, and every other joiner out.
- [New](bugs/new-joiner-lacks-a-recovered-block.md): An unreadable block of zeros was lost to one read and not to the next.
- [New](bugs/new-lost-blocks-need-room.md): A resync asked for room for blocks that its source had lost, and stopped at `no-room`.
- [New](bugs/new-lost-sectors-not-asked-again.md): Sectors that no member could read were not repaired when a copy that had them returned.
- [New](bugs/new-many-scrubs-starve-resync.md): The scrubs of many groups keep a node's resyncs from ending.
- [New](bugs/new-omitted-source-resumes-a-layer.md): An omitted member could resume its sibling's resync.
- [New](bugs/new-overflowed-record-never-clears.md): A record of lost sectors that had overflowed stayed so after every block had been written again.
- [New](bugs/new-reads-outrun-repairs.md): Reads of a rotten copy failed although the other copy had every block.
- [New](bugs/new-repaired-block-is-called-lost.md): A read failed for a block that had just been repaired.
- [New](bugs/new-repeats-begin-again.md): A joiner repeated its failed reads anew after each change of members.
- [New](bugs/new-source-forgets-what-it-left-out.md): A source forgot the lost sectors that it left out of a chunk, and counted as in sync without them.
- [New](bugs/new-tail-applied-under-a-comparison.md): A replaced copy changed the image on which a comparison rested.
- [New](bugs/new-trims-overflow-the-count-at-risk.md): A host that trimmed without end could keep its group on one site for good.
- [New](bugs/new-wholly-dirty-resync.md): A resync that hosts kept wholly dirty hardly moved on a full link, and its hosts were not slowed.
- [New](bugs/new-writes-outrun-a-joiners-saves.md): A diverged copy was never admitted while hosts kept writing a block that it could not read.

### Promotion and diverged data
- [L14](bugs/L14-resyncing-copy-promoted.md): A member that was being resynced was promoted as current, and the copy that had the writes was overwritten.
- [L15](bugs/L15-promotion-said-to-lose-nothing.md): With a standby, a promotion was said to lose nothing, and lost every write since the split.
- [L16](bugs/L16-diverged-complete-too-early.md): A partial set of diverged data was called complete, and could be discarded.
- [L22](bugs/L22-crossed-group.md): A group with crossed shards is half on each side.
- [L23](bugs/L23-promotion-does-not-stop-the-survivor.md): A promotion did not stop the survivor, even when the operator's word was true.
- [L28](bugs/L28-diverged-checksums.md): Diverged data had no checksum, and was exported wrong or cut short with exit 0.
- [L29](bugs/L29-given-up-volume-erased.md): A volume that was given up was erased, and not kept, when its nodes returned.
- [H15](bugs/H15-diverged-data-fills-disk.md): Saving diverged data filled the disk, and one joiner that waited stopped all of a node's resyncs.
- [New](bugs/new-abandoned-image-promoted.md): An image that a promotion had given up was offered as one from the split.
- [New](bugs/new-acknowledged-after-a-promotion.md): A paused gateway acknowledged a write that a promotion had given up.
- [New](bugs/new-discard-is-repeated.md): A discard could also erase the diverged data that a node saved after it.
- [New](bugs/new-diverged-complete-without-the-survivor.md): `group diverged` called the set complete while a former survivor was down.
- [New](bugs/new-diverged-extents-pass-the-end.md): Diverged extents ran past the end of their volume.
- [New](bugs/new-diverged-sector-stays-lost.md): Diverged data kept a sector as lost although it had been read since.
- [New](bugs/new-dropped-copy-is-offered.md): The witness offered a copy that had been dropped as an image to promote.
- [New](bugs/new-given-up-volume-resynced-unsaved.md): A resync erased a volume that was given up, if its shard had not started again.
- [New](bugs/new-kept-copy-misses-a-promotion.md): A replaced copy saved nothing if a promotion came while it was kept.
- [New](bugs/new-kept-sectors-are-in-no-report.md): Sectors that a node keeps are in no report, and cannot be given up.
- [New](bugs/new-late-answer-to-a-promotion.md): A late answer to one promotion was taken for the answer to the next.
- [New](bugs/new-left-out-member-dropped-unsaved.md): A member that a promotion had left out saved nothing if it was replaced.
- [New](bugs/new-longer-log-resynced-unsaved.md): A copy whose log was longer than the witness knew saved nothing after a promotion.
- [New](bugs/new-promotion-discards-a-staged-block.md): A promotion discards a staged block that the promoted image has lost.
- [New](bugs/new-replaced-copy-dropped-early.md): With two copies a site, a replaced copy was dropped before its replacement had read anything.
- [New](bugs/new-replaced-copy-forgets-it-was-passed-over.md): A copy that was newer than the promoted image, and was replaced while away, saved no diverged data.
- [New](bugs/new-salvage-discarded-while-members-are-down.md): The last copy of lost blocks could be discarded while the members were down.
- [New](bugs/new-salvage-misses-the-log.md): A copy saved older data in place of an acknowledged write that it had only in its log.
- [New](bugs/new-standby-promotes-an-older-image.md): A standby that had missed a removal promoted an older image unasked.
- [New](bugs/new-stuck-saver-queue-grows.md): Each new attempt added to the queue of a node that could not save diverged data.
- [New](bugs/new-unreadable-sector-bars-a-replaced-survivor.md): One unreadable sector bars a replaced survivor from its group.
- [New](bugs/new-unsaved-diverged-data-is-overwritten.md): Diverged data that could not be saved was overwritten once another group had saved its own.
- [New](bugs/new-repeated-export-is-slow.md): Saving a large hole a second time held up all of a node's diverged data.

### The manager and the catalog
- [L6](bugs/L6-forgotten-groups.md): The manager ignored the groups and volumes that the nodes reported and its catalog lacked.
- [L17](bugs/L17-only-current-copy-removed.md): `node remove`, and the runbook's check before a wipe, accepted the node that had the only current copy.
- [L18](bugs/L18-failed-commit-runs-later.md): A `volume delete` that had failed was carried out at the manager's next restart.
- [L19](bugs/L19-flipped-bit-in-the-catalog.md): One flipped bit in the catalog gave hosts zeros, or another volume's data.
- [L31](bugs/L31-backup-without-checksum.md): A catalog backup had no checksum.
- [H17](bugs/H17-no-manager-to-promote-with.md): There was no manager to promote with when etcd was full, or a certificate had expired or been rotated.
- [New](bugs/new-cancelled-move-fails-requests.md): Cancelling a move gave hosts errors while the other site's copy was down.
- [New](bugs/new-catalog-with-old-hashes.md): A catalog with the old hashes of names was accepted.
- [New](bugs/new-check-passes-a-former-survivor.md): `node check` passed a former survivor that had yet to save its diverged data.
- [New](bugs/new-check-passes-a-replaced-copy.md): `node check` passed a replaced copy that had the last copy of a lost block.
- [New](bugs/new-deleted-group-is-awaited.md): After the deletion of a group that no node held, `wait` fails while one of its nodes is down.
- [New](bugs/new-empty-witness-clears-a-node.md): `node check` cleared the only current copy after the third site had been rebuilt.
- [New](bugs/new-fences-stuck-after-a-restore.md): The last image could not be promoted after the restore of a backup from before its move.
- [New](bugs/new-former-survivor-removed.md): `node remove` took a former survivor that had yet to save its diverged data.
- [New](bugs/new-full-nodes-swap-a-placement.md): In a crossed group, two full nodes swapped a placement for ever.
- [New](bugs/new-long-reply-is-cut-short.md): A command that had taken effect reported no answer from the manager.
- [New](bugs/new-lost-shard-after-a-restore.md): After `catalog restore`, a group with a lost shard could never be recovered.
- [New](bugs/new-manager-misses-changes.md): A manager that its nodes had left and come back to showed their old state as fresh.
- [New](bugs/new-move-back-is-not-counted.md): A manager built with overflow checks panicked when a copy went back to its predecessor.
- [New](bugs/new-name-given-out-after-adoption.md): After an adoption, a live volume's name was given to an empty one.
- [New](bugs/new-name-given-out-again.md): A manager with an old catalog gave the name of a live volume to an empty one.
- [New](bugs/new-old-backup-clears-the-last-image.md): After the restore of an old backup, `node check` cleared a group's last image.
- [New](bugs/new-old-report-clears-a-survivor.md): `node check` passed a former survivor on a report from before it had its copy.
- [New](bugs/new-restore-drops-what-the-backup-knew.md): A restore left out the backup's fences, and which nodes keep diverged data.
- [New](bugs/new-restore-is-not-recalled.md): A restored catalog never reminded a running witness.
- [New](bugs/new-import-drops-rows.md): `volume import` read a part of its file, and succeeded.

### Status and advice
- [S1](bugs/S1-witness-shown-as-ready.md): The witness was shown as ready when no node reached it, or when its disk had hung.
- [S2](bugs/S2-writes-in-flight-at-a-split.md): Writes that were in flight at a split were never counted as at risk.
- [S3](bugs/S3-hosts-get-errors-unnoticed.md): `status` and `doctor` passed while hosts got errors.
- [S4](bugs/S4-advice-that-misleads.md): `status` said to mend a link that was sound, or to wait a few seconds for ever.
- [S5](bugs/S5-group-created-during-a-cut.md): `group create` during a cut succeeded, and left a group that did not serve.
- [S6](bugs/S6-both-copies-on-one-machine.md): A site's two copies stayed on one machine, and `doctor` passed.
- [S7](bugs/S7-false-alarms.md): `status` raised a false alarm during a drain, and `doctor` warned of sound disks and missed volumes attached at one site.
- [S9](bugs/S9-catalog-cannot-be-written.md): `status` said OK while the catalog could not be written, and a promotion was then refused.
- [S10](bugs/S10-expired-certificates.md): `status` said OK when certificates had expired, or when etcd could not outlive a site.
- [New](bugs/new-abandoned-requests-fail-doctor.md): `doctor` failed because hosts closed connections with requests unanswered.
- [New](bugs/new-advice-after-a-restore.md): After a restore, `status` gave advice that was wrong or harmful.
- [New](bugs/new-cut-of-a-new-group.md): For three seconds after a group was created, `status` gave no advice about a cut.
- [New](bugs/new-doctor-passed-where-status-warned.md): `doctor` passed for three faults that the manager knew of.
- [New](bugs/new-doctor-trusts-a-partial-resync.md): `doctor` said that the witness could be lost while one shard depended on it.
- [New](bugs/new-gateway-forgotten-at-a-restart.md): A restart of the manager made `status` OK while a volume's only gateway at one site was down.
- [New](bugs/new-former-names.md): A gateway served a renamed volume under its former name.
- [New](bugs/new-pauses-blamed-on-a-path.md): Pauses in quick turn were blamed on the path.
- [New](bugs/new-idle-gateway-with-a-broken-path.md): `status` and `doctor` passed while an idle gateway could not reach its own site's node.
- [New](bugs/new-last-writes-not-counted.md): The last writes of a survivor that died were never counted as at risk.
- [New](bugs/new-no-alert-for-advice.md): No metric or alert followed most of the faults for which `status` is not OK.
- [New](bugs/new-slow-disks-that-nobody-timed.md): `status` and `doctor` passed while every node's disk was slow, or an idle one had hung.
- [New](bugs/new-status-ok-where-doctor-failed.md): `status` said OK for three faults for which `doctor` failed.
- [New](bugs/new-unsent-requests-escape-doctor.md): `doctor` missed the requests that failed before they were sent.
- [New](bugs/new-witness-with-many-long-saves.md): A witness was shown as ready although its saves were too slow for a takeover.

### Security
- [X1](bugs/X1-stranger-stops-gateway.md): A caller with no credential could stop all I/O through a gateway.
- [X2](bugs/X2-node-destroys-other-groups.md): One node's credential could destroy the data of unrelated groups, at both sites.
- [X3](bugs/X3-witness-removes-every-node.md): One call with a witness's credential removed every node for good.
- [X4](bugs/X4-node-hangs-witness-or-manager.md): One node could hang the witness or the manager, across restarts.
- [X5](bugs/X5-node-crashes-gateway-or-swells-node.md): One node could crash a gateway, or swell and stall any other node.
- [X6](bugs/X6-callers-swell-processes.md): A stranger, a viewer, a host, a gateway or a removed node could make a process take gigabytes.
- [X7](bugs/X7-file-modes.md): Exported data and the groups' keys could be read by every user.
- [X7](bugs/X7-one-user-for-all-roles.md): The package ran every role as the same user.
- [X9](bugs/X9-suspected-holes.md): Six suspected ways for a stolen credential to do more than the documents say.
- [New](bugs/new-adoption-takes-another-groups-volume.md): An adoption could give one group the volume of another.
- [New](bugs/new-counter-spoils-backups.md): One node or gateway could make every later backup impossible to restore.
- [New](bugs/new-forgery-outlasts-removal.md): A forged commit stopped a group after its node had been removed.
- [New](bugs/new-invented-group-blocks-commands.md): A group that one node invents could stall the manager, and still blocks some commands.

### The tests and the simulator
- [T2](bugs/T2-quadratic-fake-nodes.md): The test that imports twelve thousand groups failed now and then on a busy machine.
- [T3](bugs/T3-faults-of-the-simulator.md): Five seeds failed through faults of the simulator, and any change could bring one like them into CI.
- [New](bugs/new-checker-believes-a-replaced-witness.md): The simulator took a known wait for a new outage.
- [New](bugs/new-checker-blames-a-paused-full-node.md): The simulator blamed a node that had yet to learn that it was full.
- [New](bugs/new-checker-counts-an-old-image.md): The simulator took a joiner's old image for a copy of a block that had rotted everywhere.
- [New](bugs/new-checker-misses-rot-in-a-checkpoint.md): The simulator missed rot in what a checkpoint had just written.
- [New](bugs/new-checker-wants-needless-diverged-data.md): The simulator asked for diverged data that no promotion had given up.
- [New](bugs/new-diverged-data-lacks-a-write.md): The checker wanted a sector in the diverged data that a write in doubt had replaced.
- [New](bugs/new-given-up-volume-never-converges.md): The simulator never converged once a volume that was given up had been promoted.
- [New](bugs/new-overtaken-promotion-judged.md): The simulator called an image old after a promotion that never served.
- [New](bugs/new-planted-bug-never-settles.md): A deliberate bug made a copy loop until the simulator had used all memory.
- [New](bugs/new-removal-demanded-before-a-drop.md): The simulator counted the time for a node's removal from before it had dropped a packet.
- [New](bugs/new-repeats-outlast-the-convergence-check.md): The simulator's wait for convergence left no time for a joiner's repeated reads.
- [New](bugs/new-simulated-operator-gave-up.md): The simulated operator did not promote a group whose survivor had rotted.
- [New](bugs/new-simulated-operator-gives-up.md): The simulated operator did not promote a group whose survivor had a rotten journal.
- [New](bugs/new-simulated-operator-withholds-a-recorder.md): The simulated operator kept off the node that a survivor waited for.
- [New](bugs/new-brief-omissions-part-lanes.md): Brief omissions part a disk's lanes.
- [New](bugs/new-unsaved-admission-hides-when-a-copy-left.md): An admission that was never saved hides when a copy left.
- [New](bugs/new-simulator-harms-the-last-image.md): The simulator emptied the only copy that its operator could promote.

## Bugs of 0.4
Those of the search on `a975e638`. E is lost data or a wrong answer, G concerns guests, F a disk that fills or a copy that never returns, W an error where a host should wait, and V security or a false answer to the operator.
U comes from a review of the documents. The new ones were found while these were fixed.

- [E1](bugs/E1-purged-origin-of-a-clone.md): A purge during a split outlived the clone that had made it safe.
- [E2](bugs/E2-deleted-target-of-a-rollback.md): A promotion undid a rollback, and erased its snapshot.
- [E2](bugs/E2-schedule-leaves-the-absent-site-nothing.md): A schedule left the absent site with no snapshot.
- [E3](bugs/E3-all-snapshots-give-way.md): All of a group's snapshots gave way, where one or none was needed.
- [E3](bugs/E3-deleted-snapshot-frees-nothing.md): Deleting a snapshot freed nothing, so more gave way.
- [E4](bugs/E4-trim-in-a-cut-purges.md): A trim during a cut purged deleted volumes.
- [E5](bugs/E5-clock-step-erases.md): A wrong wall clock erased data.
- [E6](bugs/E6-point-on-a-damaged-file.md): `backup update` confirmed a point that could not be restored.
- [E7](bugs/E7-verify-passes-a-damaged-header.md): `backup verify` passed an image with a damaged header.
- [E8](bugs/E8-delete-purges-while-a-site-is-down.md): A plain `volume delete` erased for good.
- [E9](bugs/E9-api-ignores-options.md): The API ignored options that it did not know.
- [E10](bugs/E10-restored-schedule-deletes.md): A restored catalog revived a schedule that deleted what had been kept.
- [E11](bugs/E11-verify-passes-on-lost-data.md): `group verify` passed although a copy could not have given the data back.
- [E12](bugs/E12-resync-replaces-the-good-block.md): After a rollback or a snapshot in a cut, the resync replaced the only good copy of a block.
- [E13](bugs/E13-rollback-of-a-crossed-group.md): A group that refused writes carried out a rollback.
- [E14](bugs/E14-an-abandoned-write-ends-up-on-top.md): An abandoned write that was logged first ends up on top.
- [E15](bugs/E15-a-node-and-its-clone-both-serve.md): A node went on alone while its clone served with the other site.
- [E16](bugs/E16-a-gateways-point-went-unheeded.md): A gateway knew of a lost write, and nothing came of it.
- [G1](bugs/G1-offline-migration-saves-a-grant.md): An offline migration saved a grant in a definition.
- [G2](bugs/G2-locks-that-were-missing.md): Three kinds of disk had no lock.
- [G3](bugs/G3-two-starts-each-win-a-disk.md): Two starts at once each won a disk.
- [G4](bugs/G4-a-limit-changes-who-wins-a-disk.md): A limit changes who wins a disk.
- [G5](bugs/G5-a-fenced-guest-can-flush.md): A fenced guest can still flush, and so be migrated.
- [G6](bugs/G6-second-migration-fences-the-guest.md): Beginning a second migration fenced the running guest.
- [G7](bugs/G7-migrated-guest-cannot-be-restored.md): A migrated guest could not be restored, reverted or moved with an overlay.
- [G8](bugs/G8-a-claim-outlives-its-caller.md): A claim is carried out after its caller has gone.
- [G9](bugs/G9-dead-destination-keeps-its-lock.md): A dead destination shut its source out.
- [G10](bugs/G10-luks-guest-is-fenced-by-its-migration.md): Without the hook, a migration fences a guest that uses LUKS.
- [G11](bugs/G11-replugged-disk-is-fenced.md): A disk that was plugged in again was fenced.
- [F1](bugs/F1-trims-fill-both-disks.md): One guest's trims filled the disks of both sites.
- [F2](bugs/F2-unaligned-trims-use-up-the-reserve.md): Unaligned trims used up a full node's reserve.
- [F3](bugs/F3-resyncs-block-each-other.md): Two resyncs that each fit block each other.
- [F4](bugs/F4-capped-resync-never-ends.md): Under a cap well above a group's writes, its resync or drain never ends.
- [F5](bugs/F5-cap-starves-groups-at-risk.md): Under a cap, a busy group or a move starves groups at risk.
- [F6](bugs/F6-lost-machine-is-never-rebuilt.md): A lost machine with most of its site's nodes was never rebuilt.
- [F7](bugs/F7-seal-is-too-long.md): A shard with 600 well-used shared volumes cannot be admitted.
- [F8](bugs/F8-attachments-fill-etcd.md): Attaching the volumes of a large group fills etcd.
- [F9](bugs/F9-node-outgrows-its-memory.md): A node outgrows the 1.5 GiB that the manual allows.
- [F10](bugs/F10-too-large-a-journal.md): A `journal_bytes` that did not fit could not be undone.
- [F11](bugs/F11-freed-space-does-not-return.md): Space that had been freed did not return.
- [F12](bugs/F12-trims-inflate-backups.md): Trimming empty space cost each backup point 2 GiB for each TiB.
- [F13](bugs/F13-room-to-free-is-understated.md): `status` names too little room to free.
- [F14](bugs/F14-unmounted-disk-is-filled-in-silence.md): A node whose disk was not mounted filled the bare mount point, and nobody was told.
- [F15](bugs/F15-no-hole-is-ignored.md): `NBD_CMD_FLAG_NO_HOLE` is accepted and ignored.
- [F16](bugs/F16-tombstones-grow.md): Tombstones grow for ever.
- [W1](bugs/W1-slow-folder-in-memory.md): One slow copy of four fails hosts' requests, if its folder is in memory.
- [W2](bugs/W2-queue-times-out-before-the-copy-leaves.md): Queued writes fail just before a slow disk or link is left behind.
- [W3](bugs/W3-handshakes-refused-after-a-power-loss.md): Handshakes are refused after a loss of power, on etcd.
- [W4](bugs/W4-two-tests-that-failed-once.md): Two tests that had failed, with no cause on record.
- [W5](bugs/W5-small-writes-starve-large-ones.md): Small writes starve large ones, which get `EIO`.
- [W6](bugs/W6-load-splits-a-slow-link.md): Load alone splits a group on a link above the minimum rate.
- [W7](bugs/W7-one-cut-pair-keeps-a-site-out.md): A cut between one pair of nodes keeps a whole site out.
- [W8](bugs/W8-hundreds-of-nodes-on-one-machine.md): Hundreds of nodes on one machine arbitrate with no fault.
- [W9](bugs/W9-shard-fails-in-a-rollback-or-takeover.md): A shard that fails during a rollback, or just after a takeover, stops sound guests.
- [V1](bugs/V1-detached-host-inherits-again.md): A detached host got new volumes once its old ones were deleted.
- [V2](bugs/V2-long-node-id.md): A node with a long id made the manager abort at every start.
- [V3](bugs/V3-old-token-crosses-a-rotation.md): An old token carried an untrusted machine across a change of authority.
- [V4](bugs/V4-two-parties-one-name.md): `join` gave two parties one name.
- [V5](bugs/V5-edited-backup-purges-a-locked-snapshot.md): An edited backup let an admin erase a locked snapshot's data.
- [V6](bugs/V6-gateways-are-trusted.md): Every hypervisor's credential reaches every volume.
- [V7](bugs/V7-maintenance-approves-a-harmful-stop.md): `maintenance begin` approved a stop that took a group down, or failed its hosts.
- [V8](bugs/V8-switchover-to-a-held-site.md): `group switchover` accepted a held site.
- [V9](bugs/V9-alerts-that-miss.md): Five alerts missed what they are for.
- [V10](bugs/V10-good-snapshot-listed-as-given-up.md): A good snapshot was listed as given up.
- [V11](bugs/V11-hangup-stops-a-role.md): SIGHUP stopped each role for good.
- [V12](bugs/V12-restore-stops-a-schedule.md): After a restore, a schedule stopped for good.
- [V13](bugs/V13-restore-cannot-be-repeated.md): A restore that died while it named its volumes could not be repeated.
- [V14](bugs/V14-prune-condemns-a-sound-backup.md): Beside a prune, `verify` and `restore` called a sound backup damaged.
- [V15](bugs/V15-long-chain.md): QEMU could not open a backup's points after the 598th.
- [V16](bugs/V16-snapshots-pass-limits.md): Reads of a snapshot pass every limit.
- [V17](bugs/V17-upgrade-waits-for-lane-moves.md): The upgrade from 0.3 keeps guests stopped while groups move between lanes.
- [V18](bugs/V18-import-drops-a-row.md): `volume import` dropped an incomplete row above the header.
- [V19](bugs/V19-lost-volume-takes-snapshots.md): Giving up lost volumes gives up the group's snapshots whole.
- [U14](bugs/U14-restore-loses-attachments.md): A restore lost the attachments since its backup.
- [New](bugs/new-abandoned-command-runs-later.md): A rollback that had failed was carried out minutes later.
- [New](bugs/new-adopted-clone-reads-zeros.md): A promotion made an adopted clone again as zeros.
- [New](bugs/new-anonymous-client-reconnects.md): An anonymous client reconnects, and passes for a new one.
- [New](bugs/new-backup-crawls-under-a-limit.md): A backup crawled beside hosts that used up a limit.
- [New](bugs/new-backup-fails-under-a-limit.md): A backup failed under a saturated limit.
- [New](bugs/new-bitmap-since-a-snapshot-older-than-the-shard.md): A dirty bitmap gave `EIO` since a snapshot that is older than its shard's volumes.
- [New](bugs/new-catalog-backup-overwrites-a-marked-file.md): An empty catalog's backup replaced a good one that had a byte order mark.
- [New](bugs/new-certified-process-keeps-its-lock.md): The lock of a process that uses TLS on the Unix socket outlasts it.
- [New](bugs/new-change-of-access-revives-a-writer.md): A change of access revived a replaced writer.
- [New](bugs/new-clone-from-a-found-snapshot.md): A clone from a found snapshot stays pending.
- [New](bugs/new-clone-in-a-cut-loses-old-sectors.md): A clone that was made in a cut let the resync lose sectors from before it.
- [New](bugs/new-commands-trust-old-reports.md): `node remove` and `group switchover` went by reports from before the command.
- [New](bugs/new-deleted-file-stops-the-scrub.md): A node's deleted file stops the scrub of the other copy.
- [New](bugs/new-deleted-snapshot-is-served.md): A deleted snapshot was served under the name of a new one.
- [New](bugs/new-disk-within-its-limit.md): A disk within its limit carried too little of a queue of large writes.
- [New](bugs/new-ended-handover-takes-the-disk.md): A handover that the operator had ended still took the disk.
- [New](bugs/new-erasure-hits-a-namesake.md): The command that erases a deleted snapshot could erase its namesake.
- [New](bugs/new-events-miss-a-command.md): `events` had no word of a command that was cut off and carried out.
- [New](bugs/new-first-clock-lengthens-locks.md): A clock that was behind when the count began lengthens later locks.
- [New](bugs/new-flushes-fail-after-a-refused-read.md): Flushes kept failing after a host was attached again.
- [New](bugs/new-frozen-debtor-keeps-its-successor-out.md): A limited guest froze, and its successor was fenced for good.
- [New](bugs/new-given-up-clone-wrong-messages.md): Commands take a clone that was given up for a sound one.
- [New](bugs/new-guest-counts-as-older-than-a-rollback.md): A guest that started in an outage just after a rollback counted as older than it.
- [New](bugs/new-half-a-snapshot-is-ready.md): Half a snapshot was listed as ready, and a rollback returned half the group.
- [New](bugs/new-hung-disk-costs-a-gateway-its-points.md): A gateway whose disk hung forgot its acknowledgements in a crash.
- [New](bugs/new-killed-update-leaks-its-snapshot.md): A killed update left its snapshot for good.
- [New](bugs/new-limited-reader-stalls-a-new-writer.md): Under a limit, a first write waits for a reader's whole queue.
- [New](bugs/new-loosened-tests-of-flow-control.md): Tests of flow control had been loosened.
- [New](bugs/new-maintenance-counts-on-a-failing-node.md): Maintenance counted on a node that could not take over.
- [New](bugs/new-node-that-hardly-runs.md): A node that ran for a moment in every 0.8 s stayed in while writes failed.
- [New](bugs/new-old-catalog-detaches-a-renamed-volume.md): A catalog from before a rename took every attachment from the volume.
- [New](bugs/new-old-catalog-withdraws-an-undeleted-volume.md): An old catalog took an undeleted volume from every gateway.
- [New](bugs/new-open-volume-is-purged-without-force.md): A volume that a guest was writing was purged without `--force`.
- [New](bugs/new-orderly-restart-leaves-a-write-in-doubt.md): After an orderly restart of its gateway, a new write to a shared volume got `EIO`.
- [New](bugs/new-prune-drops-the-only-sound-point.md): A prune erased the only point that could be restored.
- [New](bugs/new-regressions-of-kept-claims.md): Seven regressions of the claims that the gateway keeps.
- [New](bugs/new-release-fences-other-writers.md): A release fenced every writer of a shared volume.
- [New](bugs/new-removed-node-counts-as-unreached.md): Just after `node remove`, `status` blamed a gateway's network and `doctor` failed.
- [New](bugs/new-rename-hides-a-detachment.md): An old catalog attached a detached host again, if the volume had been renamed.
- [New](bugs/new-repeat-behind-a-long-queue.md): A write that is sent again behind a long queue takes effect twice.
- [New](bugs/new-replaced-copy-drops-a-snapshots-block.md): A replaced copy was dropped with the last good copy of a snapshot's block.
- [New](bugs/new-replaced-reader-fences-a-newcomer.md): A replaced process's read fenced a migrated guest.
- [New](bugs/new-replugged-disk-is-fenced-with-the-hook.md): With libvirt's hook, a disk that is plugged in again can still be fenced.
- [New](bugs/new-restore-names-an-empty-volume.md): `backup restore` succeeded with a volume that was all zeros.
- [New](bugs/new-restored-schedule-stops.md): A restored schedule filled its group, and a removed one could come back.
- [New](bugs/new-restored-volume-is-never-served.md): No gateway served a volume that was restored after the loss of its group's disks.
- [New](bugs/new-schedules-fill-their-group.md): Schedules filled their group with the snapshots that they spared.
- [New](bugs/new-second-restore-leaves-a-volume-shared.md): A restored volume came back shared.
- [New](bugs/new-seeds-that-still-fail.md): Four seeds of the simulator that failed.
- [New](bugs/new-serving-copy-omits-a-snapshot.md): A copy said that it served before it listed all of its snapshots.
- [New](bugs/new-short-hold-restarts-a-deadline.md): A moment's wait for a limit began a request's deadline again.
- [New](bugs/new-slow-disk-purges-a-second-volume.md): On a slow disk, more deleted volumes were purged than made room.
- [New](bugs/new-slow-migration-fences-its-guest.md): A migration whose destination was slow to prepare fenced its guest.
- [New](bugs/new-slow-sender-is-checked-in-mid-write.md): A client that took over a second to send a write could hang.
- [New](bugs/new-snapshot-gives-way-for-nothing.md): A snapshot that held nothing gave way.
- [New](bugs/new-snapshot-reader-reconnects-to-other-data.md): A reader of a snapshot reconnected to other data.
- [New](bugs/new-snapshots-do-not-give-way.md): Writes failed while an unlocked snapshot held a quarter of the disk.
- [New](bugs/new-split-stops-schedules-beside-other-snapshots.md): A split still stops schedules in a group that has many other snapshots.
- [New](bugs/new-stale-gateway-keeps-a-name-in-use.md): Two volumes could not get their names back.
- [New](bugs/new-step-back-stops-the-count.md): After a step back to 0.4.0, schedules stopped and locks outlasted their date.
- [New](bugs/new-stray-writer-waits-out-a-limited-guest.md): A stray writer at a limited guest's own gateway took its disk.
- [New](bugs/new-switchover-to-a-site-that-lacks-blocks.md): A switchover succeeded to a site that would lose a split.
- [New](bugs/new-two-gaps-in-grants.md): A lock outlived its process, and a detached host could use a claim.
- [New](bugs/new-replaced-node-answers-a-local-read.md): A node that a clone had just replaced answered a local read.
- [New](bugs/new-cloned-gateways-and-witnesses.md): Two gateways or two witnesses ran with one credential unreported.
- [New](bugs/new-two-images-of-unknown-age.md): `status` did not say which of two images of unknown age was newer.
- [New](bugs/new-undelete-gives-another-volume.md): After a restore of the catalog, `volume undelete` brought back an earlier holder of the name.
- [New](bugs/new-unread-replies-fail-a-check.md): A TCP host that left its replies unread got `EIO` for a write.
- [New](bugs/new-update-is-stuck-on-a-lost-block.md): One lost block stopped a group's backups for good.
- [New](bugs/new-wait-outlasts-a-silent-manager.md): A command went on waiting for a silent manager that another had replaced.
- [New](bugs/new-abandoned-migration-fences-the-next.md): An abandoned migration fences the next.
- [New](bugs/new-certificates-expire-unannounced.md): `status` does not warn before certificates expire.
- [New](bugs/new-dead-guest-locks-its-base.md): A dead guest's lock blocks its successor's commit.
- [New](bugs/new-guest-is-forgotten-after-an-hour.md): A guest with no volume is forgotten after an hour.
- [New](bugs/new-guest-with-a-hwuuid-is-not-recognised.md): A guest with a `<hwuuid>` did not get its claims.
- [New](bugs/new-read-only-disk-stops-a-migration.md): A read-only disk stops a migration.
- [New](bugs/new-repeated-restore-takes-another-point.md): A repeated `backup restore` took another point.
- [New](bugs/new-rollback-loses-its-turn-to-a-schedule.md): A rollback failed because a schedule took a snapshot just then.
- [New](bugs/new-simulated-nodes-run-an-old-version.md): The simulator's nodes run at version 17.
- [New](bugs/new-gateway-that-missed-the-finalising-waits-for-ever.md): A gateway that had not heard of the finalising waited for a seat for ever.
- [New](bugs/new-resync-loses-its-room-for-a-moment.md): A resync that seemed not to fit for a moment lost its room.
- [New](bugs/new-whole-image-passed-over.md): A promotion passed over a whole image that was within reach.
- [New](bugs/new-wrong-mtu-found-path-by-path.md): The paths of a link with a wrong MTU were found one after another.
