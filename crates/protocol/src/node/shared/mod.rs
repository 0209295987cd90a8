//! The state that all of a node's replicas share, and the context through which each reaches it.

mod admission;
mod bulk_window;
mod calendar;
mod clients;
mod journal;
mod passes;
mod requests;
mod vigil;

use std::collections::BTreeMap;

use self::admission::WriteAdmission;
use self::clients::Routing;
pub(super) use self::clients::{Caller, Clients, Sender};
use self::journal::Journal;
pub(super) use self::requests::Written;
use self::requests::{DivergedSaves, Queries};
use self::vigil::Vigil;
use super::durable_state::{DurableReplica, Record, Step};
use super::replica::Purpose;
use super::resync::{Diverged, Scheduler};
use super::slots::{Slot, SlotQueue};
use super::{NodeOptions, NodeOutput};
use crate::connections::Connections;
use crate::pace::{DiskVerdict, Pauses};
use crate::timers::Timers;
use crate::types::config::Config;
use crate::types::ids::{
    GroupId, Incarnation, Lsn, NodeId, Peer, ShardIndex, Site, VolumeId, WitnessId,
};
use crate::types::layout::ResyncLimit;
use crate::types::resync::Attempt;
use crate::types::store::{Asker, Change, Query};
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::rng::Rng;
use crate::wire::message::{GroupMessage, Reply, ViewNonce};

/// The parts of a node that do not belong to any one replica.
pub(super) struct Shared {
    // Identity.
    pub(super) id: NodeId,
    pub(super) incarnation: Incarnation,
    pub(super) rng: Rng,
    view_nonces: u64,
    /// The latest version that the driver has said is in force.
    pub(super) in_force: Version,
    pub(super) calendar: calendar::Calendar,

    // Other processes.
    pub(super) connections: Connections,
    pub(super) witnesses: Vec<WitnessId>,
    pub(super) vigil: Vigil,
    pub(super) records_at_siblings: bool,
    /// The nodes that have held a replica of one of this node's shards since it started.
    pub(super) partners: BTreeMap<NodeId, Site>,
    pub(super) clients: Clients,
    pub(super) passes: passes::Passes,

    // The disk and the driver.
    pub(super) journal: Journal,
    /// A buffer for the changes that one step makes to the store, kept to avoid allocation.
    changes: Vec<Change>,
    pub(super) queries: Queries,
    pub(super) diverged_saves: DivergedSaves,
    pub(super) space: DiskSpace,
    /// The verdict on the journal's pace, as of the last tick.
    pub(super) disk: DiskVerdict,
    pub(super) pauses: Pauses,
    /// Whether it serves from a file that a restart would not find.
    pub(super) has_lost_file: bool,
    /// The outputs for the next poll, other than those of the journal.
    pub(super) outputs: Vec<NodeOutput>,

    // Which replica runs next.
    /// The replicas to advance at the next poll.
    pub(super) touched: SlotQueue,
    pub(super) timers: Timers,
    /// When the next step of the background scrub is due, for each shard that this node sequences.
    pub(super) scrubs: Timers,
    pub(super) writes: WriteAdmission,
    pub(super) resync: Scheduler,
}

/// How much of the node's disk is free, as the driver last reported.
#[derive(Default)]
pub(super) struct DiskSpace {
    pub(super) nearly_full: bool,
    /// Until then a nearly full node has writes wait, since the manager is about to make room.
    pub(super) room_expected_by: Instant,
    pub(super) full: bool,
    /// The bytes that resyncs may use for staging, once the driver has said.
    pub(super) free: Option<u64>,
}

impl DiskSpace {
    pub(super) fn free(&self) -> u64 {
        self.free.unwrap_or(u64::MAX)
    }
}

impl Shared {
    pub(super) fn new(
        options: &NodeOptions,
        limit: ResyncLimit,
        last: Lsn,
        now: Instant,
    ) -> Shared {
        let incarnation = Incarnation(Rng::new(options.seed).next_u32());
        let mut rng = Rng::new(options.seed ^ u64::from(options.id.lane().0) << u32::BITS);
        // The first lane's first number is the incarnation.
        rng.next_u32();
        let mut connections = Connections::new(now);
        connections.choose_phase(options.seed);
        let mut witnesses = options.witnesses.clone();
        witnesses.sort();
        for witness in &witnesses {
            connections.dial_calmly(now, Peer::Witness(*witness));
        }
        Shared {
            id: options.id,
            has_lost_file: false,
            calendar: Default::default(),
            incarnation,
            rng,
            view_nonces: 0,
            in_force: Version::FIRST,
            connections,
            witnesses,
            vigil: Vigil::default(),
            records_at_siblings: false,
            partners: BTreeMap::new(),
            clients: Clients::default(),
            passes: Default::default(),
            journal: Journal::new(last),
            changes: Vec::new(),
            queries: Queries::new(),
            diverged_saves: DivergedSaves::new(),
            space: DiskSpace::default(),
            disk: DiskVerdict::default(),
            pauses: Pauses::default(),
            outputs: Vec::new(),
            touched: SlotQueue::default(),
            timers: Timers::default(),
            scrubs: Timers::default(),
            writes: WriteAdmission::new(),
            resync: Scheduler::new(now, limit),
        }
    }

    pub(super) fn new_view_nonce(&mut self) -> ViewNonce {
        self.view_nonces += 1;
        ViewNonce { incarnation: self.incarnation, serial: self.view_nonces }
    }

    /// Counts that grow with whatever a replica sends, records or asks for within a poll.
    pub(super) fn work_done(&self) -> [usize; 3] {
        [self.connections.unflushed(), self.journal.unflushed(), self.outputs.len()]
    }

    pub(super) fn reaches_a_witness(&self) -> bool {
        self.witnesses.iter().any(|witness| self.connections.is_up(Peer::Witness(*witness)))
    }

    /// Whether large messages pass between this node and a witness, and between it and a gateway of
    /// its own `site` if it has had one. Each of those peers is pinged, unless an earlier one passes.
    pub(super) fn passes_pings(&mut self, now: Instant, site: Site) -> bool {
        let mut passes = |peer| self.connections.passes_ping(now, peer);
        let witness = self.witnesses.iter().copied().map(Peer::Witness).any(&mut passes);
        let gateway = self.clients.at(site).is_none_or(|it| it.map(Peer::Gateway).any(passes));
        witness && gateway
    }

    pub(super) fn handle_synced(&mut self, lsn: Lsn) {
        self.journal.handle_synced(lsn);
        while let Some(slot) = self.journal.pop_synced_waiter() {
            self.touched.push(slot);
        }
    }

    pub(super) fn hears_a_node_at(&self, site: Site) -> bool {
        self.partners
            .iter()
            .any(|(node, at)| *at == site && self.connections.is_heard(Peer::Node(*node)))
    }

    /// Asks the driver to save diverged blocks. The export of `attempt` is told when it has.
    pub(super) fn save_diverged(&mut self, attempt: Attempt, diverged: Diverged) {
        let id = self.diverged_saves.begin(diverged.group, attempt);
        self.outputs.push(NodeOutput::GiveUp(id, diverged));
    }

    /// Tells each gateway that watches `group` its route, if that has changed.
    pub(super) fn announce_routes(
        &mut self,
        group: GroupId,
        shard: Option<ShardIndex>,
        route: impl Fn(Site) -> Routing,
    ) {
        if shard.is_some() {
            for gateway in self.passes.take_unchecked(group) {
                self.connections.send(Peer::Gateway(gateway), group, GroupMessage::Repeat);
            }
        }
        for (gateway, (route, absence)) in self.clients.reroute(group, route) {
            self.connections.send(
                Peer::Gateway(gateway),
                group,
                GroupMessage::Route(route, absence, shard),
            );
        }
    }
}

/// The context in which one replica acts: the time, its durable state and the node's shared state.
pub(super) struct Cx<'a> {
    pub(super) now: Instant,
    pub(super) group: GroupId,
    pub(super) slot: Slot,
    pub(super) durable: &'a mut DurableReplica,
    pub(super) shared: &'a mut Shared,
}

impl Cx<'_> {
    /// Applies a step to the durable state in memory, and queues it for the journal.
    #[inline]
    pub(super) fn record(&mut self, step: Step) -> Lsn {
        self.durable.check(&step).expect("recovery would refuse this record");
        self.durable.apply(&step, &mut self.shared.changes);
        if !self.shared.changes.is_empty() {
            self.shared.queries.note_changes(&self.shared.changes);
        }
        self.shared.journal.append(Record::Step(self.group, step), &mut self.shared.changes)
    }

    /// Like [`Cx::record`], and advances the replica once the step is durable.
    #[inline]
    pub(super) fn record_and_wait(&mut self, step: Step) -> Lsn {
        let lsn = self.record(step);
        self.shared.journal.add_waiter(lsn, self.slot);
        lsn
    }

    pub(super) fn is_synced(&self, lsn: Lsn) -> bool {
        self.shared.journal.is_synced(lsn)
    }

    /// Sends a query to the store. The answer reflects every step recorded so far.
    pub(super) fn query(&mut self, query: Query<VolumeId>, purpose: Purpose) {
        let asker = match purpose {
            Purpose::Client(..) => Asker::Host,
            Purpose::DivergedExport(_) | Purpose::BlockSearch(_) => Asker::Export,
            Purpose::Source(..) | Purpose::LayerSearch(_) => Asker::Source,
            _ if matches!(query, Query::SplitsShared { .. }) => Asker::Host,
            _ if purpose.begins_verify() => Asker::Verify,
            _ if purpose.is_scrub_step() => Asker::Scrub,
            _ => Asker::Node,
        };
        let id = self.shared.queries.begin(self.group, purpose);
        self.shared.journal.query(id, query.in_group(self.group), asker);
    }

    #[inline]
    pub(super) fn send(&mut self, node: NodeId, message: GroupMessage) {
        self.shared.connections.send(Peer::Node(node), self.group, message);
    }

    #[inline]
    pub(super) fn reply(&mut self, caller: Caller, reply: Reply) {
        if self.shared.clients.is_current(caller) {
            let message = GroupMessage::Reply(caller.id, reply, caller.times);
            self.shared.connections.send(Peer::Gateway(caller.gateway), self.group, message);
        }
    }

    pub(super) fn wake_at(&mut self, at: Instant) {
        self.shared.timers.set(self.group, at);
    }

    /// Whether `deadline` has passed. If not, the replica is woken when it does.
    pub(super) fn has_passed(&mut self, deadline: Instant) -> bool {
        if self.now < deadline {
            self.wake_at(deadline);
        }
        self.now >= deadline
    }

    /// The active configuration, if this replica is a member of it.
    pub(super) fn membership(&self) -> Option<&Config> {
        self.durable.acceptor.membership()
    }
}
