//! A gateway's requests to one shard: which replica gets them, when they are resent, and when they
//! fail.

mod attention;
mod stalls;
mod unbroken;
mod unsent;
mod vouch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twox_hash::XxHash3_64;

use self::attention::reaches;
use self::stalls::Stalls;
use self::unbroken::Unbroken;
use self::unsent::Unsent;
pub use self::vouch::Cover;
use super::acknowledged::Commit;
use super::job::{Jobs, Part};
use super::runs::Runs;
use super::shards::Marks;
use super::timelines::Timelines;
use super::{Command, RouterOutput, ShardId, Tag};
use crate::connections::Connections;
use crate::log::{FenceUpdate, Write};
use crate::mutants::{self, Mutant};
use crate::types::class::Class;
use crate::types::config::{LogPoint, Timeline};
use crate::types::deadlines::{DEADLINE, OUTAGE_MAX, SEND_DEADLINE};
use crate::types::extent::Content;
use crate::types::fence::{Authority, FenceChange};
use crate::types::ids::{
    GatewayId, GroupId, Incarnation, NodeId, Peer, ShardIndex, Site, VolumeId,
};
use crate::types::layout::Placement;
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::{Fingerprint, Origin, RequestId};
use crate::types::stages::NodeTimes;
use crate::types::summed::{Summed, Sums};
use crate::types::time::{Instant, LEASE, REQUEST_LIFE, with_drift};
use crate::types::validate::PART_MAX;
use crate::types::version::Version;
use crate::util::codec;
use crate::util::series::Series;
use crate::util::tables::{SmallMap, SmallVec};
use crate::window::{Window, cost};
use crate::wire::message::{
    Absence, CutOffIn, GroupMessage, Preference, Reply, Request, Route, Setbacks,
};

/// A queue whose next request has waited this long here is served before the others. With plain round
/// robin, a queue that built up while the node was faster might never be cleared in time. The wait
/// for admission does not count, or hosts with long backlogs would starve those that have none.
const URGENT_AFTER: Duration = Duration::from_secs(3);

/// How long requests wait while no replica of the shard has an open route.
const NO_ROUTE_TIMEOUT: Duration = OUTAGE_MAX;

/// How long a replica must be silent before the other replicas' closed routes make requests fail. A
/// write that was in flight to it could not fail any sooner.
const SILENCE_TIMEOUT: Duration = REQUEST_LIFE;

/// How long requests wait after the last open route has closed, if every replica is connected or was
/// gone before that. A brief silence between two nodes can remove a replica, which then returns at
/// once. And a copy can be retired in favour of one that the gateway has yet to be told of.
const CLOSED_GRACE: Duration = Duration::from_secs(2);

/// At a change of view, the other site's routes close later and often open sooner. So for this long after
/// a route has changed, bulk waits for a near copy that expects to serve. Its data would otherwise cross the
/// link twice, beyond the nodes' windows.
const DETOUR_AFTER: Duration = Duration::from_millis(250);

/// A write whose host was seen at most this long before its first turn, before the end of an outage, or
/// before another write was found to have overtaken it, needs no check.
const UNCHECKED_WAIT_MAX: Duration = Duration::from_millis(100);

/// How long a read waits for its turn to be moved from a copy that is slow to read.
const RECALL_ALL_AFTER: Duration = Duration::from_secs(5);

/// How many ids a gateway skips when it finds that it has used some that it does not remember. That
/// is as many as a year of the heaviest load takes.
const IDS_SKIPPED: u64 = 1 << 44;

/// One request in so many is timed by stage. A prime does not fall in step with a host's pattern.
const TIMED_ONE_IN: u64 = 17;

/// The state that all of a gateway's shards share.
pub(super) struct Context {
    pub(super) id: GatewayId,
    pub(super) incarnation: Incarnation,
    pub(super) site: Site,
    /// No write is sent before this time, which follows a start or a pause.
    pub(super) writes_from: Instant,
    /// A part that was sent twice may still be on its way when it has been answered, until this time.
    pub(super) repeats_live_until: Instant,
    pub(super) connections: Connections,
    pub(super) passes: super::passes::Passes,
    pub(super) windows: BTreeMap<(NodeId, Class), Window>,
    pub(super) removed: BTreeSet<NodeId>,
    pub(super) timelines: Timelines,
    pub(super) reads_locally: bool,
    pub(super) in_force: Version,
    /// What the next poll tells the driver, before any answer.
    pub(super) news: Vec<RouterOutput>,
    pub(super) runs: Runs,
    pub(super) spare_tables: Vec<Table>,
}

impl Context {
    fn window(&mut self, node: NodeId, class: Class) -> &mut Window {
        self.windows.entry((node, class)).or_insert_with(Window::for_requests)
    }
}

/// Why [`Shard::send_batch`] stopped.
pub(super) enum SendOutcome {
    Done,
    More,
    /// The connection was quiet, and writes wait for the answer that brings a lease and the node's clock.
    Roused,
    WindowFull(WindowWait),
}

/// What a blocked queue waits for: room in the window of one node and class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WindowWait {
    node: NodeId,
    class: Class,
    /// False if the queue has waited for [`URGENT_AFTER`]. Such queues sort first, and so are
    /// unblocked first.
    can_wait: bool,
    /// Whether the shard has nothing in flight, which lets it use the window's reserve.
    use_reserve: bool,
}

impl WindowWait {
    pub(super) fn has_room(self, context: &Context) -> bool {
        context
            .windows
            .get(&(self.node, self.class))
            .is_none_or(|window| window.has_room_for(self.use_reserve))
    }
}

/// A shard's parts. One that has none leaves its table to the next, which finds it in the cache and large enough.
type Table = Series<RequestId, Pending>;
const SPARE_TABLES_MAX: usize = 64;

/// A part of a request, from its arrival until it succeeds or fails.
pub(super) struct Pending {
    part: Part,
    /// The checksums of a write's data, as it arrived.
    sums: Sums,
    volume: VolumeId,
    arrived: Instant,
    enqueued: Instant,
    /// The replica that the part was sent to and the time of sending, until that replica answers.
    in_flight: Option<(NodeId, Instant)>,
    /// The same for a replica from which a read was recalled. That one may still answer first.
    recalled: Option<(NodeId, Instant)>,
    /// Until this time a sequencer may still accept a write that was sent.
    live_until: Instant,
    /// The error to report once `live_until` has passed.
    failure: Option<Failure>,
    /// It is fixed when the part is first sent.
    fingerprint: Option<Fingerprint>,
    setbacks: Setbacks,
}

impl Pending {
    fn payload(&self) -> u64 {
        match &self.part.command {
            Command::Read(extent, _) => extent.len,
            Command::Write(piece, _) => piece.payload(),
            Command::Map(..)
            | Command::MapWritten(..)
            | Command::Reservations(_)
            | Command::Describe
            | Command::Date
            | Command::Flush(_)
            | Command::Change(_) => 0,
        }
    }

    fn cost(&self) -> u64 {
        cost(self.payload())
    }

    fn class(&self) -> Class {
        Class::of(self.payload())
    }
}

/// A write that has waited for its first turn is checked when that comes. Its later turns are not,
/// because a client can answer only a few checks before its reply.
fn needs_first_check(now: Instant, part: &Part, jobs: &Jobs) -> bool {
    matches!(part.command, Command::Write(..))
        && jobs.first_wait(part.tag, now).is_some_and(|wait| wait > UNCHECKED_WAIT_MAX)
}

fn sums_of(part: &Part) -> Sums {
    if let Command::Write(piece, _) = &part.command { Sums::of(piece) } else { Sums::default() }
}

/// The node's `clock` goes on when the gateway's memory goes back. The contents count too, because
/// the gateway may send a request before it has had a new reading.
fn fingerprint(volume: VolumeId, command: &Command, sums: &Sums, clock: Instant) -> Fingerprint {
    let (at, contents) = match command {
        Command::Write(piece, _) => match &piece.content {
            Content::Data(_) => (piece.offset, XxHash3_64::oneshot(sums.all().as_flattened())),
            Content::Zero(len) | Content::Lost(len) => (piece.offset, *len),
        },
        Command::Change(change) => (u64::MAX, hash_of(change)),
        _ => return Fingerprint::default(),
    };
    let words = [clock.0, volume.0, at, contents].map(u64::to_le_bytes);
    Fingerprint(XxHash3_64::oneshot(words.as_flattened()) as u32)
}

fn hash_of(change: &FenceChange) -> u64 {
    XxHash3_64::oneshot(&codec::to_vec(change))
}

fn is_slow_to_read(preference: Preference) -> bool {
    matches!(preference, Preference::SlowToRead | Preference::BehindOnReads)
}

/// The routes to one shard's replicas, and the requests that are outstanding for the shard.
pub(super) struct Shard {
    pub(super) marks: Marks,
    group: GroupId,
    index: ShardIndex,
    /// The furthest write that each node has acknowledged. They are kept apart because one may be forged.
    commits: SmallMap<NodeId, LogPoint, 1>,
    /// The route that each replica last reported on its current connection. Replicas in the
    /// gateway's own site come first.
    routes: SmallVec<(NodeId, Option<Route>), 4>,
    /// How many of the replicas are in the gateway's own site.
    local_replicas: usize,
    /// When a route was last known to be open. [`NO_ROUTE_TIMEOUT`] counts from this time.
    routed_until: Instant,
    /// Since when the copies have held writes back, if the last route to open did.
    held_since: Option<Instant>,
    /// The end of the [`CLOSED_GRACE`] period.
    grace_until: Instant,
    route_changed_at: Instant,
    /// When a replica last left the placements.
    dropped_at: Option<Instant>,
    /// When a replica was last known to serve this gateway, or to be about to.
    reached_until: Instant,
    /// What a cut would be reported as. It is the absence that came with the last open route, if any.
    absence: Option<CutOffIn>,
    /// Whether no such replica has been reached for a lease since then.
    was_cut_off: bool,
    /// The end of the last stall after which a route has opened, or when a connection was lost with
    /// requests in flight.
    rerouted_at: Instant,
    stalls: Stalls,
    attends: bool,
    unbroken: Unbroken,
    /// The last mark that a node has given on its present connection.
    mark: Option<(NodeId, Instant)>,
    last_id: RequestId,
    /// The highest that has failed, or has committed while its host may have been gone.
    last_unvouched: RequestId,
    pending: Table,
    unsent: [Unsent; 2],
    /// The writes that a muster has turned away. They are sent again at the next tick.
    deferred: Vec<RequestId>,
    /// No part is overdue or has failed until then, so a backlog costs nothing at a tick.
    next_scan: Instant,
}

impl Shard {
    /// `cut` is what an earlier run of the gateway has left unreported.
    pub(super) fn new(now: Instant, (group, index): ShardId, cut: Option<CutOffIn>) -> Shard {
        Shard {
            marks: Marks::default(),
            group,
            index,
            commits: SmallMap::default(),
            routes: SmallVec::new(),
            local_replicas: 0,
            routed_until: now,
            held_since: None,
            grace_until: now,
            route_changed_at: now,
            dropped_at: None,
            // A new connection is given as long as an open one takes to be found silent.
            reached_until: now + LEASE,
            absence: cut.or(Some(CutOffIn::Unknown)),
            was_cut_off: cut.is_some() || mutants::active(Mutant::InventCut),
            rerouted_at: now,
            stalls: Stalls::default(),
            attends: false,
            unbroken: Unbroken::default(),
            mark: None,
            last_id: RequestId(0),
            last_unvouched: RequestId(0),
            deferred: Vec::new(),
            pending: Series::default(),
            unsent: Default::default(),
            next_scan: now,
        }
    }

    pub(super) fn id(&self) -> ShardId {
        (self.group, self.index)
    }

    pub(super) fn take_table(&mut self, context: &mut Context) {
        if !self.pending.has_memory() {
            self.pending = context.spare_tables.pop().unwrap_or_default();
        }
    }

    pub(super) fn give_up_table(&mut self, context: &mut Context) {
        if self.pending.is_empty() && self.pending.has_memory() {
            let table = std::mem::take(&mut self.pending);
            if context.spare_tables.len() < SPARE_TABLES_MAX {
                context.spare_tables.push(table);
            }
        }
    }

    pub(super) fn set_placements(
        &mut self,
        now: Instant,
        context: &mut Context,
        mut placements: Vec<Placement>,
    ) {
        placements.sort_by_key(|placement| placement.site != context.site);
        for (node, _) in self.routes.clone() {
            if placements.iter().all(|placement| placement.node != node) {
                self.disconnect(now, context, node);
                context.connections.release_calmly(now, Peer::Node(node));
                self.dropped_at = Some(now);
            }
        }
        let furthest = self.acknowledged();
        for (node, point) in self.commits.clone().iter() {
            if Some((*point, node)) < furthest && placements.iter().all(|it| it.node != node) {
                self.commits.remove(node);
            }
        }
        self.set_attention(now, context, false);
        self.local_replicas =
            placements.iter().filter(|placement| placement.site == context.site).count();
        let known: BTreeMap<_, _> = std::mem::take(&mut self.routes).into_iter().collect();
        if placements.iter().all(|placement| !known.contains_key(&placement.node)) {
            // All the replicas are new, so they get the full timeout to open a route.
            self.routed_until = now;
        }
        for Placement { node, .. } in placements {
            self.routes.push((node, known.get(&node).copied().flatten()));
            if !known.contains_key(&node) {
                context.connections.dial_calmly(now, Peer::Node(node));
                self.watch(now, context, node);
            }
        }
        self.review_attention(now, context);
    }

    pub(super) fn has_replica_on(&self, node: NodeId) -> bool {
        self.routes.iter().any(|(replica, _)| *replica == node)
    }

    /// The furthest write that has been acknowledged. It shows a member that its disk has gone back, even
    /// if every other disk has too.
    pub(super) fn acknowledged(&self) -> Option<(LogPoint, NodeId)> {
        self.commits.iter().map(|(node, point)| (*point, node)).max()
    }

    pub(super) fn note_commit(&mut self, context: &Context, point: LogPoint, node: NodeId) {
        let furthest = self.commits.get_or_insert_with(node, LogPoint::default);
        if point.timeline > furthest.timeline {
            context.timelines.note(self.group, node, point.timeline);
        }
        *furthest = point.max(*furthest);
    }

    fn forget_commits_of(&mut self, removed: &BTreeSet<NodeId>) {
        let nodes = Vec::from_iter(self.commits.keys().filter(|it| removed.contains(&it.disk())));
        nodes.into_iter().for_each(|node| self.commits.remove(node));
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Asks `node`, if it has a replica of this shard, to report its route and every change of it.
    ///
    /// The replica may have seen no cut, because it has restarted or the connection was reset.
    pub(super) fn watch(&mut self, now: Instant, context: &mut Context, node: NodeId) {
        if self.has_replica_on(node) {
            context.passes.show_all(&mut context.connections, node, (self.group, self.index));
            if let Some((point, _)) = self.acknowledged() {
                let message = GroupMessage::Acknowledged(self.index, point);
                context.connections.send(Peer::Node(node), self.group, message);
            }
            let cut_off_in = self.cut_off_in(now);
            self.was_cut_off = cut_off_in.is_some();
            context.connections.send(
                Peer::Node(node),
                self.group,
                GroupMessage::Watch { site: context.site, cut_off_in },
            );
        }
    }

    /// The cut that the members must be told of, if there has been one since the last open route.
    pub(super) fn cut_off_in(&self, now: Instant) -> Option<CutOffIn> {
        let is_cut_off = !self.is_reached() && now > self.reached_until + LEASE;
        self.absence.filter(|_| self.was_cut_off || is_cut_off)
    }

    fn is_reached(&self) -> bool {
        self.routes.iter().any(|(_, route)| reaches(*route))
    }

    pub(super) fn set_absence(&mut self, absence: Option<Absence>) {
        (self.absence, self.was_cut_off) = (absence.map(CutOffIn::Absence), false);
    }

    pub(super) fn set_route(
        &mut self,
        now: Instant,
        context: &mut Context,
        node: NodeId,
        said: Option<(Route, Option<Absence>)>,
    ) {
        let route = said.map(|(route, _)| route);
        if self.is_reached() {
            self.reached_until = now;
        }
        if self.routes.iter().any(|(_, route)| matches!(route, Some(Route::Open(_)))) {
            (self.routed_until, self.grace_until) = (now, now + CLOSED_GRACE);
        }
        let takes_writes =
            |route| matches!(route, Some(Route::Open(it)) if it != Preference::HoldsWrites);
        for (_, known) in self.routes.iter_mut().filter(|(replica, _)| *replica == node) {
            if takes_writes(route) && !takes_writes(*known) {
                self.rerouted_at = self.rerouted_at.max(self.stalls.last(now));
            }
            if std::mem::replace(known, route) != route {
                self.route_changed_at = now;
            }
        }
        if self.unbroken.note(node, said) {
            context.news.push(RouterOutput::Lapse(self.group, self.index));
        }
        if let Some(Route::Open(preference)) = route {
            self.held_since =
                (preference == Preference::HoldsWrites).then(|| self.held_since.unwrap_or(now));
        }
    }

    /// Forgets the node's route, and queues the requests that were in flight to it for resending.
    pub(super) fn disconnect(&mut self, now: Instant, context: &mut Context, node: NodeId) {
        self.set_route(now, context, node, None);
        self.mark.take_if(|(of, _)| *of == node);
        self.take_back_from(now, context, node);
        self.review_attention(now, context);
    }

    /// A replica that has closed its route will only turn requests away, and a slow path may take seconds to
    /// bring them there. So they are sent again at once, if another replica serves.
    pub(super) fn leave_closed_routes(&mut self, now: Instant, context: &mut Context) {
        if self.target(&context.connections).is_some() {
            for (node, route) in self.routes.clone() {
                if route == Some(Route::Closed) {
                    self.take_back_from(now, context, node);
                }
            }
        }
    }

    fn take_back_from(&mut self, now: Instant, context: &mut Context, node: NodeId) {
        for (id, pending) in self.pending.iter_mut() {
            if pending.in_flight.take_if(|(to, _)| *to == node).is_some() {
                context.window(node, pending.class()).cancel(pending.cost());
                self.unsent[pending.class()].insert(*id);
                self.rerouted_at = now;
            }
        }
    }

    /// Queues reads that wait at a copy that is slow to read for resending, if another is better: the newest
    /// if that one `takes_one`, and any that has waited for [`RECALL_ALL_AFTER`]. It takes one for each read
    /// that it answers, so if it proves to be as slow it says so before it has a long queue.
    pub(super) fn recall_reads(
        &mut self,
        now: Instant,
        context: &mut Context,
        takes_one: impl Fn(NodeId) -> bool,
    ) {
        let slowness = |node| {
            self.routes.iter().find_map(|entry| match *entry {
                (of, Some(Route::Open(it))) if of == node && is_slow_to_read(it) => Some(it),
                _ => None,
            })
        };
        let is_in_use = |node| {
            let window = |class| context.windows.get(&(node, class));
            Class::BOTH.into_iter().filter_map(window).any(|it| it.in_flight() > 0)
        };
        if !self.routes.iter().any(|(node, _)| slowness(*node).is_some() && is_in_use(*node)) {
            return;
        }
        let Some(target) = self.target(&context.connections) else { return };
        let is_worse = |node| slowness(node) > slowness(target);
        if !self.routes.iter().any(|it| is_worse(it.0)) {
            return;
        }
        let mut is_newest = takes_one(target);
        for (id, pending) in self.pending.iter_mut().rev() {
            let is_due = is_newest || now.since(pending.arrived) >= RECALL_ALL_AFTER;
            if is_due
                && !pending.part.command.is_logged()
                && let Some((node, sent)) = pending.in_flight.take_if(|(at, _)| is_worse(*at))
            {
                pending.recalled.get_or_insert((node, sent));
                context.window(node, pending.class()).cancel(pending.cost());
                self.unsent[pending.class()].insert(*id);
                is_newest = false;
            }
        }
    }

    pub(super) fn enqueue(&mut self, now: Instant, waited: Duration, volume: VolumeId, part: Part) {
        let arrived = now.before(waited);
        self.last_id.0 += 1;
        self.next_scan = self.next_scan.min(arrived + DEADLINE);
        let (in_flight, failure, fingerprint, live_until) = (None, None, None, arrived);
        let pending = Pending {
            sums: sums_of(&part),
            part,
            volume,
            arrived,
            enqueued: now,
            in_flight,
            recalled: None,
            live_until,
            failure,
            fingerprint,
            setbacks: Setbacks::default(),
        };
        self.unsent[pending.class()].insert(self.last_id);
        self.pending.insert(self.last_id, pending);
    }

    /// Queues a part that has waited for the driver, unless it has failed meanwhile.
    pub(super) fn requeue(&mut self, id: RequestId) {
        if let Some(pending) = self.pending.get(&id).filter(|it| it.failure.is_none()) {
            self.unsent[pending.class()].insert(id);
        }
    }

    /// The most preferred open replica in the gateway's own site, or else in the other site. One
    /// whose path has lately carried too little, or does not wake, comes last. One that is slow to read gives way only
    /// to one that reads better, since any other could refuse writes.
    fn target(&self, connections: &Connections) -> Option<NodeId> {
        let open = self.routes.iter().enumerate().filter_map(|(position, entry)| match *entry {
            (node, Some(Route::Open(it))) => Some((position >= self.local_replicas, it, node)),
            _ => None,
        });
        let rank = |(is_far, preference, node)| {
            let peer = Peer::Node(node);
            let is_doubted = connections.verdict(peer).holds_out || connections.fails_to_wake(peer);
            (is_doubted, is_far, preference, node)
        };
        let (nearest, ranked) = (rank(open.clone().min()?), open.map(rank));
        let (.., preference, first) = if nearest.0 { ranked.clone().min()? } else { nearest };
        if !is_slow_to_read(preference) {
            return Some(first);
        }
        let better = ranked.filter(|(is_slow, _, it, _)| !is_slow && *it < preference);
        let best = better.min_by_key(|rank| (is_slow_to_read(rank.2), *rank));
        Some(best.map_or(first, |(.., node)| node))
    }

    fn is_hasty_detour(&self, now: Instant, target: NodeId) -> bool {
        let near = &self.routes[..self.local_replicas];
        now.since(self.route_changed_at) < DETOUR_AFTER
            && near.iter().all(|(node, _)| *node != target)
            && near.iter().any(|(_, route)| *route == Some(Route::Soon))
    }

    /// Whether requests should fail instead of waiting for a route to open.
    fn is_unavailable(&self, now: Instant, connections: &Connections) -> bool {
        let closed = |route: &Option<Route>| *route == Some(Route::Closed);
        let are_closed_or_gone_by = |time: Instant| {
            self.routes.iter().all(|(node, route)| {
                let peer = Peer::Node(*node);
                let silence = time.since(connections.silent_since(peer));
                closed(route) || !connections.is_up(peer) && silence > SILENCE_TIMEOUT
            })
        };
        let refused =
            self.routes.iter().any(|(_, route)| closed(route)) && are_closed_or_gone_by(now);
        // The replica that was dropped may have been admitted all the same, and is then listed again.
        let may_return = self.dropped_at.is_some_and(|at| self.routed_until < at + CLOSED_GRACE);
        let in_grace =
            now < self.grace_until && (may_return || are_closed_or_gone_by(self.routed_until));
        (refused && !in_grace)
            || now.since(self.routed_until.max(connections.awake_since())) > NO_ROUTE_TIMEOUT
    }

    pub(super) fn has_unsent(&self, class: Class) -> bool {
        !self.unsent[class].is_empty()
    }

    /// Sends about [`PART_MAX`] bytes of requests of one class. If the shard is unavailable, it
    /// fails all the unsent requests of that class instead.
    pub(super) fn send_batch(
        &mut self,
        now: Instant,
        class: Class,
        context: &mut Context,
        jobs: &mut Jobs,
    ) -> SendOutcome {
        let Some(target) = self.target(&context.connections) else {
            if !self.unsent[class].is_empty() && self.is_unavailable(now, &context.connections) {
                self.was_cut_off |= self.absence == Some(CutOffIn::Unknown) && !self.is_reached();
                for id in std::mem::take(&mut self.unsent[class]).iter() {
                    self.fail(now, jobs, id, Failure::Unavailable);
                }
            }
            return SendOutcome::Done;
        };
        if class == Class::Bulk && self.is_hasty_detour(now, target) {
            return SendOutcome::Done;
        }
        // Writes that are held wait here, where they keep no other group from the node. They fail at
        // once if that goes on, as do requests with no route.
        let is_held = self.routes.contains(&(target, Some(Route::Open(Preference::HoldsWrites))));
        let has_lasted = self.held_since.is_some_and(|since| now.since(since) > NO_ROUTE_TIMEOUT);
        let (mut sent, mut run) = (0, 0);
        let is_current =
            self.unsent[class].is_empty() || context.connections.rouse(now, Peer::Node(target));
        let may_log = is_current && now >= context.writes_from;
        while let Some(id) = self.next_to_send(class, may_log, is_held && !has_lasted) {
            let pending = &self.pending[&id];
            let is_refused = is_held && matches!(pending.part.command, Command::Write(..));
            let use_reserve =
                self.unsent.iter().map(Unsent::len).sum::<usize>() == self.pending.len();
            if now.since(pending.arrived) > SEND_DEADLINE
                || !jobs.is_wanted(pending.part.tag)
                || is_refused
            {
                self.fail(now, jobs, id, Failure::Unavailable);
            } else if self.needs_host_check(&pending.part, jobs) {
                jobs.await_host_check(pending.part.tag, id);
                self.unsent[class].remove(&id);
            } else if sent >= run && !context.window(target, class).has_room_for(use_reserve) {
                let can_wait = now.since(pending.enqueued) < URGENT_AFTER;
                return SendOutcome::WindowFull(WindowWait {
                    node: target,
                    class,
                    can_wait,
                    use_reserve,
                });
            } else if sent >= PART_MAX {
                return SendOutcome::More;
            } else if needs_first_check(now, &pending.part, jobs) {
                jobs.await_host_check(pending.part.tag, id);
                self.unsent[class].remove(&id);
            } else {
                if sent == 0 && class == Class::Small && self.unsent[class].len() > 1 {
                    let window = &context.windows[&(target, class)];
                    run = context.runs.begin(window, now.since(pending.arrived));
                }
                jobs.note_sent(pending.part.tag);
                sent += self.send(now, context, jobs, id, target);
            }
        }
        if is_current { SendOutcome::Done } else { SendOutcome::Roused }
    }

    /// Until when a sequencer may accept a part that has not been answered.
    pub(super) fn live_until(&self) -> Option<Instant> {
        self.pending.iter().map(|(_, it)| it.live_until).max()
    }

    fn needs_host_check(&self, part: &Part, jobs: &Jobs) -> bool {
        matches!(part.command, Command::Write(..))
            && jobs.host_unseen_for(part.tag, self.rerouted_at) > UNCHECKED_WAIT_MAX
    }

    fn next_to_send(&self, class: Class, may_log: bool, holds_writes: bool) -> Option<RequestId> {
        let must_wait = |command: &Command| {
            (!may_log && command.is_logged())
                || (holds_writes && matches!(command, Command::Write(..)))
        };
        self.unsent[class].iter().find(|id| !must_wait(&self.pending[id].part.command))
    }

    fn send(
        &mut self,
        now: Instant,
        context: &mut Context,
        jobs: &Jobs,
        id: RequestId,
        to: NodeId,
    ) -> u64 {
        let low_water = self.pending.iter().next().map_or(id, |(oldest, _)| *oldest);
        let pending = self.pending.get_mut(&id).expect("an unsent request is pending");
        self.unsent[pending.class()].remove(&id);
        jobs.restamp(&mut pending.part);
        if pending.fingerprint.is_some() && pending.part.command.is_logged() {
            context.repeats_live_until = now + with_drift(REQUEST_LIFE);
        }
        let volume = pending.volume;
        let fingerprint = *pending.fingerprint.get_or_insert_with(|| {
            let clock = context.connections.peer_clock(Peer::Node(to));
            fingerprint(volume, &pending.part.command, &pending.sums, clock)
        });
        let (gateway, incarnation) = (context.id, context.incarnation);
        let origin = Origin { gateway, incarnation, id, low_water, fingerprint };
        let given = self.mark.filter(|(of, _)| *of == to).unwrap_or_default().1;
        let (clock, setbacks) = (context.connections.peer_clock(Peer::Node(to)), pending.setbacks);
        let mut expiry = || {
            // The write must expire by its deadline, or its error would be late.
            let life = REQUEST_LIFE.min((pending.arrived + DEADLINE).since(now));
            pending.live_until = pending.live_until.max(now + with_drift(life));
            clock + life
        };
        let request = match pending.part.command.clone() {
            Command::Read(extent, token) if context.reads_locally => {
                Request::LocalRead(volume, extent, token, now)
            }
            Command::Read(extent, token) if context.in_force >= Version::TAGGED => {
                Request::DatedRead(volume, extent, token, now)
            }
            Command::Read(extent, token) => Request::Read(volume, extent, token),
            Command::Reservations(token) => Request::Reservations(volume, token),
            Command::Describe => Request::Describe(volume),
            Command::Date => Request::Date(volume),
            Command::Flush(token) => Request::Flush(volume, token),
            Command::Map(extent, token) => Request::Map(volume, extent, token),
            Command::MapWritten(extent, token, bitmaps) => {
                Request::MapWritten(volume, extent, token, bitmaps)
            }
            Command::Write(piece, token) => Request::Write {
                write: Write {
                    origin,
                    volume,
                    token,
                    piece: Summed::new(piece, pending.sums.clone()),
                    first: pending.part.first,
                    place: None,
                }
                .into(),
                expires: expiry(),
                mark: given.max(clock),
                setbacks,
            },
            Command::Change(change) => Request::Change {
                update: Box::new(FenceUpdate { origin, volume, change: *change }),
                expires: expiry(),
            },
        };
        context.connections.send(Peer::Node(to), self.group, GroupMessage::Request(id, request));
        pending.in_flight = Some((to, now));
        context.window(to, pending.class()).take(pending.cost());
        pending.cost()
    }

    /// Returns the commit that the reply reports, which the caller must [release](Shard::release_commit).
    pub(super) fn handle_reply(
        &mut self,
        now: Instant,
        context: &mut Context,
        jobs: &mut Jobs,
        from: NodeId,
        id: RequestId,
        (reply, times): (Reply, NodeTimes),
    ) -> Option<Commit> {
        let has_better_target =
            |shard: &Shard| shard.target(&context.connections).is_some_and(|node| node != from);
        let reply = match reply {
            Reply::Failed(Failure::NoSpace) if has_better_target(self) => Reply::Retry,
            reply => reply,
        };
        let pending = self.pending.get_mut(&id)?;
        if matches!(reply, Reply::Done(_))
            && let Some(first) = pending.recalled.take_if(|(at, _)| *at == from)
        {
            if let Some((other, _)) = pending.in_flight.replace(first) {
                context.window(other, pending.class()).cancel(pending.cost());
            }
            context.window(from, pending.class()).take(pending.cost());
            self.unsent[pending.class()].remove(&id);
        }
        let outcome = match &reply {
            Reply::Done(outcome) => Some(outcome),
            Reply::Committed(_) => Some(&Outcome::Written),
            Reply::Failed(_) | Reply::Retry | Reply::Overtaken => None,
        };
        if let Some(outcome) = outcome
            && pending.in_flight.is_some_and(|(to, _)| to == from)
            && let Err(invalid) = pending.part.command.validate_outcome(outcome)
        {
            context.connections.reject(Peer::Node(from), self.group, invalid);
            return None;
        }
        let (_, sent) = pending.in_flight.take_if(|(to, _)| *to == from)?;
        let took = now.since(sent);
        let peer_wait = times.peer_wait.min(took);
        let is_near = self.routes[..self.local_replicas].iter().any(|(node, _)| *node == from);
        // These queue at the leader, whose own window suits them to the link and the disks.
        let is_overtaken_there =
            is_near && pending.class() == Class::Bulk && pending.part.command.is_logged();
        let window = context.window(from, pending.class());
        if is_near && pending.class() == Class::Small && matches!(reply, Reply::Committed(_)) {
            window.note_transit(pending.cost(), times.transit(took));
        }
        match is_overtaken_there {
            true => window.complete_unhurried(pending.cost(), took - peer_wait),
            false => window.complete(pending.cost(), took - peer_wait),
        }
        jobs.note_peer_wait(pending.part.tag, peer_wait);
        match reply {
            Reply::Done(outcome) => {
                jobs.finish_part(pending.part.tag, Ok(outcome));
                self.pending.remove(&id);
            }
            Reply::Committed(point) => {
                if pending.part.command.is_marked() {
                    context.news.push(RouterOutput::Committed(pending.part.tag, point.index));
                }
                self.stalls.note_commit(now);
                self.forget_commits_of(&context.removed);
                self.note_commit(context, point, from);
                return Some(Commit {
                    shard: self.marks.slot,
                    request: id,
                    timeline: point.timeline,
                    arrived: now,
                    leased_until: context.connections.leased_until(Peer::Node(from)),
                    took,
                    times: NodeTimes { peer_wait, ..times },
                });
            }
            // The log refuses every duplicate of this write too, so there is no need to wait for
            // them to expire.
            Reply::Failed(failure @ (Failure::Fenced(_) | Failure::InDoubt)) => {
                pending.live_until = now;
                self.fail(now, jobs, id, failure);
            }
            Reply::Failed(Failure::Late(newer)) if mutants::active(Mutant::RenewMark) => {
                if let Command::Write(_, token) = &mut pending.part.command {
                    token.authority = Authority::Host { path: token.path(), mark: newer };
                }
                self.unsent[pending.class()].insert(id);
            }
            // The same goes for these, since neither a mark nor its stamp is ever renewed.
            Reply::Failed(
                failure @ (Failure::Late(_)
                | Failure::OldStamp(_)
                | Failure::BadReservation
                | Failure::Unsettled(_)),
            ) if pending.part.command.is_marked() => {
                pending.live_until = now;
                self.fail(now, jobs, id, failure);
            }
            Reply::Failed(Failure::OldStamp(stamp)) => match pending.part.command {
                Command::Write(..) if jobs.is_wanted(pending.part.tag) => {
                    jobs.await_confirmation(pending.part.tag, id, stamp);
                }
                // The change has been applied, so a duplicate would do nothing.
                Command::Change(_) => {
                    pending.live_until = now;
                    self.fail(now, jobs, id, Failure::OldStamp(stamp));
                }
                _ => self.fail(now, jobs, id, Failure::Unavailable),
            },
            // A duplicate of the change would do nothing either.
            Reply::Failed(
                failure @ (Failure::StampHeld(..)
                | Failure::Held
                | Failure::Occupied(_)
                | Failure::Shared
                | Failure::NotSeated
                | Failure::TooManySeats),
            ) if matches!(pending.part.command, Command::Change(_)) => {
                pending.live_until = now;
                self.fail(now, jobs, id, failure);
            }
            Reply::Failed(Failure::NotSeated) => match pending.part.command {
                Command::Write(..) if jobs.is_wanted(pending.part.tag) => {
                    jobs.await_seat(pending.part.tag, id);
                }
                _ => self.fail(now, jobs, id, Failure::Unavailable),
            },
            Reply::Failed(Failure::IdReused) => {
                if id.0 / IDS_SKIPPED == self.last_id.0 / IDS_SKIPPED {
                    self.last_id.0 = self.last_id.0.wrapping_add(IDS_SKIPPED) % (1 << 63);
                }
                self.fail(now, jobs, id, Failure::IdReused);
            }
            Reply::Failed(Failure::Uncovered) => {
                pending.setbacks.is_whole = true;
                jobs.note_overtaken(pending.part.tag, now);
                self.unsent[pending.class()].insert(id);
            }
            Reply::Failed(Failure::Mustering) => self.deferred.push(id),
            Reply::Failed(failure) => self.fail(now, jobs, id, failure),
            Reply::Retry if sums_of(&pending.part) != pending.sums => {
                self.fail(now, jobs, id, Failure::Lost)
            }
            Reply::Retry => self.unsent[pending.class()].insert(id),
            Reply::Overtaken => {
                jobs.note_overtaken(pending.part.tag, now);
                pending.setbacks.overtaken = pending.setbacks.overtaken.saturating_add(1);
                self.unsent[pending.class()].insert(id);
            }
        }
        None
    }

    /// Finishes a part that has committed, unless it has failed while it was held. A promotion may have
    /// given it up meanwhile, so the lease and the group's `newest` timeline are checked as on its arrival.
    pub(super) fn release_commit(
        &mut self,
        now: Instant,
        jobs: &mut Jobs,
        commit: Commit,
        newest: Timeline,
    ) {
        let id = commit.request;
        let Some(pending) = self.pending.get(&id).filter(|it| it.failure.is_none()) else { return };
        if commit.timeline < newest {
            self.fail(now, jobs, id, Failure::Unavailable);
        } else if now >= commit.leased_until {
            self.requeue(id);
        } else {
            let save = now.since(commit.arrived);
            jobs.note_peer_wait(pending.part.tag, commit.times.peer_wait + save);
            if id.0.is_multiple_of(TIMED_ONE_IN)
                && matches!(pending.part.command, Command::Write(..))
            {
                let queued = commit.arrived.since(pending.arrived).saturating_sub(commit.took);
                jobs.report_times(commit.times.of_write(queued, commit.took, save));
            }
            let is_awaited = vouch::is_awaited(now, jobs, pending.part.tag);
            jobs.commit_part(pending.part.tag, commit.timeline);
            self.note_end(id, is_awaited);
            self.pending.remove(&id);
        }
    }

    /// Reports the error now if the request can no longer be accepted. Otherwise a later timeout
    /// scan reports it.
    fn fail(&mut self, now: Instant, jobs: &mut Jobs, id: RequestId, failure: Failure) {
        self.note_end(id, false);
        let pending = self.pending.get_mut(&id).expect("a request fails once");
        self.unsent[pending.class()].remove(&id);
        pending.failure = Some(failure);
        if now >= pending.live_until {
            jobs.finish_part(pending.part.tag, Err(failure));
            self.pending.remove(&id);
        } else {
            self.next_scan = now;
        }
    }

    pub(super) fn fail_overdue(&mut self, now: Instant, context: &mut Context, jobs: &mut Jobs) {
        std::mem::take(&mut self.deferred).into_iter().for_each(|id| self.requeue(id));
        if now < self.next_scan {
            return;
        }
        let oldest = self.pending.iter().map(|(_, pending)| pending.arrived).min();
        self.next_scan = oldest.unwrap_or(now) + DEADLINE;
        let failure_of = |(id, pending): (&RequestId, &Pending)| {
            let overdue = now.since(pending.arrived) > DEADLINE;
            Some((*id, pending.failure.or(overdue.then_some(Failure::Unavailable))?))
        };
        for (id, failure) in self.pending.iter().filter_map(failure_of).collect::<Vec<_>>() {
            if let Some(pending) = self.pending.get_mut(&id)
                && let Some((node, sent)) = pending.in_flight.take()
            {
                context.window(node, pending.class()).complete(pending.cost(), now.since(sent));
            }
            self.fail(now, jobs, id, failure);
        }
    }
}
