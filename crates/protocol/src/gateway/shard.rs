//! A gateway's requests to one shard: where they go, when they go again, and when they fail.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::job::{Jobs, Part};
use super::{Command, Failure};
use crate::connections::Connections;
use crate::types::class::Class;
use crate::types::ids::{GatewayId, GroupId, Incarnation, NodeId, Peer, Site, VolumeId};
use crate::types::layout::Placement;
use crate::types::log::{Origin, RequestId, SessionUpdate, Write};
use crate::types::time::{Instant, REQUEST_LIFE, with_drift};
use crate::window::{Window, cost};
use crate::wire::message::{GroupMessage, PART_MAX, Reply, Request, Route};

/// A request is not sent later than this after it came, so that it can fail within ten seconds.
pub const SEND_DEADLINE: Duration = Duration::from_millis(8700);
const DEADLINE: Duration = Duration::from_millis(9200);

/// A shard with a request that has waited this long goes before those without. Equal turns could
/// leave a busy one, which began its queue in better times, too slow to clear it.
const URGENT_AFTER: Duration = Duration::from_secs(3);

/// How long requests wait for a shard in which no copy is open.
const NO_ROUTE: Duration = Duration::from_secs(6);

/// How long a copy may be silent before the others' refusals are taken as final. A write that was
/// in flight could not fail any sooner.
const SILENCE: Duration = REQUEST_LIFE;

/// How long refusals are sat out if every copy is in touch, once none is open any more. A moment's
/// silence between two nodes is enough to put one out, and then it is back at once.
const FENCE_GRACE: Duration = Duration::from_secs(2);

/// What a gateway's shards share.
pub(super) struct Links {
    pub(super) id: GatewayId,
    pub(super) incarnation: Incarnation,
    pub(super) site: Site,
    /// No write is sent before this, after a start or a pause.
    pub(super) writes_from: Instant,
    pub(super) connections: Connections,
    pub(super) windows: BTreeMap<(NodeId, Class), Window>,
}

impl Links {
    fn window(&mut self, node: NodeId, class: Class) -> &mut Window {
        self.windows.entry((node, class)).or_insert_with(Window::for_requests)
    }
}

pub(super) enum Turn {
    Done,
    More,
    NoRoom(WindowWait),
}

/// Of room in a node's window. A shard with nothing in flight is favoured.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WindowWait {
    node: NodeId,
    class: Class,
    /// The urgent ones sort first, and so are relieved first.
    can_wait: bool,
    use_reserve: bool,
}

impl WindowWait {
    pub(super) fn is_over(self, links: &Links) -> bool {
        links
            .windows
            .get(&(self.node, self.class))
            .is_none_or(|window| window.has_room_for(self.use_reserve))
    }
}

struct Pending {
    part: Part,
    volume: VolumeId,
    arrived: Instant,
    /// Where it has been sent and when, until that copy answers.
    flight: Option<(NodeId, Instant)>,
    /// Until then a write that was sent might still be numbered.
    live_until: Instant,
    /// The error to give once it is safe to.
    failure: Option<Failure>,
}

impl Pending {
    fn payload(&self) -> u64 {
        match &self.part.command {
            Command::Read(extent) => extent.len,
            Command::Write(piece, _) => piece.payload(),
            Command::Map(_) | Command::Session(..) => 0,
        }
    }

    fn cost(&self) -> u64 {
        cost(self.payload())
    }

    fn class(&self) -> Class {
        Class::of(self.payload())
    }
}

pub(super) struct Shard {
    group: GroupId,
    /// What each copy last said on its present connection. Those of our own site come first.
    routes: Vec<(NodeId, Option<Route>)>,
    /// How many of the copies are in our own site.
    local_copies: usize,
    routed_until: Instant,
    grace_until: Instant,
    last_id: RequestId,
    pending: BTreeMap<RequestId, Pending>,
    unsent: [BTreeSet<RequestId>; 2],
}

impl Shard {
    pub(super) fn new(now: Instant, group: GroupId) -> Shard {
        Shard {
            group,
            routes: Vec::new(),
            local_copies: 0,
            routed_until: now,
            grace_until: now,
            last_id: RequestId(0),
            pending: BTreeMap::new(),
            unsent: Default::default(),
        }
    }

    pub(super) fn set_placements(
        &mut self,
        now: Instant,
        links: &mut Links,
        mut placements: Vec<Placement>,
    ) {
        placements.sort_by_key(|placement| placement.site != links.site);
        self.local_copies =
            placements.iter().filter(|placement| placement.site == links.site).count();
        for (node, _) in self.routes.clone() {
            if placements.iter().all(|placement| placement.node != node) {
                self.lose(now, links, node);
                links.connections.release(now, Peer::Node(node));
            }
        }
        let known: BTreeMap<_, _> = std::mem::take(&mut self.routes).into_iter().collect();
        if placements.iter().all(|placement| !known.contains_key(&placement.node)) {
            // None of them has had a chance to open.
            self.routed_until = now;
        }
        for Placement { node, .. } in placements {
            self.routes.push((node, known.get(&node).copied().flatten()));
            if !known.contains_key(&node) {
                links.connections.dial(now, Peer::Node(node));
                self.watch(links, node);
            }
        }
    }

    pub(super) fn has_copy_on(&self, node: NodeId) -> bool {
        self.routes.iter().any(|(copy, _)| *copy == node)
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.pending.is_empty()
    }

    pub(super) fn watch(&self, links: &mut Links, node: NodeId) {
        if self.has_copy_on(node) {
            links.connections.send(
                Peer::Node(node),
                self.group,
                GroupMessage::Watch { site: links.site },
            );
        }
    }

    pub(super) fn reroute(&mut self, now: Instant, node: NodeId, route: Option<Route>) {
        if self.target().is_some() {
            (self.routed_until, self.grace_until) = (now, now + FENCE_GRACE);
        }
        self.routes.iter_mut().filter(|(copy, _)| *copy == node).for_each(|entry| entry.1 = route);
    }

    pub(super) fn lose(&mut self, now: Instant, links: &mut Links, node: NodeId) {
        self.reroute(now, node, None);
        for (id, pending) in &mut self.pending {
            if pending.flight.take_if(|(to, _)| *to == node).is_some() {
                links.window(node, pending.class()).cancel(pending.cost());
                self.unsent[pending.class()].insert(*id);
            }
        }
    }

    pub(super) fn enqueue(&mut self, arrived: Instant, volume: VolumeId, part: Part) {
        self.last_id.0 += 1;
        let (flight, failure) = (None, None);
        let pending = Pending { part, volume, arrived, flight, live_until: arrived, failure };
        self.unsent[pending.class()].insert(self.last_id);
        self.pending.insert(self.last_id, pending);
    }

    /// The best open copy in our own site, or else in the other.
    fn target(&self) -> Option<NodeId> {
        let ranked = self.routes.iter().enumerate().filter_map(|(place, entry)| match *entry {
            (node, Some(Route::Open(preference))) => {
                Some((place >= self.local_copies, preference, node))
            }
            _ => None,
        });
        ranked.min().map(|(.., node)| node)
    }

    /// Whether waiting for a copy to open is pointless.
    fn is_fenced(&self, now: Instant, connections: &Connections) -> bool {
        let closed = |route: &Option<Route>| *route == Some(Route::Closed);
        let gone =
            |peer| !connections.is_up(peer) && now.since(connections.silent_since(peer)) > SILENCE;
        let refused = self.routes.iter().any(|(_, route)| closed(route))
            && self.routes.iter().all(|(node, route)| closed(route) || gone(Peer::Node(*node)));
        let in_grace = now < self.grace_until && self.routes.iter().all(|(_, route)| closed(route));
        (refused && !in_grace)
            || now.since(self.routed_until.max(connections.awake_since())) > NO_ROUTE
    }

    /// The classes that have something to send.
    pub(super) fn waiting_classes(&self) -> impl Iterator<Item = Class> {
        Class::BOTH.into_iter().filter(|class| !self.unsent[*class].is_empty())
    }

    /// Sends up to a part's worth of one class, or fails all of it.
    pub(super) fn take_turn(
        &mut self,
        now: Instant,
        class: Class,
        links: &mut Links,
        jobs: &mut Jobs,
    ) -> Turn {
        let Some(target) = self.target() else {
            if !self.unsent[class].is_empty() && self.is_fenced(now, &links.connections) {
                for id in std::mem::take(&mut self.unsent[class]) {
                    self.fail(now, jobs, id, Failure::Unavailable);
                }
            }
            return Turn::Done;
        };
        let mut sent = 0;
        while let Some(id) = self.next_to_send(now, class, links) {
            let pending = &self.pending[&id];
            let use_reserve =
                self.unsent.iter().map(BTreeSet::len).sum::<usize>() == self.pending.len();
            if now.since(pending.arrived) > SEND_DEADLINE || !jobs.is_wanted(pending.part.tag) {
                self.fail(now, jobs, id, Failure::Unavailable);
            } else if !links.window(target, class).has_room_for(use_reserve) {
                let can_wait = now.since(pending.arrived) < URGENT_AFTER;
                return Turn::NoRoom(WindowWait { node: target, class, can_wait, use_reserve });
            } else if sent >= PART_MAX {
                return Turn::More;
            } else {
                sent += self.send(now, links, id, target);
            }
        }
        Turn::Done
    }

    fn next_to_send(&self, now: Instant, class: Class, links: &Links) -> Option<RequestId> {
        let is_write = |id| self.pending[id].part.command.is_logged();
        self.unsent[class].iter().find(|id| now >= links.writes_from || !is_write(id)).copied()
    }

    fn send(&mut self, now: Instant, links: &mut Links, id: RequestId, to: NodeId) -> u64 {
        let low_water = self.pending.first_key_value().map_or(id, |(oldest, _)| *oldest);
        let pending = self.pending.get_mut(&id).expect("an unsent request is pending");
        self.unsent[pending.class()].remove(&id);
        let volume = pending.volume;
        let origin = Origin { gateway: links.id, incarnation: links.incarnation, id, low_water };
        let mut expiry = || {
            // It must have expired by its deadline, or its error would have to wait.
            let life = REQUEST_LIFE.min((pending.arrived + DEADLINE).since(now));
            pending.live_until = pending.live_until.max(now + with_drift(life));
            links.connections.peer_clock(Peer::Node(to)) + life
        };
        let request = match pending.part.command.clone() {
            Command::Read(extent) => Request::Read(volume, extent),
            Command::Map(extent) => Request::Map(volume, extent),
            Command::Write(piece, token) => Request::Write {
                write: Write { origin, volume, token, piece, first: pending.part.first },
                expires: expiry(),
            },
            Command::Session(number, change) => Request::Session {
                update: Box::new(SessionUpdate { origin, volume, number, change }),
                expires: expiry(),
            },
        };
        links.connections.send(Peer::Node(to), self.group, GroupMessage::Request(id, request));
        pending.flight = Some((to, now));
        links.window(to, pending.class()).take(pending.cost());
        pending.cost()
    }

    pub(super) fn handle_reply(
        &mut self,
        now: Instant,
        links: &mut Links,
        jobs: &mut Jobs,
        from: NodeId,
        id: RequestId,
        reply: Reply,
    ) {
        let has_better_target = |shard: &Shard| shard.target().is_some_and(|node| node != from);
        let reply = match reply {
            Reply::Failed(Failure::NoSpace) if has_better_target(self) => Reply::Retry,
            reply => reply,
        };
        let Some(pending) = self.pending.get_mut(&id) else { return };
        let Some((_, sent)) = pending.flight.take_if(|(to, _)| *to == from) else { return };
        links.window(from, pending.class()).complete(pending.cost(), now.since(sent));
        match reply {
            Reply::Done(outcome) => {
                jobs.finish_part(pending.part.tag, Ok(outcome));
                self.pending.remove(&id);
            }
            // The log will refuse any other copy of it too, so none has to expire first.
            Reply::Failed(failure @ Failure::Fenced(_)) => {
                pending.live_until = now;
                self.fail(now, jobs, id, failure);
            }
            Reply::Failed(failure) => self.fail(now, jobs, id, failure),
            Reply::Retry => _ = self.unsent[pending.class()].insert(id),
        }
    }

    /// Gives the error now if that is safe, and otherwise leaves it for a later tick.
    fn fail(&mut self, now: Instant, jobs: &mut Jobs, id: RequestId, failure: Failure) {
        let pending = self.pending.get_mut(&id).expect("a request fails once");
        self.unsent[pending.class()].remove(&id);
        pending.failure = Some(failure);
        if now >= pending.live_until {
            jobs.finish_part(pending.part.tag, Err(failure));
            self.pending.remove(&id);
        }
    }

    pub(super) fn give_up_overdue(&mut self, now: Instant, links: &mut Links, jobs: &mut Jobs) {
        let verdict = |(id, pending): (&RequestId, &Pending)| {
            let overdue = now.since(pending.arrived) > DEADLINE;
            Some((*id, pending.failure.or(overdue.then_some(Failure::Unavailable))?))
        };
        for (id, failure) in self.pending.iter().filter_map(verdict).collect::<Vec<_>>() {
            if let Some(pending) = self.pending.get_mut(&id)
                && let Some((node, sent)) = pending.flight.take()
            {
                links.window(node, pending.class()).complete(pending.cost(), now.since(sent));
            }
            self.fail(now, jobs, id, failure);
        }
    }
}
