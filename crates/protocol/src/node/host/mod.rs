//! What a node's replicas share.

mod clients;
mod journal;
mod sluice;

use std::collections::{BTreeMap, VecDeque};

pub(super) use self::clients::{Caller, Clients};
use self::journal::Journal;
use self::sluice::Sluice;
use super::ledger::{Copy, Record, Step};
use super::replica::Purpose;
use super::resync::{Freezer, GivenUp, Room, Scheduler};
use super::{GiveUpId, NodeOptions, NodeOutput};
use crate::alarms::Alarms;
use crate::class::Class;
use crate::config::Config;
use crate::dice::Dice;
use crate::ids::{GroupId, Incarnation, Lsn, NodeId, Peer, Site, WitnessId};
use crate::layout::ResyncLimit;
use crate::message::{Attempt, Note, Reply, Route, Ticket};
use crate::session::Sessions;
use crate::store::{Asker, Change, Query, QueryId};
use crate::time::Instant;
use crate::turns::Turns;
use crate::window::Window;

pub(super) struct Host {
    pub(super) id: NodeId,
    pub(super) incarnation: Incarnation,
    pub(super) witnesses: Vec<WitnessId>,
    pub(super) dice: Dice,
    pub(super) sessions: Sessions,
    /// The nodes that this run has shared a shard with.
    pub(super) partners: BTreeMap<NodeId, Site>,
    pub(super) journal: Journal,
    pub(super) clients: Clients,
    pub(super) alarms: Alarms,
    /// When the next step of the background scrub is due, for each shard that this node sequences.
    pub(super) scrubs: Alarms,
    /// Replicas to advance at the next poll.
    pub(super) touched: Turns<GroupId>,
    /// Uncommitted bytes that this node has admitted, and the replicas that want to add some.
    pub(super) write_window: Window,
    pub(super) sluice: Sluice,
    pub(super) writers: [Turns<GroupId>; 2],
    pub(super) resync: Scheduler,
    pub(super) freezer: Freezer,
    /// The space that staging may take.
    pub(super) room: Room,
    pub(super) nearly_full: bool,
    pub(super) full: bool,
    /// What has been given up and not yet saved, and the outputs that ask for that.
    pub(super) giving_up: VecDeque<(GiveUpId, GroupId, Attempt)>,
    last_give_up: GiveUpId,
    pub(super) outputs: Vec<NodeOutput>,
    pub(super) queries: BTreeMap<QueryId, (GroupId, Purpose)>,
    last_query: QueryId,
    tickets: u64,
    after_sync: VecDeque<(Lsn, GroupId)>,
    changes: Vec<Change>,
}

impl Host {
    pub(super) fn new(options: &NodeOptions, limit: ResyncLimit, last: Lsn, now: Instant) -> Host {
        let mut dice = Dice::new(options.seed);
        let mut sessions = Sessions::new(now);
        let mut witnesses = options.witnesses.clone();
        witnesses.sort();
        for witness in &witnesses {
            sessions.dial(now, Peer::Witness(*witness));
        }
        Host {
            id: options.id,
            incarnation: Incarnation(dice.narrow()),
            witnesses,
            dice,
            sessions,
            partners: BTreeMap::new(),
            journal: Journal::new(last),
            clients: Clients::default(),
            alarms: Alarms::default(),
            scrubs: Alarms::default(),
            touched: Turns::default(),
            write_window: Window::for_requests(),
            sluice: Sluice::new(),
            writers: Default::default(),
            resync: Scheduler::new(now, limit),
            freezer: Freezer::default(),
            room: Room::default(),
            nearly_full: false,
            full: false,
            giving_up: VecDeque::new(),
            last_give_up: GiveUpId(0),
            outputs: Vec::new(),
            queries: BTreeMap::new(),
            last_query: QueryId(0),
            tickets: 0,
            after_sync: VecDeque::new(),
            changes: Vec::new(),
        }
    }

    pub(super) fn new_ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket { incarnation: self.incarnation, serial: self.tickets }
    }

    pub(super) fn reaches_a_witness(&self) -> bool {
        self.witnesses.iter().any(|witness| self.sessions.is_up(Peer::Witness(*witness)))
    }

    pub(super) fn handle_synced(&mut self, lsn: Lsn) {
        self.journal.handle_synced(lsn);
        while let Some((_, group)) = self.after_sync.pop_front_if(|(due, _)| *due <= lsn) {
            self.touched.push(group);
        }
    }

    pub(super) fn hears_a_node_at(&self, site: Site) -> bool {
        self.partners.iter().any(|(node, at)| *at == site && self.sessions.is_up(Peer::Node(*node)))
    }

    pub(super) fn has_room_for_bulk(&self, now: Instant) -> bool {
        self.sluice.has_room(now, self.write_window.in_flight())
    }

    pub(super) fn next_to_write(&mut self, now: Instant) -> Option<(GroupId, Class)> {
        let room = [self.write_window.has_room(), self.has_room_for_bulk(now)];
        let mut open = Class::BOTH.into_iter().filter(|class| room[*class]);
        open.find_map(|class| Some((self.writers[class].pop()?, class)))
    }

    pub(super) fn give_up(&mut self, attempt: Attempt, given_up: GivenUp) {
        self.last_give_up.0 += 1;
        self.giving_up.push_back((self.last_give_up, given_up.group, attempt));
        self.outputs.push(NodeOutput::GiveUp(self.last_give_up, given_up));
    }

    /// Tells each gateway that watches `group` its route, if that has changed.
    pub(super) fn announce_routes(&mut self, group: GroupId, route: impl Fn(Site) -> Route) {
        for (gateway, route) in self.clients.reroute(group, route) {
            self.sessions.send(Peer::Gateway(gateway), group, Note::Route(route));
        }
    }
}

/// One replica's handle on its durable copy and on the host.
pub(super) struct Cx<'a> {
    pub(super) now: Instant,
    pub(super) group: GroupId,
    pub(super) copy: &'a mut Copy,
    pub(super) host: &'a mut Host,
}

impl Cx<'_> {
    /// Applies a step now and queues it for the journal.
    pub(super) fn record(&mut self, step: Step) -> Lsn {
        self.copy.apply(&step, &mut self.host.changes);
        self.host.journal.append(Record::Step(self.group, step), &mut self.host.changes)
    }

    /// Like [`Cx::record`], and advances the replica once the step is durable.
    pub(super) fn record_and_wait(&mut self, step: Step) -> Lsn {
        let lsn = self.record(step);
        self.host.after_sync.push_back((lsn, self.group));
        lsn
    }

    pub(super) fn is_synced(&self, lsn: Lsn) -> bool {
        self.host.journal.is_synced(lsn)
    }

    /// Asks the store, which answers as of every step recorded so far.
    pub(super) fn query(&mut self, query: Query, purpose: Purpose) {
        let asker = if matches!(purpose, Purpose::Client(..)) { Asker::Host } else { Asker::Node };
        self.host.last_query.0 += 1;
        self.host.queries.insert(self.host.last_query, (self.group, purpose));
        self.host.journal.query(self.host.last_query, query, asker);
    }

    pub(super) fn send(&mut self, node: NodeId, note: Note) {
        self.host.sessions.send(Peer::Node(node), self.group, note);
    }

    pub(super) fn reply(&mut self, caller: Caller, reply: Reply) {
        if self.host.clients.is_current(caller) {
            let note = Note::Reply(caller.id, reply);
            self.host.sessions.send(Peer::Gateway(caller.gateway), self.group, note);
        }
    }

    pub(super) fn wake_at(&mut self, at: Instant) {
        self.host.alarms.set(self.group, at);
    }

    /// Whether `deadline` has passed. If not, the replica is woken when it does.
    pub(super) fn has_passed(&mut self, deadline: Instant) -> bool {
        if self.now < deadline {
            self.wake_at(deadline);
        }
        self.now >= deadline
    }

    /// The active configuration, if this copy is a member of it.
    pub(super) fn membership(&self) -> Option<&Config> {
        self.copy.acceptor.membership()
    }
}
