//! What a node's replicas share.

mod bulk_window;
mod clients;
mod journal;

use std::collections::{BTreeMap, VecDeque};

use self::bulk_window::BulkWindow;
pub(super) use self::clients::{Caller, Clients};
use self::journal::Journal;
use super::durable_state::{DurableReplica, Record, Step};
use super::replica::Purpose;
use super::resync::{Diverged, QuiesceLimiter, Scheduler, SpaceReservations};
use super::{GiveUpId, NodeOptions, NodeOutput};
use crate::connections::Connections;
use crate::types::class::Class;
use crate::types::config::Config;
use crate::types::ids::{GroupId, Incarnation, Lsn, NodeId, Peer, Site, WitnessId};
use crate::types::layout::ResyncLimit;
use crate::types::store::{Asker, Change, Query, QueryId};
use crate::types::time::Instant;
use crate::util::ready_queue::ReadyQueue;
use crate::util::rng::Rng;
use crate::util::timers::Timers;
use crate::window::Window;
use crate::wire::message::{Attempt, GroupMessage, Reply, Route, ViewNonce};

pub(super) struct Shared {
    pub(super) id: NodeId,
    pub(super) incarnation: Incarnation,
    pub(super) witnesses: Vec<WitnessId>,
    pub(super) rng: Rng,
    pub(super) connections: Connections,
    /// The nodes that this run has shared a shard with.
    pub(super) partners: BTreeMap<NodeId, Site>,
    pub(super) journal: Journal,
    pub(super) clients: Clients,
    pub(super) timers: Timers,
    /// When the next step of the background scrub is due, for each shard that this node sequences.
    pub(super) scrubs: Timers,
    /// Replicas to advance at the next poll.
    pub(super) touched: ReadyQueue<GroupId>,
    /// Uncommitted bytes that this node has admitted, and the replicas that want to add some.
    pub(super) write_window: Window,
    pub(super) bulk_window: BulkWindow,
    pub(super) writers: [ReadyQueue<GroupId>; 2],
    pub(super) resync: Scheduler,
    pub(super) quiesce_limiter: QuiesceLimiter,
    /// The space that staging may take.
    pub(super) room: SpaceReservations,
    pub(super) nearly_full: bool,
    pub(super) full: bool,
    /// What has been given up and not yet saved, and the outputs that ask for that.
    pub(super) giving_up: VecDeque<(GiveUpId, GroupId, Attempt)>,
    last_give_up: GiveUpId,
    pub(super) outputs: Vec<NodeOutput>,
    pub(super) queries: BTreeMap<QueryId, (GroupId, Purpose)>,
    last_query: QueryId,
    view_nonces: u64,
    after_sync: VecDeque<(Lsn, GroupId)>,
    changes: Vec<Change>,
}

impl Shared {
    pub(super) fn new(
        options: &NodeOptions,
        limit: ResyncLimit,
        last: Lsn,
        now: Instant,
    ) -> Shared {
        let mut rng = Rng::new(options.seed);
        let mut connections = Connections::new(now);
        let mut witnesses = options.witnesses.clone();
        witnesses.sort();
        for witness in &witnesses {
            connections.dial(now, Peer::Witness(*witness));
        }
        Shared {
            id: options.id,
            incarnation: Incarnation(rng.next_u32()),
            witnesses,
            rng,
            connections,
            partners: BTreeMap::new(),
            journal: Journal::new(last),
            clients: Clients::default(),
            timers: Timers::default(),
            scrubs: Timers::default(),
            touched: ReadyQueue::default(),
            write_window: Window::for_requests(),
            bulk_window: BulkWindow::new(),
            writers: Default::default(),
            resync: Scheduler::new(now, limit),
            quiesce_limiter: QuiesceLimiter::default(),
            room: SpaceReservations::default(),
            nearly_full: false,
            full: false,
            giving_up: VecDeque::new(),
            last_give_up: GiveUpId(0),
            outputs: Vec::new(),
            queries: BTreeMap::new(),
            last_query: QueryId(0),
            view_nonces: 0,
            after_sync: VecDeque::new(),
            changes: Vec::new(),
        }
    }

    pub(super) fn new_view_nonce(&mut self) -> ViewNonce {
        self.view_nonces += 1;
        ViewNonce { incarnation: self.incarnation, serial: self.view_nonces }
    }

    pub(super) fn reaches_a_witness(&self) -> bool {
        self.witnesses.iter().any(|witness| self.connections.is_up(Peer::Witness(*witness)))
    }

    pub(super) fn handle_synced(&mut self, lsn: Lsn) {
        self.journal.handle_synced(lsn);
        while let Some((_, group)) = self.after_sync.pop_front_if(|(due, _)| *due <= lsn) {
            self.touched.push(group);
        }
    }

    pub(super) fn hears_a_node_at(&self, site: Site) -> bool {
        self.partners
            .iter()
            .any(|(node, at)| *at == site && self.connections.is_up(Peer::Node(*node)))
    }

    pub(super) fn has_room_for_bulk(&self, now: Instant) -> bool {
        self.bulk_window.has_room(now, self.write_window.in_flight())
    }

    pub(super) fn next_to_write(&mut self, now: Instant) -> Option<(GroupId, Class)> {
        let room = [self.write_window.has_room(), self.has_room_for_bulk(now)];
        let mut open = Class::BOTH.into_iter().filter(|class| room[*class]);
        open.find_map(|class| Some((self.writers[class].pop()?, class)))
    }

    pub(super) fn give_up(&mut self, attempt: Attempt, diverged: Diverged) {
        self.last_give_up.0 += 1;
        self.giving_up.push_back((self.last_give_up, diverged.group, attempt));
        self.outputs.push(NodeOutput::GiveUp(self.last_give_up, diverged));
    }

    /// Tells each gateway that watches `group` its route, if that has changed.
    pub(super) fn announce_routes(&mut self, group: GroupId, route: impl Fn(Site) -> Route) {
        for (gateway, route) in self.clients.reroute(group, route) {
            self.connections.send(Peer::Gateway(gateway), group, GroupMessage::Route(route));
        }
    }
}

/// The context in which one replica acts: the time, its durable state and the node's shared state.
pub(super) struct Cx<'a> {
    pub(super) now: Instant,
    pub(super) group: GroupId,
    pub(super) durable: &'a mut DurableReplica,
    pub(super) shared: &'a mut Shared,
}

impl Cx<'_> {
    /// Applies a step to the durable state in memory, and queues it for the journal.
    pub(super) fn record(&mut self, step: Step) -> Lsn {
        self.durable.apply(&step, &mut self.shared.changes);
        self.shared.journal.append(Record::Step(self.group, step), &mut self.shared.changes)
    }

    /// Like [`Cx::record`], and advances the replica once the step is durable.
    pub(super) fn record_and_wait(&mut self, step: Step) -> Lsn {
        let lsn = self.record(step);
        self.shared.after_sync.push_back((lsn, self.group));
        lsn
    }

    pub(super) fn is_synced(&self, lsn: Lsn) -> bool {
        self.shared.journal.is_synced(lsn)
    }

    /// Sends a query to the store. The answer reflects every step recorded so far.
    pub(super) fn query(&mut self, query: Query, purpose: Purpose) {
        let asker = if matches!(purpose, Purpose::Client(..)) { Asker::Host } else { Asker::Node };
        self.shared.last_query.0 += 1;
        self.shared.queries.insert(self.shared.last_query, (self.group, purpose));
        self.shared.journal.query(self.shared.last_query, query, asker);
    }

    pub(super) fn send(&mut self, node: NodeId, message: GroupMessage) {
        self.shared.connections.send(Peer::Node(node), self.group, message);
    }

    pub(super) fn reply(&mut self, caller: Caller, reply: Reply) {
        if self.shared.clients.is_current(caller) {
            let message = GroupMessage::Reply(caller.id, reply);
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
