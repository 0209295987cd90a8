# The journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Each was
written when the decision was made, so its figures are of that day. The present ones are in
[docs/performance.md](../docs/performance.md).

The end of each line says whether the decision still holds. When an entry replaces another, it changes that other's line.

| Mark | Meaning |
|---|---|
| *Holds.* | The code still works this way, though later entries may have added to it. |
| **Partly replaced** | The entry that is named has changed part of the design. The rest holds. |
| **Replaced** | The code now follows the entry that is named. |
| **Did not ship.** | The design was built and left out. Most of these describe `64be1f4`, whose code and figures are those of no release. |
| *A record.* | The entry has runs or a review, and decides no design. |

The bugs have [an index of their own](bugs/README.md).

The entries also keep the words of their day. [words](words.md) maps those to the names that the code and the documents use now.

## Releases
- [features-taken-out](features-taken-out.md): what left so that a release would only fix bugs, and how to bring it back. *Holds.*

## Snapshots
- [snapshots](snapshots.md): layers that are renamed, and one instant across shards. **Partly replaced** by [snapshots-on-facts](snapshots-on-facts.md).
- [snapshots-on-facts](snapshots-on-facts.md): what gives way for space, what the shards report of a snapshot, places, and erasing the journal. *Holds.*
- [rollback-and-clones](rollback-and-clones.md): layers that branch in the store alone, and a commit in two phases among the shards. *Holds.*
- [chains-of-clones](chains-of-clones.md): a limit on the origins that a read must look through. **Did not ship.** See [features-taken-out](features-taken-out.md).
- [moving-whole-volumes](moving-whole-volumes.md): backups, restores and copies that overlap their halves. *Holds.*
- [undelete-and-locks](undelete-and-locks.md): what has to be in the log, and what the manager can keep to itself. **Partly replaced** by [snapshots-on-facts](snapshots-on-facts.md).

## A write's path
- [far-write-without-early-acknowledgement](far-write-without-early-acknowledgement.md): the far site gets a write's number first, and journals once. *Holds.*
- [writes-expire](writes-expire.md): why a write that failed can never land on top of a later one. **Partly replaced** by [contended-writes](contended-writes.md) and [restarts-are-not-felt](restarts-are-not-felt.md).
- [contended-writes](contended-writes.md): one round trip for blocks that both sites rewrite, and for reads. *Holds.*
- [reads-as-a-groups-setting](reads-as-a-groups-setting.md): the node decides, from its layout, whether a read needs its round trip. *Holds.*
- [small-writes-pass-bulk](small-writes-pass-bulk.md): keeping a journal's writes fast beside large ones. **Partly replaced** by [one-way-delay](one-way-delay.md).
- [bulk-on-a-noisy-path](bulk-on-a-noisy-path.md): telling a hiccup from a queue. **Partly replaced** by [one-way-delay](one-way-delay.md).
- [one-way-delay](one-way-delay.md): large writes that fill the link both ways, and a base that all lanes measure together. **Partly replaced** by [two-queues](two-queues.md).
- [two-queues](two-queues.md): short turns for bulk, and the queue of the link apart from that of the lanes. *Holds.*
- [four-tails](four-tails.md): why `database`, a survivor, the long cut and the stampede's test were slow. *A record.*
- [gateway-budget](gateway-budget.md): sharing a gateway's memory, so that one stalled group stops no other. *Holds.*
- [overload-without-errors](overload-without-errors.md): three reasons why requests ran out of time in a queue. **Partly replaced** by [short-queues](short-queues.md).
- [a-window-for-full-lanes](a-window-for-full-lanes.md): why a gateway keeps only 4 MiB in flight at full lanes, the remedies that gained nothing, and a flood's allowance. *Holds.*
- [haste](haste.md): a backlog gets a larger share as its deadline nears, and sends in runs. *Holds.*
- [two-lanes-for-one](two-lanes-for-one.md): second lanes for a survivor's gateway, prefetching, and why a gateway's cost did not halve. **Did not ship.**
- [listing-exports](listing-exports.md): a client that asks about every export has them looked up together. *Holds.*
- [answers-in-time](answers-in-time.md): knowing how long a request has waited, when nothing in it says so. *Holds.*
- [nbd-on-the-gateways-thread](nbd-on-the-gateways-thread.md): an NBD server with no task for each request. **Replaced** by [nbd-table](nbd-table.md).
- [nbd-table](nbd-table.md): NBD's connections in a table that the gateway's turn polls. *Holds.*
- [a-seam-for-front-ends](a-seam-for-front-ends.md): several protocols on one lane, and many payloads on their way at once. *Holds.*
- [nvme-without-sockets](nvme-without-sockets.md): NVMe/TCP as state machines, and what Linux made of them. *Holds.*
- [serving-nvme](serving-nvme.md): registered hosts, the ids and sizes of namespaces, the listener, and what it costs. *Holds.*
- [an-api-for-drivers](an-api-for-drivers.md): codes, repeats, pages, labels, an operator's hosts, and the drivers for Cinder and Proxmox. **Did not ship.** See [features-taken-out](features-taken-out.md).
- [one-task-owns-the-sockets](one-task-owns-the-sockets.md): what a hop between threads costs, and how it is avoided. **Partly replaced** by [keeping-vigil](keeping-vigil.md) and [lanes-share-threads](lanes-share-threads.md).
- [errands](errands.md): one write path for every disk, on which a lane's thread may block. *Holds.*
- [keeping-vigil](keeping-vigil.md): polling between steady writes, without robbing other threads. **Partly replaced** by [polling-through-stalls](polling-through-stalls.md).
- [slabs](slabs.md): why the data of small writes lies end to end. *Holds.*
- [the-nodes-turn](the-nodes-turn.md): no hand-overs in memory, and no long step on a node's thread. **Partly replaced** by [errands](errands.md).
- [who-goes-first](who-goes-first.md): with lanes, the tail was threads waiting for a core. *Holds.*
- [full-lanes](full-lanes.md): skew, more lanes, prefetching and handing work over, of which only an assistant for the store paid. *Holds.*
- [cuts-in-a-lane](cuts-in-a-lane.md): small savings in a node's lane, whose time goes to the kernel and to misses of the cache. *Holds.*
- [what-a-write-costs](what-a-write-costs.md): the calls, copies and stages of a write, and seven changes that were each timed within one run. *Holds.*
- [a-steady-path](a-steady-path.md): why 12,000 volumes carry less, and a copy that only serves. *Holds.*
- [half-a-turn](half-a-turn.md): slots, a leaner advance, and fetching a whole turn's state at once. *Holds.*
- [a-lone-write](a-lone-write.md): waking just before a reply or a request is due, and why quiet lanes do not share a core. *Holds.*
- [the-order-of-a-turn](the-order-of-a-turn.md): where a write's time goes under load, and the remedies that failed. *A record.*
- [polling-through-stalls](polling-through-stalls.md): why one lost time slice no longer ends the polling. *Holds.*
- [records-in-place](records-in-place.md): TLS without its own buffers, and where a lane's time goes. *Holds.*
- [how-many-lanes](how-many-lanes.md): four lanes in memory, and two on a shared disk. *Holds.*
- [fresh-memory](fresh-memory.md): the tail was page faults, not the disk. *Holds.*
- [gateway-as-a-state-machine](gateway-as-a-state-machine.md): the simulator runs the whole gateway that ships. *Holds.*
- [one-flow-control](one-flow-control.md): one flow control in place of 21 mechanisms. **Did not ship.**
- [floods-and-limits](floods-and-limits.md): a flood waits in its own sockets, and an operator's limits fail nothing. **Partly replaced** by [short-queues](short-queues.md).
- [short-queues](short-queues.md): one rule for what a flow has in flight, and how it tells noise from a queue. *Holds.*
- [relief-for-long-waits](relief-for-long-waits.md): what an overload carries, and more than an equal share for the busiest group. **Did not ship.**
- [a-convoy-at-the-pool](a-convoy-at-the-pool.md): why a survivor carried little after a backlog, and collapsed in 12,000 groups. *Holds.*
- [floods-and-storms](floods-and-storms.md): thousands of handshakes, overload, and a short window that did not ship. *Holds.*
- [lanes-in-one-process](lanes-in-one-process.md): a node runs several whole state machines behind one port. **Partly replaced** by [lanes-share-threads](lanes-share-threads.md).
- [lanes-share-threads](lanes-share-threads.md): lanes move between threads, by how many requests wait; and why the default is still four. *Holds.*
- [restarts-are-not-felt](restarts-are-not-felt.md): a gateway leaves its sockets and its drain to its next run. *Holds.*
- [gateway-lanes](gateway-lanes.md): a gateway's lanes own whole shards, and what a request costs there. **Partly replaced** by [lanes-share-threads](lanes-share-threads.md).
- [the-gateways-turn](the-gateways-turn.md): what a write costs a gateway, and which lanes are the limit. *Holds.*
- [the-gateways-ring](the-gateways-ring.md): the gateway's save as one direct append. **Partly replaced** by [one-append-for-all-lanes](one-append-for-all-lanes.md).
- [one-append-for-all-lanes](one-append-for-all-lanes.md): the lanes share that append; the journal's flag; checkpoints without a break. **Partly replaced** by [errands](errands.md).
- [using-all-cores](using-all-cores.md): nodes and gateways on several threads. **Did not ship.**
- [io-uring-or-epoll](io-uring-or-epoll.md): a gateway's sockets on io_uring. **Did not ship.**

## Who may write
- [claims-at-the-gateway](claims-at-the-gateway.md): the gateway keeps a guest's claims, and its XML has plain names. **Partly replaced** by [when-a-guest-claims](when-a-guest-claims.md).
- [fencing-writers](fencing-writers.md): how the log refuses the writes of a host that was detached or replaced. **Replaced** by [grants](grants.md).
- [no-write-without-a-grant](no-write-without-a-grant.md): plain names over TCP are read-only, and a process that is older than the records is refused. *Holds.*
- [when-a-guest-claims](when-a-guest-claims.md): what libvirt tells its hook, why a guest claims at its first request, and which saved memory is stale. **Partly replaced** by [memory-names-its-run](memory-names-its-run.md).
- [pacemaker](pacemaker.md): what a cluster is told, which layouts agree with the witness, how a fenced host returns, and how long a failover takes. **Did not ship.** See [features-taken-out](features-taken-out.md).
- [guests-come-back](guests-come-back.md): who resumes and starts guests, when that is safe, how one sees its disk grow, and what moving one in costs a database. *Holds.*
- [each-run-has-an-id](each-run-has-an-id.md): which run a plugged disk or a saved image belongs to. *Holds.*
- [marks-and-registered-hosts](marks-and-registered-hosts.md): how the log fences late writes on several paths, keeps hosts with old caches out, and holds reservations. *Holds.*
- [repeats-of-registered-hosts](repeats-of-registered-hosts.md): how the log tells an NVMe host's repeat from a new write of the same bytes, and when it cannot. *Holds.*
- [memory-names-its-run](memory-names-its-run.md): the mark that tells saved images and migrations apart, locks that name no guest, and cuts of a site without members. *Holds.*
- [pairs-of-hosts](pairs-of-hosts.md): owners, restores, members and repeats, each staged against faults and other features. *A record.*
- [grants](grants.md): the log knows a writer by a name that outlives its connections. **Partly replaced** by [seats-know-their-owners](seats-know-their-owners.md).
- [grants-remainders](grants-remainders.md): locks, a fenced guest's flush, and the losses that stay. **Partly replaced** by [seats-know-their-owners](seats-know-their-owners.md).
- [repeats-until-read](repeats-until-read.md): the log keeps a write until its reply has been read, and remembers what it forgets. *Holds.*
- [traces-of-presumed-replies](traces-of-presumed-replies.md): what the log keeps of a write whose reply it cannot know to have been read. *Holds.*
- [connecting-during-an-outage](connecting-during-an-outage.md): the manager names the size, and a grant that is issued late keeps its age. *Holds.*
- [knowing-local-processes](knowing-local-processes.md): how a gateway knows a process, and how a hypervisor claims. *Holds.*
- [grants-for-operators](grants-for-operators.md): showing holders, and refusing to delete a volume that is in use. *Holds.*
- [seats-know-their-owners](seats-know-their-owners.md): who may displace a writer, roll calls, and members that lose a split. **Partly replaced** by [memory-names-its-run](memory-names-its-run.md) and [a-lapse-is-a-fact](a-lapse-is-a-fact.md).
- [sets-of-hosts](sets-of-hosts.md): attaching whole groups, and acts in bulk. *Holds.*
- [used-space-and-maintenance](used-space-and-maintenance.md): measuring volumes off the write path, trying unused paths, and planned work. *Holds.*
- [following-the-writers](following-the-writers.md): how `--prefer auto` knows which site writes. *Holds.*
- [admissions-name-their-fences](admissions-name-their-fences.md): what lets a registered host write again, and which machine may. *Holds.*

## Storage
- [store-layout](store-layout.md): copied on write, not written in place. **Partly replaced** by [batched-index](batched-index.md).
- [encryption-at-rest](encryption-at-rest.md): keys that live in the checkpoint, and which library has a fast XTS. *Holds.*
- [checkpoints-at-scale](checkpoints-at-scale.md): what changes when a node holds terabytes, or fills up. **Partly replaced** by [batched-index](batched-index.md).
- [a-toll-for-small-writes](a-toll-for-small-writes.md): bounding a restart by its work, not its bytes. *Holds.*
- [trusting-the-disk-less](trusting-the-disk-less.md): one file rolled back or lost, and why a CRC cannot guard a host's blocks. *Holds.*
- [threads-or-io-uring](threads-or-io-uring.md): why the journal has a thread. **Partly replaced** by [errands](errands.md).
- [power-loss-as-kill](power-loss-as-kill.md): making a kill lose what was not synced, without root. **Partly replaced** by [direct-store](direct-store.md).
- [full-nodes](full-nodes.md): leaving before the disk is full, and deleting at a copy that is out. *Holds.*
- [repairs-are-checked](repairs-are-checked.md): a scrub that waits for its repairs, and keeps its place in the log. *Holds.*
- [checksums-from-the-gateway](checksums-from-the-gateway.md): one checksum from the gateway to the index. *Holds.*
- [index-pages-twice](index-pages-twice.md): a second copy of every page, and what it costs. *Holds.*
- [batched-index](batched-index.md): entries wait in memory and in spills, and how snapshots fit the format. *Holds.*
- [direct-store](direct-store.md): the store without the page cache, and what that costs reads. **Partly replaced** by [one-disk-path](one-disk-path.md).
- [steady-checkpoints](steady-checkpoints.md): spreading a checkpoint's writes, and what the tail on one disk really is. *Holds.*
- [cheaper-checkpoints](cheaper-checkpoints.md): where a checkpoint's time goes, why one copy of each block stays, and how the state is encoded once. *Holds.*
- [large-writes-once](large-writes-once.md): writing large payloads straight into the store. **Did not ship.**
- [aged-and-large](aged-and-large.md): an aged store and one of 50 TB, in a whole lab. *A record.*
- [yielding-the-disk](yielding-the-disk.md): remedies for the p99 of an aged store, a large one and a cold resync, of which one was kept. *Holds.*
- [the-tail-on-one-disk](the-tail-on-one-disk.md): ways to make checkpoints yield, lanes that sync in rounds, and what writing once would gain. *A record.*
- [the-disk-is-full-of-work](the-disk-is-full-of-work.md): the same disk with 12,000 volumes, by stage and in traces, and why the targets are missed. *A record.*
- [one-disk-path](one-disk-path.md): one way to queue I/O, which the fault tests reach; whose folder it is; scrubbing the maps. *Holds.*
- [formats](formats.md): pinning the formats, and opening what 0.3 stored. **Partly replaced** by [records-gain-fields](records-gain-fields.md).
- [rolling-upgrades](rolling-upgrades.md): one version for everything, and a test that needs no old build. **Partly replaced** by [records-gain-fields](records-gain-fields.md).
- [records-gain-fields](records-gain-fields.md): a tagged encoding beside postcard, and version 19 as the floor. *Holds.*
- [an-aged-store](an-aged-store.md): the store's design, chosen again on an aged store. **Did not ship.**

## Membership and scale
- [membership-by-reports](membership-by-reports.md): members report, and the witness chooses. *Holds.*
- [two-faults](two-faults.md): going on without the witness and one node, and the three things that no design can do. *Holds.*
- [lanes-together](lanes-together.md): keeping a group on the lanes of one disk as safe as one shard. *Holds.*
- [crossed-shards](crossed-shards.md): going on when each site has lost a different shard. *Holds.*
- [any-member-serves](any-member-serves.md): why a site no longer depends on its lead. *Holds.*
- [holds-and-handovers](holds-and-handovers.md): why a clean stop keeps no hosts out. *Holds.*
- [damage-is-remembered](damage-is-remembered.md): two ways in which a log that had lost writes came to look whole. *Holds.*
- [promotion-as-previewed](promotion-as-previewed.md): an order that names its images, and a hold on hosts that the configuration carries. *Holds.*
- [writing-back](writing-back.md): saved sectors return as a repair, and not as a write. *Holds.*
- [older-images](older-images.md): promoting what is older than the split, and saying so first. **Partly replaced** by [promotion-as-previewed](promotion-as-previewed.md).
- [one-trip-at-a-survivor](one-trip-at-a-survivor.md): pipelined positions, the witness's ring, and why a node without a copy cannot record. *Holds.*
- [a-steady-survivor](a-steady-survivor.md): what limits a survivor, faults at 70% of the most, and two remedies that were not measured. **Did not ship.**
- [stampede](stampede.md): deciding 12,000 groups at once. *Holds.*
- [witness-lanes](witness-lanes.md): a witness on several threads, 48,000 shards at a cut, and a survivor at 250,000. *Holds.*
- [slow-or-dead](slow-or-dead.md): starved nodes, and nodes that keep freezing. *Holds.*
- [a-lab-of-a-thousand](a-lab-of-a-thousand.md): a link with one listener, cheaper keys, and 1,000 nodes on one machine. *Holds.*
- [a-thousand-nodes](a-thousand-nodes.md): what the witness and the manager need for a large fleet. *Holds.*
- [quiet-connections](quiet-connections.md): heartbeats only where something depends on them, rounds that keep their rate, and paced redialling. **Partly replaced** by [fewer-wake-ups](fewer-wake-ups.md) and [a-lapse-is-a-fact](a-lapse-is-a-fact.md).
- [fewer-wake-ups](fewer-wake-ups.md): heartbeats that wake nobody, late acknowledgements among four members, and how far 1,000 nodes get. *Holds.*
- [a-lapse-is-a-fact](a-lapse-is-a-fact.md): how a gateway knows that it was cut off with its site, however briefly. **Replaced** from version 21 on by [a-split-is-judged-at-the-loss](a-split-is-judged-at-the-loss.md).
- [a-split-is-judged-at-the-loss](a-split-is-judged-at-the-loss.md): the muster, which clears a shared volume's member only by proof. *Holds.*
- [rehearsals](rehearsals.md): testing a path with large messages before a failover needs it. *Holds.*
- [a-heal-on-a-full-machine](a-heal-on-a-full-machine.md): why a heal filled a large fleet's cores; spare recorders, and larger chunks for starved nodes. *Holds.*
- [idle-wake-ups](idle-wake-ups.md): what an idle node wakes for, and why it still beats ten times a second. **Partly replaced** by [quiet-connections](quiet-connections.md) and [fewer-wake-ups](fewer-wake-ups.md).
- [waiting-when-unsure](waiting-when-unsure.md): a witness that has restarted waits until somebody vouches for it. *Holds.*

## Resync
- [blocks-not-regions](blocks-not-regions.md): what the survivor remembers. *Holds.*
- [zeros-apart-from-data](zeros-apart-from-data.md): why a trim neither holds writes up nor needs room. *Holds.*
- [staging-not-undo](staging-not-undo.md): keeping a joiner's old image whole. *Holds.*
- [mirroring-late](mirroring-late.md): when live writes begin to cross again. *Holds.*
- [milestones](milestones.md): why a count of chunks is not enough to resume from. *Holds.*
- [freeze-and-seal](freeze-and-seal.md): how a resync ends while writes go on. *Holds.*
- [pacing-resync](pacing-resync.md): yielding to live writes, by delay. *Holds.*
- [shards-in-convoy](shards-in-convoy.md): keeping a group's shards together, so that none copies in vain. *Holds.*
- [lulls](lulls.md): telling a queue from delays that wander. *Holds.*
- [sharing-the-resync-cap](sharing-the-resync-cap.md): one cap among many nodes. *Holds.*
- [a-dead-disk](a-dead-disk.md): why a survivor keeps going to the witness although the other site has spare nodes. **Did not ship.**
- [one-turn-for-each-group](one-turn-for-each-group.md): who resyncs next, the orders that were compared, and giving staged room back. *Holds.*
- [the-long-cut](the-long-cut.md): why the way back took 2.6 times the least, and the remedies that were measured. *Holds.*
- [a-share-for-resync](a-share-for-resync.md): slowing hosts evenly, and estimating the way back. *Holds.*
- [deep-reads](deep-reads.md): many reads in flight, a joiner with no data, and the long cut as a whole. **Partly replaced** by [one-disk-path](one-disk-path.md).
- [rot-and-resync](rot-and-resync.md): not passing a rotten block on. *Holds.*
- [what-the-joiner-had](what-the-joiner-had.md): one record of the unwritten sectors, which no resync resets. *Holds.*
- [given-up-extents](given-up-extents.md): where an ex-survivor's writes go after a promotion. *Holds.*

## Connections and trust
- [joining](joining.md): a token that is a credential, and addresses that no catalog holds. *Holds.*
- [mutual-tls](mutual-tls.md): what a certificate says, and what TLS costs a write. *Holds.*
- [rotating-credentials](rotating-credentials.md): a new authority without a restart. *Holds.*
- [three-way-handshake](three-way-handshake.md): why an old hello cannot replace a live connection. *Holds.*
- [evicting-handshakes](evicting-handshakes.md): idle sockets lock nobody out. *Holds.*
- [patience-for-handshakes](patience-for-handshakes.md): the livelock that a short timeout caused. *Holds.*
- [spare-beats](spare-beats.md): why two lost packets no longer split a group. *Holds.*
- [lost-packets-and-pauses](lost-packets-and-pauses.md): the settings of TCP that keep a lost packet or a pause from delaying a write. *Holds.*
- [blips](blips.md): a second's silence, and why it used to give errors. *Holds.*
- [hanging-up](hanging-up.md): closing connections that no shard needs. *Holds.*
- [compressing-the-link](compressing-the-link.md): LZ4, only while it pays. *Holds.*

## The manager, and operators
- [pairs-of-operations](pairs-of-operations.md): snapshots, promotions, commands and credentials, each staged beside a fault. *A record.*
- [pairs-of-0.5](pairs-of-0.5.md): encryption, NVMe, births, moves for space and copies, each staged beside faults and the others. *A record.*
- [late-commands](late-commands.md): tickets, settling, and a rollback that is dated by its logs. *Holds.*
- [roles-and-audit](roles-and-audit.md): one layer around all routes, and a limit that lies in the certificate. *Holds.*
- [manager-exchange](manager-exchange.md): one call carries a role's reports and its orders. *Holds.*
- [nodes-outrank-the-catalog](nodes-outrank-the-catalog.md): why an old or edited catalog can undo nothing. *Holds.*
- [cancelling-moves](cancelling-moves.md): when a node that is being replaced gets its seat back. *Holds.*
- [catalog-deletes-only-by-tombstone](catalog-deletes-only-by-tombstone.md): why an old catalog harms nothing. *Holds.*
- [what-a-gateway-reaches](what-a-gateway-reaches.md): passes, by which the nodes hold a gateway to its attachments with no manager and no list. *Holds.*
- [group-keys](group-keys.md): how a witness with an empty disk knows which nodes to believe. *Holds.*
- [refusing-removed-nodes](refusing-removed-nodes.md): revocation that outlasts the manager and an old catalog. *Holds.*
- [catalog-on-etcd](catalog-on-etcd.md): one active manager of several, and a log in etcd. *Holds.*
- [status-names-causes](status-names-causes.md): one cut link, not 12,000 sick groups. *Holds.*
- [console-asks-for-a-page](console-asks-for-a-page.md): a live view that does not slow the manager. **Partly replaced** by [a-console-that-answers](a-console-that-answers.md).
- [a-console-that-answers](a-console-that-answers.md): a page that cannot look live when it is old, changes through the relay, and metrics that keep a group's slow moments. **Partly replaced** by [features-taken-out](features-taken-out.md).
- [counting-on-the-write-path](counting-on-the-write-path.md): metrics that share no memory. *Holds.*
- [openapi-from-the-routes](openapi-from-the-routes.md): a document that cannot drift. *Holds.*
- [unheard-nodes](unheard-nodes.md): a node that has not been heard is never spare. *Holds.*
- [moving-for-space](moving-for-space.md): moving copies off nodes that fill, rebuilding one that has no room, and spreading a group. *Holds.*
- [born-at-one-site](born-at-one-site.md): creating groups while a site is down. *Holds.*
- [load-balancing](load-balancing.md): moving copies off hot nodes and lanes. *Holds.*
- [groups-on-lanes](groups-on-lanes.md): how groups are placed on lanes, while operators see only nodes. *Holds.*
- [spreading-an-upgraded-node](spreading-an-upgraded-node.md): how the groups of 0.3 come to use all lanes. *Holds.*

## Being sure
- [fault-model](fault-model.md): an attempt to refute each loss that was called a limit, and the two that it ended. *Holds.*
- [what-erases-data](what-erases-data.md): every place that erases stored data, with the evidence that it acts on. *Holds.*
- [simulator-checks](simulator-checks.md): judging a run in milliseconds, and what a million seeds found. *Holds.*
- [a-million-seeds](a-million-seeds.md): the campaign for 0.4, a faster simulator, and two stricter checks. *A record.*
- [checking-membership](checking-membership.md): every interleaving of the real code, within bounds. *Holds.*
- [audit-checks-a-record](audit-checks-a-record.md): linearizability from outside, without a search. *Holds.*
- [testing-the-claims](testing-the-claims.md): destroying a site whenever `status` or `doctor` allows it. *Holds.*
- [separate-machines](separate-machines.md): the audit with real losses of power. *A record.*
- [lanes-on-separate-machines](lanes-on-separate-machines.md): the whole peak, with the load and the mirror on machines of their own. *A record.*
- [the-peak-of-0.5-on-separate-machines](the-peak-of-0.5-on-separate-machines.md): the same question, once hot groups spread by themselves. *A record.*
- [fuzzing-the-decoders](fuzzing-the-decoders.md): getting past checksums and magic numbers. *Holds.*
- [guests-for-tests](guests-for-tests.md): QEMU and PostgreSQL, unpacked and not installed. *Holds.*
- [lab-processes](lab-processes.md): how the lab keeps track of processes and ports. **Partly replaced** by [a-lab-of-a-thousand](a-lab-of-a-thousand.md).
- [one-pool-for-tests](one-pool-for-tests.md): how the tests are scheduled, and the one scripted cluster. **Partly replaced** by [a-quicker-suite](a-quicker-suite.md).
- [a-manual-by-task](a-manual-by-task.md): what the manual says, what it leaves to the developers' pages, and how both are checked. *Holds.*
- [a-quicker-suite](a-quicker-suite.md): where the suite's time went, and the scripts that could not fail. *Holds.*
- [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md): five such tests were all right, and what a search for more found. *A record.*
- [the-fixes-of-version-21-under-test](the-fixes-of-version-21-under-test.md): what independent tests and reviews found, and the speed beside `342a106d`. *A record.*
- [audit-results](audit-results.md): every run of the audit and of the promise check. *A record.*
- [checks-of-0.5](checks-of-0.5.md): the package, an upgrade under real guests, old releases' data and the heavy tests, with the two bugs that they found. *A record.*
- [promises-results](promises-results.md): runs of the simulator, and stalls, up to 0.3. *A record.*
- [known-issues-ended-in-0.4](known-issues-ended-in-0.4.md): which known issues of 0.3 are gone, and why. *A record.*

## Measuring
- [what-the-fixes-of-0.4-cost](what-the-fixes-of-0.4-cost.md): `peak` and `survivor`, against the release. *A record.*
- [leads-of-two-seeds-and-three-scenarios](leads-of-two-seeds-and-three-scenarios.md): what became of five failures that were each seen once. *A record.*
- [guards-of-older-bugs](guards-of-older-bugs.md): the tests for bugs whose first scripts no longer run. *A record.*
- [the-first-version](the-first-version.md): the figures that later ones are compared with. *A record.*
- [link-timing](link-timing.md): an emulated link that keeps time to 0.1 ms. **Partly replaced** by [a-lab-that-polls](a-lab-that-polls.md).
- [a-lab-that-polls](a-lab-that-polls.md): the link on threads that hand nothing over, and a faster floor. *Holds.*
- [a-lab-that-wakes-less](a-lab-that-wakes-less.md): a link, a generator and a floor that take fewer cores. *Holds.*
- [open-loop-pacing](open-loop-pacing.md): pacing the load, and what the floor is. *Holds.*
- [verifying-every-read](verifying-every-read.md): checking answers at full speed. *Holds.*
- [the-main-job-on-lanes](the-main-job-on-lanes.md): every profile on lanes, with the cores that the hypervisor took. *A record.*
- [baseline-of-the-main-job](baseline-of-the-main-job.md): 0.3's data path under a large site's traffic. *A record.*
- [benchmark-profiles](benchmark-profiles.md): a benchmark with a large site's traffic. Its profiles came back in 0.4. **Did not ship.**
- [where-the-time-goes](where-the-time-goes.md): the main job at full size, beside its limits, by role and by stage. *A record.*
- [a-cheaper-load](a-cheaper-load.md): the generator naps while the server is far behind. *Holds.*
- [a-floor-at-full-size](a-floor-at-full-size.md): a link and a floor with more connections than one process may have. *Holds.*
- [time-by-stage](time-by-stage.md): a write's time by stage. *Holds.*
- [peak-on-separate-machines](peak-on-separate-machines.md): the peak with several threads, one flow control and load balancing. **Did not ship.**
- [refused-write-path-work](refused-write-path-work.md): the work on the write path that was left out of 0.3. *A record.*
- [the-runs-of-0.4](the-runs-of-0.4.md): every figure that 0.4 published, beside 0.3 and the first version. *A record.*
- [performance-results](performance-results.md): speed up to 0.3, and what its fixes cost. *A record.*
- [resync-results](resync-results.md): the targets of resync, as measured for 0.2. *A record.*
- [scale-results](scale-results.md): 100 machines, and 1,034 nodes. *A record.*
