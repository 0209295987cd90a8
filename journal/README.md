# The journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Each was
written when the decision was made, so its figures are of that day. The measurements of earlier releases are [here too](#results-of-earlier-releases).
What is true of the present code is in [docs/](../docs).

The entries also keep the words of their day. [words](words.md) maps those to the names that the code and the documents use now.

## A write's path
- [far-write-without-early-acknowledgement](far-write-without-early-acknowledgement.md): the far site gets a write's number first, and journals once.
- [writes-expire](writes-expire.md): why a write that failed can never land on top of a later one.
- [fencing-writers](fencing-writers.md): how the log refuses the writes of a host that was detached or replaced.
- [time-by-stage](time-by-stage.md): how a write's latency is divided into stages, without clocks that agree.
- [one-flow-control](one-flow-control.md): one budget, one fair queue and one window. It replaces the mechanisms of the next five entries.
- [small-writes-pass-bulk](small-writes-pass-bulk.md): keeping a journal's writes fast beside large ones.
- [bulk-on-a-noisy-path](bulk-on-a-noisy-path.md): telling a hiccup from a queue.
- [gateway-budget](gateway-budget.md): sharing a gateway's memory, so that one stalled group stops no other.
- [overload-without-errors](overload-without-errors.md): three reasons why requests ran out of time in a queue.
- [answers-in-time](answers-in-time.md): knowing how long a request has waited, when nothing in it says so.
- [nbd-on-the-gateways-thread](nbd-on-the-gateways-thread.md): an NBD server with no task for each request.
- [one-task-owns-the-sockets](one-task-owns-the-sockets.md): what a hop between threads costs, and how it is avoided.
- [io-uring-or-epoll](io-uring-or-epoll.md): why a gateway's sockets stay on epoll, and what an NBD request costs.
- [keeping-vigil](keeping-vigil.md): polling between steady writes, without robbing other threads.
- [using-all-cores](using-all-cores.md): four ways to give a node and a gateway more cores.
- [peak-on-separate-machines](peak-on-separate-machines.md): why the peak still collapses on 24 small machines.
- [slabs](slabs.md): why the data of small writes lies end to end.
- [fresh-memory](fresh-memory.md): the tail was page faults, not the disk.

## Storage
- [store-layout](store-layout.md): copied on write, not written in place.
- [checkpoints-at-scale](checkpoints-at-scale.md): what changes when a node holds terabytes, or fills up.
- [an-aged-store](an-aged-store.md): filling gaps against cleaning a log, and batching changes to the index.
- [a-toll-for-small-writes](a-toll-for-small-writes.md): bounding a restart by its work, not its bytes.
- [trusting-the-disk-less](trusting-the-disk-less.md): one file rolled back or lost, and why a CRC cannot guard a host's blocks.
- [threads-or-io-uring](threads-or-io-uring.md): why the journal has a thread.
- [power-loss-as-kill](power-loss-as-kill.md): making a kill lose what was not synced, without root.
- [full-nodes](full-nodes.md): leaving before the disk is full, and deleting at a copy that is out.
- [repairs-are-checked](repairs-are-checked.md): a scrub that waits for its repairs, and keeps its place in the log.

## Membership and scale
- [membership-by-reports](membership-by-reports.md): members report, and the witness chooses.
- [two-faults](two-faults.md): going on without the witness and one node, and the three things that no design can do.
- [crossed-shards](crossed-shards.md): going on when each site has lost a different shard.
- [any-member-serves](any-member-serves.md): why a site no longer depends on its lead.
- [holds-and-handovers](holds-and-handovers.md): why a clean stop keeps no hosts out.
- [damage-is-remembered](damage-is-remembered.md): two ways in which a log that had lost writes came to look whole.
- [older-images](older-images.md): promoting what is older than the split, and saying so first.
- [stampede](stampede.md): deciding 12,000 groups at once.
- [a-thousand-nodes](a-thousand-nodes.md): what the witness and the manager need for a large fleet.
- [idle-wake-ups](idle-wake-ups.md): what an idle node wakes for.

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
- [rot-and-resync](rot-and-resync.md): not passing a rotten block on.
- [given-up-extents](given-up-extents.md): where an ex-survivor's writes go after a promotion.

## Connections and trust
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
- [manager-exchange](manager-exchange.md): one call carries a role's reports and its orders.
- [nodes-outrank-the-catalog](nodes-outrank-the-catalog.md): why an old or edited catalog can undo nothing.
- [load-balancing](load-balancing.md): counting traffic, which copies leave a hot node, and how a live shard could be split.
- [cancelling-moves](cancelling-moves.md): when a node that is being replaced gets its seat back.
- [catalog-deletes-only-by-tombstone](catalog-deletes-only-by-tombstone.md): why an old catalog harms nothing.
- [group-keys](group-keys.md): how a witness with an empty disk knows which nodes to believe.
- [refusing-removed-nodes](refusing-removed-nodes.md): revocation that outlasts the manager and an old catalog.
- [catalog-on-etcd](catalog-on-etcd.md): one active manager of several, and a log in etcd.
- [status-names-causes](status-names-causes.md): one cut link, not 12,000 sick groups.
- [console-asks-for-a-page](console-asks-for-a-page.md): a live view that does not slow the manager.
- [counting-on-the-write-path](counting-on-the-write-path.md): metrics that share no memory.
- [openapi-from-the-routes](openapi-from-the-routes.md): a document that cannot drift.

## Being sure
- [simulator-checks](simulator-checks.md): judging a run in milliseconds, and what a million seeds found.
- [checking-membership](checking-membership.md): every interleaving of the real code, within bounds.
- [assertions](assertions.md): which invariants are asserted in release builds, and one state for a disk.
- [transcripts](transcripts.md): recorded scripts that show the protocol message by message.
- [audit-checks-a-record](audit-checks-a-record.md): linearizability from outside, without a search.
- [separate-machines](separate-machines.md): the audit with real losses of power.
- [fuzzing-the-decoders](fuzzing-the-decoders.md): getting past checksums and magic numbers.
- [guests-for-tests](guests-for-tests.md): QEMU and PostgreSQL, unpacked and not installed.
- [lab-processes](lab-processes.md): how the lab keeps track of processes and ports.

## Measuring
- [the-first-version](the-first-version.md): the figures that later ones are compared with.
- [link-timing](link-timing.md): an emulated link that keeps time to 0.1 ms.
- [open-loop-pacing](open-loop-pacing.md): pacing the load, and what the floor is.
- [benchmark-profiles](benchmark-profiles.md): a large site's traffic, as one seeded plan.
- [verifying-every-read](verifying-every-read.md): checking answers at full speed.

## Results of earlier releases
- [performance-results](performance-results.md): latency and throughput before 0.3, on one machine and on many.
- [scale-results](scale-results.md): the runs on 100 machines and with 1,034 nodes, and 12,000 volumes on one machine.
- [resync-results](resync-results.md): how fast resync was, and how much it copied.
- [audit-results](audit-results.md): the audit's runs before 0.3, its overloads, its findings and the stalls that it measured.
