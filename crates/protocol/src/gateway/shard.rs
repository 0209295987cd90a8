//! A gateway's requests to one shard: which replica gets them, when they are resent, and when they
//! fail.

use std::collections::BTreeMap;
use std::time::Duration;

use super::job::{Jobs, Part};
use super::lane::{Lane, LaneId, Waiting};
use super::{Command, Failure, Outcome};
use crate::connections::Connections;
use crate::flow::cost;
use crate::flow::tuning::{DEADLINE, SEND_DEADLINE};
use crate::types::ids::{GatewayId, GroupId, Incarnation, NodeId, Peer, Site, VolumeId};
use crate::types::layout::Placement;
use crate::types::log::{Origin, RequestId, SessionUpdate, Write};
use crate::types::stages::WriteTimes;
use crate::types::time::{Instant, REQUEST_LIFE, with_drift};
use crate::wire::message::{GroupMessage, Reply, Request, Route};

/// How long requests wait while no replica of the shard has an open route.
const NO_ROUTE_TIMEOUT: Duration = Duration::from_secs(6);

/// How long a replica must be silent before the other replicas' closed routes make requests fail. A
/// write that was in flight to it could not fail any sooner.
const SILENCE_TIMEOUT: Duration = REQUEST_LIFE;

/// How long requests wait after the last open route has closed, if every replica is connected. A
/// brief silence between two nodes can remove a replica, which then returns at once.
const CLOSED_GRACE: Duration = Duration::from_secs(2);

/// The state that all of a gateway's shards share.
pub(super) struct Context {
    pub(super) id: GatewayId,
    pub(super) incarnation: Incarnation,
    pub(super) site: Site,
    /// No write is sent before this time, which follows a start or a pause.
    pub(super) writes_from: Instant,
    pub(super) connections: Connections,
}

/// A part of a request, from the start of the request until the part succeeds or fails.
struct Pending {
    part: Part,
    volume: VolumeId,
    lane: LaneId,
    arrived: Instant,
    started: Instant,
    /// The replica that the part was sent to and the time of sending, until that replica answers.
    in_flight: Option<(NodeId, Instant)>,
    /// Until this time a sequencer may still accept a write that was sent.
    live_until: Instant,
    /// The error to report once `live_until` has passed.
    failure: Option<Failure>,
}

impl Pending {
    fn cost(&self) -> u64 {
        cost(self.part.command.payload())
    }
}

/// The routes to one shard's replicas, and the requests that are outstanding for the shard.
pub(super) struct Shard {
    group: GroupId,
    /// The route that each replica last reported on its current connection. Replicas in the
    /// gateway's own site come first.
    routes: Vec<(NodeId, Option<Route>)>,
    /// How many of the replicas are in the gateway's own site.
    local_replicas: usize,
    /// When a route was last known to be open. [`NO_ROUTE_TIMEOUT`] counts from this time.
    routed_until: Instant,
    /// The end of the [`CLOSED_GRACE`] period.
    grace_until: Instant,
    last_id: RequestId,
    pending: BTreeMap<RequestId, Pending>,
    lanes: [Lane; LaneId::ALL.len()],
}

impl Shard {
    pub(super) fn new(now: Instant, group: GroupId) -> Shard {
        Shard {
            group,
            routes: Vec::new(),
            local_replicas: 0,
            routed_until: now,
            grace_until: now,
            last_id: RequestId(0),
            pending: BTreeMap::new(),
            lanes: Default::default(),
        }
    }

    pub(super) fn set_placements(
        &mut self,
        now: Instant,
        context: &mut Context,
        mut placements: Vec<Placement>,
    ) {
        placements.sort_by_key(|placement| placement.site != context.site);
        self.local_replicas =
            placements.iter().filter(|placement| placement.site == context.site).count();
        for (node, _) in self.routes.clone() {
            if placements.iter().all(|placement| placement.node != node) {
                self.disconnect(now, node);
                context.connections.release(now, Peer::Node(node));
            }
        }
        let known: BTreeMap<_, _> = std::mem::take(&mut self.routes).into_iter().collect();
        if placements.iter().all(|placement| !known.contains_key(&placement.node)) {
            // All the replicas are new, so they get the full timeout to open a route.
            self.routed_until = now;
        }
        for Placement { node, .. } in placements {
            self.routes.push((node, known.get(&node).copied().flatten()));
            if !known.contains_key(&node) {
                context.connections.dial(now, Peer::Node(node));
                self.watch(context, node);
            }
        }
    }

    pub(super) fn has_replica_on(&self, node: NodeId) -> bool {
        self.routes.iter().any(|(replica, _)| *replica == node)
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.pending.is_empty() || self.has_unsent()
    }

    pub(super) fn has_unsent(&self) -> bool {
        self.lanes.iter().any(Lane::has_unsent)
    }

    /// Asks `node`, if it has a replica of this shard, to report its route and every change of it.
    pub(super) fn watch(&self, context: &mut Context, node: NodeId) {
        if self.has_replica_on(node) {
            context.connections.send(
                Peer::Node(node),
                self.group,
                GroupMessage::Watch { site: context.site },
            );
        }
    }

    pub(super) fn set_route(&mut self, now: Instant, node: NodeId, route: Option<Route>) {
        if self.target().is_some() {
            (self.routed_until, self.grace_until) = (now, now + CLOSED_GRACE);
        }
        self.routes
            .iter_mut()
            .filter(|(replica, _)| *replica == node)
            .for_each(|entry| entry.1 = route);
    }

    /// Forgets the node's route, and queues the requests that were in flight to it for resending.
    pub(super) fn disconnect(&mut self, now: Instant, node: NodeId) {
        self.set_route(now, node, None);
        for (id, pending) in &mut self.pending {
            if pending.in_flight.take_if(|(to, _)| *to == node).is_some() {
                self.lanes[pending.lane].window.cancel(pending.cost());
                self.lanes[pending.lane].add_unsent(*id);
            }
        }
    }

    pub(super) fn enqueue(&mut self, now: Instant, jobs: &mut Jobs, request: Waiting) {
        let lane = LaneId::of(&request.command);
        match request.command {
            // A host must be able to take a volume over from one that floods it.
            Command::Session(..) => self.start(now, jobs, lane, request),
            _ => self.lanes[lane].waiting.push(request),
        }
    }

    /// Splits a request into parts, which are all sent before its lane starts another.
    fn start(&mut self, now: Instant, jobs: &mut Jobs, lane: LaneId, request: Waiting) {
        let Waiting { tag, volume, command, arrived, .. } = request;
        for part in jobs.start(tag, command) {
            self.last_id.0 += 1;
            let (started, live_until, in_flight, failure) = (now, now, None, None);
            let pending =
                Pending { part, volume, lane, arrived, started, in_flight, live_until, failure };
            self.pending.insert(self.last_id, pending);
            self.lanes[lane].add_unsent(self.last_id);
        }
    }

    /// The most preferred open replica in the gateway's own site, or else in the other site.
    fn target(&self) -> Option<NodeId> {
        let ranked = self.routes.iter().enumerate().filter_map(|(position, entry)| match *entry {
            (node, Some(Route::Open(preference))) => {
                Some((position >= self.local_replicas, preference, node))
            }
            _ => None,
        });
        ranked.min().map(|(.., node)| node)
    }

    /// Whether requests should fail instead of waiting for a route to open.
    fn is_unavailable(&self, now: Instant, connections: &Connections) -> bool {
        let closed = |route: &Option<Route>| *route == Some(Route::Closed);
        let gone = |peer| {
            !connections.is_up(peer) && now.since(connections.silent_since(peer)) > SILENCE_TIMEOUT
        };
        let refused = self.routes.iter().any(|(_, route)| closed(route))
            && self.routes.iter().all(|(node, route)| closed(route) || gone(Peer::Node(*node)));
        let in_grace = now < self.grace_until && self.routes.iter().all(|(_, route)| closed(route));
        (refused && !in_grace)
            || now.since(self.routed_until.max(connections.awake_since())) > NO_ROUTE_TIMEOUT
    }

    /// Sends what the windows allow. If the shard is unavailable, it fails all that is unsent.
    pub(super) fn send(&mut self, now: Instant, context: &mut Context, jobs: &mut Jobs) {
        if let Some(target) = self.target() {
            let may_write = now >= context.writes_from;
            for lane in LaneId::ALL.into_iter().filter(|lane| may_write || !lane.writes) {
                while let Some(id) = self.next_to_send(now, jobs, lane) {
                    self.send_part(now, context, id, target);
                }
            }
        } else if self.is_unavailable(now, &context.connections) {
            for lane in LaneId::ALL {
                self.lanes[lane].fail_waiting(jobs, |_, _| true);
                while let Some(id) = self.lanes[lane].unsent.pop_front() {
                    self.fail(now, jobs, id, Failure::Unavailable);
                }
            }
        }
    }

    fn next_to_send(&mut self, now: Instant, jobs: &mut Jobs, lane: LaneId) -> Option<RequestId> {
        while self.lanes[lane].window.has_room(0) {
            let Some(id) = self.lanes[lane].unsent.pop_front() else {
                let request = self.lanes[lane].next_to_start(now, jobs)?;
                self.start(now, jobs, lane, request);
                continue;
            };
            let Pending { part, arrived, started, .. } = &self.pending[&id];
            if now.since(*arrived) > SEND_DEADLINE {
                self.lanes[lane].note_missed_deadline(now, started.since(*arrived));
            } else if jobs.is_wanted(part.tag) {
                return Some(id);
            }
            self.fail(now, jobs, id, Failure::Unavailable);
        }
        None
    }

    fn send_part(&mut self, now: Instant, context: &mut Context, id: RequestId, to: NodeId) {
        let low_water = self.pending.first_key_value().map_or(id, |(oldest, _)| *oldest);
        let pending = self.pending.get_mut(&id).expect("an unsent request is pending");
        let volume = pending.volume;
        let origin =
            Origin { gateway: context.id, incarnation: context.incarnation, id, low_water };
        let mut expiry = || {
            // The write must expire by its deadline, or its error would be late.
            let life = REQUEST_LIFE.min((pending.arrived + DEADLINE).since(now));
            pending.live_until = pending.live_until.max(now + with_drift(life));
            context.connections.peer_clock(Peer::Node(to)) + life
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
        context.connections.send(Peer::Node(to), self.group, GroupMessage::Request(id, request));
        pending.in_flight = Some((to, now));
        self.lanes[pending.lane].window.take(pending.cost());
    }

    pub(super) fn handle_reply(
        &mut self,
        now: Instant,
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
        let Some((_, sent)) = pending.in_flight.take_if(|(to, _)| *to == from) else { return };
        self.lanes[pending.lane].window.complete(now, pending.cost(), now.since(sent));
        match reply {
            Reply::Done(outcome) => {
                jobs.finish_part(pending.part.tag, Ok(outcome));
                self.pending.remove(&id);
            }
            Reply::Written(replica) => {
                if pending.part.sampled {
                    let (gateway_queue, round_trip) =
                        (sent.since(pending.arrived), now.since(sent));
                    let times = WriteTimes { gateway_queue, round_trip, replica };
                    jobs.report_times(pending.part.tag, times);
                }
                jobs.finish_part(pending.part.tag, Ok(Outcome::Written));
                self.pending.remove(&id);
            }
            // The log refuses every duplicate of this write too, so there is no need to wait for
            // them to expire.
            Reply::Failed(failure @ Failure::Fenced(_)) => {
                pending.live_until = now;
                self.fail(now, jobs, id, failure);
            }
            Reply::Failed(failure) => self.fail(now, jobs, id, failure),
            Reply::Retry => self.lanes[pending.lane].add_unsent(id),
        }
    }

    /// Reports the error now if the request can no longer be accepted. Otherwise a later timeout
    /// scan reports it.
    fn fail(&mut self, now: Instant, jobs: &mut Jobs, id: RequestId, failure: Failure) {
        let pending = self.pending.get_mut(&id).expect("a request fails once");
        self.lanes[pending.lane].remove_unsent(id);
        pending.failure = Some(failure);
        if now >= pending.live_until {
            jobs.finish_part(pending.part.tag, Err(failure));
            self.pending.remove(&id);
        }
    }

    pub(super) fn fail_overdue(&mut self, now: Instant, jobs: &mut Jobs) {
        self.lanes.iter_mut().for_each(|lane| lane.fail_overdue(now, jobs));
        let failure_of = |(id, pending): (&RequestId, &Pending)| {
            let overdue = now.since(pending.arrived) > DEADLINE;
            Some((*id, pending.failure.or(overdue.then_some(Failure::Unavailable))?))
        };
        for (id, failure) in self.pending.iter().filter_map(failure_of).collect::<Vec<_>>() {
            if let Some(pending) = self.pending.get_mut(&id)
                && let Some((_, sent)) = pending.in_flight.take()
            {
                self.lanes[pending.lane].window.complete(now, pending.cost(), now.since(sent));
            }
            self.fail(now, jobs, id, failure);
        }
    }
}
