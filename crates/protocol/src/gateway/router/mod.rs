//! The half of the gateway that faces the nodes. It sends each request to a replica that can serve it.
//! Its driver is the [`Gateway`](super::Gateway), or a test that needs a bare client of the nodes.
//!
//! The gateway hides failures by sending a request again, to whichever replica then reports an open
//! route. The log drops duplicates, so a resent write is applied once. Every write carries an
//! expiry time, after which no sequencer accepts it. The gateway reports an error only after that
//! time, so a write that failed cannot be ordered after a later one. In case a node's clock
//! has stood still, a write also carries a mark, and a member that finds it overtaken asks its
//! gateway whether it has failed: see `node/view/order`.
//!
//! A gateway whose process was paused may hold writes of hosts that gave up long ago and have since
//! written the same blocks through another gateway. So it sends no write for a short time after it
//! resumes, in which its driver finds out which hosts have disconnected. A gateway that
//! was cut off may hold such writes too, and their hosts' closes may have been lost. So a write that
//! has waited for its first turn or through an outage, or was overtaken while it was held up, is sent
//! only once the driver has checked its host.

mod acknowledged;
mod cuts;
mod job;
mod passes;
mod runs;
mod shard;
mod shards;
#[cfg(test)]
mod tests;
mod timelines;
mod timeout_scan;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use self::acknowledged::{Acknowledged, PointChanges};
use self::acknowledged::{Commit, SavedPoints};
pub use self::cuts::Cuts;
use self::cuts::UnreportedCuts;
use self::job::Jobs;
pub use self::shard::Cover;
use self::shard::{Context, SendOutcome, Shard, WindowWait};
pub(super) use self::shards::Slot;
use self::shards::{Ready, Shards};
pub(super) use self::timelines::Timelines;
use self::timeout_scan::TimeoutScan;
use super::{Saved, Tag, VolumeAddress};
use crate::connections::{Change, Connections, Heard};
use crate::machine::Rejection;
use crate::mutants::{self, Mutant};
use crate::types::class::Class;
use crate::types::config::Timeline;
use crate::types::extent::{Extent, Piece};
use crate::types::fence::{FenceChange, FencingToken, Grant, WriterStamp};
use crate::types::ids::{GatewayId, GroupId, Incarnation, NodeId, Peer, ShardIndex, Site};
use crate::types::layout::Placement;
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::Index;
use crate::types::scope::Pass;
use crate::types::snapshot::Bitmaps;
use crate::types::stages::WriteTimes;
use crate::types::time::{Instant, LEASE, REQUEST_LIFE, with_drift};
use crate::types::validate::{Validity, require};
use crate::types::version::Version;
use crate::util::ready_queue::ReadyQueue;
use crate::util::rng::Rng;
use crate::wire::message::{Concern, GroupMessage, Reply, Route};
use crate::{Effect, Event, Machine};

/// How long writes are held after a pause. It is long enough for the driver to read what the kernel
/// has buffered for each socket, and so to see a close that is queued behind that data.
const RESUME_DELAY: Duration = Duration::from_millis(250);

/// A host's request, of any size. The gateway splits it into parts.
#[derive(Clone, Debug)]
pub enum Command {
    Read(Extent, FencingToken),
    /// Writes data or zeros.
    Write(Piece, FencingToken),
    Reservations(FencingToken),
    /// Asks which ranges of the extent hold data.
    Map(Extent, FencingToken),
    MapWritten(Extent, FencingToken, Box<Bitmaps>),
    /// Asks for what a new connection must know of the volume. It is as fresh as a read.
    Describe,
    /// The same, once every write that may have been acknowledged is committed where it is answered.
    Date,
    /// Fails if the host has been fenced.
    Flush(FencingToken),
    /// Changes who may write, or the volume's stamp.
    Change(Box<FenceChange>),
}

impl From<FenceChange> for Command {
    fn from(change: FenceChange) -> Command {
        Command::Change(Box::new(change))
    }
}

impl Command {
    /// Checks that a node's `outcome` is an answer to this command.
    fn validate_outcome(&self, outcome: &Outcome) -> Validity {
        match self {
            Command::Read(extent, _) => outcome.validate_read(*extent),
            Command::Map(extent, _) | Command::MapWritten(extent, ..) => {
                outcome.validate_map(*extent)
            }
            Command::Write(..) | Command::Flush(_) => outcome.validate_written(),
            Command::Reservations(_) => {
                require(matches!(outcome, Outcome::Reservations(_)), "it is not a report")
            }
            Command::Change(change) if !change.is_described() => outcome.validate_written(),
            Command::Describe | Command::Date | Command::Change(_) => {
                require(matches!(outcome, Outcome::Described(_)), "it is not a description")
            }
        }
    }

    /// Whether it is a registered host's, and has a mark.
    fn is_marked(&self) -> bool {
        match self {
            Command::Write(_, token) => token.is_of_host(),
            Command::Change(change) => change.is_reservation(),
            _ => false,
        }
    }

    fn is_logged(&self) -> bool {
        matches!(self, Command::Write(..) | Command::Change(_))
    }
}

/// What the driver tells the router.
#[derive(Debug)]
pub enum RouterInput {
    /// The nodes that hold a group's replicas, including replicas that are being moved away. The
    /// driver sends this before the group's first request, and again whenever it changes.
    Placements(GroupId, Vec<Placement>),
    /// All the gateway's passes. The driver sends each before its volume's first request.
    Passes(Vec<(GroupId, Pass)>),
    /// The nodes to stay connected to although no request needs them, so that a path that is broken
    /// shows before a host depends on it. It replaces the previous set.
    KeepConnected(BTreeSet<NodeId>),
    /// The nodes that the operator has removed, of which the driver delivers no more messages. A thief
    /// may have forged their commits, so those fail no write, and the shard's next commit replaces them.
    /// Until then they still reveal a rollback. It replaces the previous set.
    Removed(BTreeSet<NodeId>),
    /// A request, and how long it has already waited in the driver. One [`RouterOutput::Done`]
    /// answers it within 10 seconds, including that wait. The driver bounds the number of
    /// outstanding requests.
    Request(Tag, VolumeAddress, Command, Duration),
    /// The host has disconnected, so the request is not sent again. It is still answered, once it
    /// can no longer be ordered after a later write.
    Abandon(Tag),
    /// The host was still waiting for this write after the driver had heard of this stamp.
    Confirmed(Tag, WriterStamp),
    /// Send no more of this write until its host has been checked.
    Doubt(Tag),
    /// The host still waits for this write.
    HostChecked(Tag),
    /// Answers [`RouterOutput::CheckCover`], with whether the host has been seen.
    CoverChecked(Box<Cover>, bool),
    /// The driver has carried out the oldest unanswered [`RouterOutput::SavePoints`], or waits no longer for its disk.
    PointsSaved,
}

/// What the router tells the driver.
#[derive(Debug)]
pub enum RouterOutput {
    /// The duration is the longest [peer wait](crate::types::stages::NodeTimes) of the request's parts, together
    /// with the wait for the gateway's own disk.
    Done(Tag, Result<Outcome, Failure>, Duration),
    /// The log has refused a part of this write because the volume has this stamp. The write waits
    /// for [`RouterInput::Confirmed`] or [`RouterInput::Abandon`], or else fails in time.
    Confirm(Tag, WriterStamp),
    /// This write has waited for its first turn, through an outage, or while its blocks were
    /// rewritten. It waits for
    /// [`RouterInput::HostChecked`] or [`RouterInput::Abandon`], or else fails in time.
    CheckHost(Tag),
    /// The log has refused a part of this write because its grant lacks the seat. It waits as for a check.
    TakeSeat(Tag),
    /// Find out whether this write's host is there, if that can be done at once. The write goes on meanwhile.
    CheckCover(Tag, Box<Cover>),
    /// The stages of one of a sample of the writes.
    Timed(Box<WriteTimes>),
    /// Save these in place of the last, for [`Saved::cuts`]. Nothing waits for that.
    SaveCuts(Cuts),
    /// Save these changes, for [`Saved::points`]. Writes wait for the answer, which is
    /// [`RouterInput::PointsSaved`]. So it must come well within a [`LEASE`], whatever the disk does.
    SavePoints(PointChanges),
    /// A part of this request of a registered host has committed at this index.
    Committed(Tag, Index),
    /// A member asks whether the client with this grant is still there.
    RollCall(Grant),
    /// The log asks who has outlasted the loss of a site at this entry. It says whether the gateway has a cut to report.
    Muster(VolumeAddress, Index, bool),
    /// A member asks whether a registered host still has this path after this entry.
    Inquiry(Grant, Index),
    /// This entry has aborted the commands of the registered host with this path.
    Aborted(Grant, Index),
    /// The path to the shard has ended, or begun anew. See `shard/unbroken.rs`.
    Lapse(GroupId, ShardIndex),
}

type ShardId = (GroupId, ShardIndex);
/// Identifies a queue of unsent requests. Each shard has one for each class.
type QueueId = (Slot, Class);

fn placements_in(placements: &[Placement], shard: ShardIndex) -> Vec<Placement> {
    placements.iter().copied().filter(|placement| placement.shard == shard).collect()
}

/// The requests that are under way, and the routes to their shards.
pub struct Router {
    context: Context,
    last_event: Instant,
    resuming_until: Instant,
    jobs: Jobs,
    placements: BTreeMap<GroupId, Vec<Placement>>,
    kept_connected: BTreeSet<NodeId>,
    shards: Shards,
    cuts: UnreportedCuts,
    points: SavedPoints,
    /// The shards that have requests outstanding.
    busy: TimeoutScan<Slot>,
    ready: Ready,
    /// The queues that wait for room in a window.
    blocked: BTreeMap<WindowWait, ReadyQueue<QueueId>>,
    /// The queues that wait for a quiet connection to answer.
    roused: ReadyQueue<QueueId>,
}

impl Router {
    /// The driver must pass a new `seed` at every start. A gateway keeps no request on disk, so it
    /// sends no write until all the writes of its previous incarnation have expired.
    pub fn new(id: GatewayId, site: Site, seed: u64, now: Instant, saved: Saved) -> Router {
        let context = Context {
            id: id.process(),
            incarnation: Incarnation(Rng::new(seed).next_u32()),
            site,
            writes_from: now + with_drift(REQUEST_LIFE),
            repeats_live_until: now,
            connections: Connections::new(now),
            passes: Default::default(),
            windows: BTreeMap::new(),
            removed: BTreeSet::new(),
            timelines: Timelines::default(),
            reads_locally: false,
            in_force: Version::OLDEST,
            news: Vec::new(),
            runs: Default::default(),
            spare_tables: Vec::new(),
        };
        Router {
            context,
            last_event: now,
            resuming_until: now,
            jobs: Jobs::default(),
            placements: BTreeMap::new(),
            kept_connected: BTreeSet::new(),
            shards: Shards::default(),
            cuts: UnreportedCuts::inheriting(saved.cuts),
            points: SavedPoints::inheriting(saved.points),
            busy: TimeoutScan::default(),
            ready: Ready::default(),
            blocked: BTreeMap::new(),
            roused: ReadyQueue::default(),
        }
    }

    /// Lets nodes answer its reads without a round trip to their peers. Such a read can be stale if this
    /// process's clock and the node's both stand still. See `connections/local_reads.rs`.
    pub fn set_local_reads(&mut self, is_on: bool) {
        self.context.reads_locally = is_on;
    }

    /// From now on it sends nothing that a log takes in. Returns for how long a sequencer may still accept
    /// what this run or an earlier one has sent, which after a drain is usually no time.
    pub fn seal(&mut self, now: Instant) -> Duration {
        let inherited = std::mem::replace(&mut self.context.writes_from, Instant(u64::MAX));
        let pending = self.shards.all().filter_map(|shard| shard.live_until());
        pending.fold(inherited.max(self.context.repeats_live_until), Instant::max).since(now)
    }

    /// Holds writes only for `live_for`, which must be the longest that the last run's lanes have returned
    /// from [`seal`](Router::seal). It must be called before any event.
    pub fn succeed(&mut self, now: Instant, live_for: Duration) {
        self.context.writes_from = now + live_for.min(with_drift(REQUEST_LIFE));
    }

    /// Tells it the version that is in force. It sends nothing of a later one.
    pub fn set_version(&mut self, in_force: Version) {
        self.context.in_force = in_force;
    }

    pub(super) fn sharing(mut self, timelines: Timelines) -> Router {
        self.context.timelines = timelines;
        self
    }

    /// Whether the process has just resumed from a pause. While this holds, the driver should
    /// abandon the requests of hosts that have disconnected.
    pub fn is_resuming(&self, now: Instant) -> bool {
        self.was_paused(now) || now < self.resuming_until
    }

    /// The time by the clock of the first node that is connected, which other gateways read too.
    pub(super) fn common_time(&self, now: Instant) -> Instant {
        self.context.connections.estimate_first_clock(now).unwrap_or(now)
    }

    fn was_paused(&self, now: Instant) -> bool {
        now.since(self.last_event) > LEASE
    }

    fn handle_changes(&mut self, now: Instant) {
        for change in self.context.connections.take_changes() {
            self.handle_change(now, change);
        }
    }

    fn handle_change(&mut self, now: Instant, change: Change) {
        if let Change::Up(Peer::Node(node)) = change {
            self.points.greet(&mut self.context, node);
        }
        for shard in self.shards.all() {
            match change {
                Change::Up(Peer::Node(node)) => shard.watch(now, &mut self.context, node),
                Change::Down(Peer::Node(node)) => shard.disconnect(now, &mut self.context, node),
                Change::Up(_) | Change::Down(_) => return,
            }
            self.ready.offer(shard);
        }
    }

    fn handle_message(
        &mut self,
        now: Instant,
        node: NodeId,
        group: GroupId,
        message: GroupMessage,
    ) {
        let timeline = self.timeline(group);
        let mut commit = None;
        let Some(shard) = self.shards.on(group, node) else { return };
        let id = shard.id();
        match message {
            GroupMessage::Route(route, absence, held) => {
                // Our placements may be old, and the node may have another shard by now.
                let route = if held == Some(id.1) { route } else { Route::Closed };
                shard.set_route(now, &mut self.context, node, Some((route, absence)));
                shard.leave_closed_routes(now, &mut self.context);
                if matches!(route, Route::Open(_)) {
                    shard.set_absence(absence);
                    self.cuts.note_open_route(id, absence.is_some());
                    shard.recall_reads(now, &mut self.context, |_| true);
                }
                shard.review_attention(now, &mut self.context);
            }
            GroupMessage::Ask(question, mark) => {
                shard.set_mark(node, mark);
                let is_yes = shard.vouches(now, &self.context, &self.jobs, question);
                let needs_check = matches!(question.concern, Concern::Cover(_))
                    && !mutants::active(Mutant::EchoIsYes);
                return match shard.tag_of(question.write).filter(|_| is_yes && needs_check) {
                    Some(tag) => self.jobs.check_cover(tag, Cover { node, group, question }),
                    None => self.context.answer(node, group, question, is_yes),
                };
            }
            GroupMessage::Repeat => shard.watch(now, &mut self.context, node),
            GroupMessage::Inquiry(path, since) => {
                return self.context.news.push(RouterOutput::Inquiry(path, since));
            }
            GroupMessage::Aborted(path, at) => {
                return self.context.news.push(RouterOutput::Aborted(path, at));
            }
            GroupMessage::Muster(volume, loss) => {
                let address = VolumeAddress { group, shard: id.1, volume };
                let was_cut_off = shard.cut_off_in(now).is_some();
                return self.context.news.push(RouterOutput::Muster(address, loss, was_cut_off));
            }
            GroupMessage::RollCall(grant) => {
                return self.context.news.push(RouterOutput::RollCall(grant));
            }
            GroupMessage::Reply(request, reply, times) => {
                let is_leased = self.context.connections.holds_lease(now, Peer::Node(node));
                // A promotion may have given the write up. None becomes active within a lease of the
                // survivor's end, but a reply can wait for longer in the socket of a paused gateway.
                let reply = match reply {
                    Reply::Committed(point) if point.timeline < timeline => {
                        Reply::Failed(Failure::Unavailable)
                    }
                    Reply::Committed(_) if !is_leased => Reply::Retry,
                    reply => reply,
                };
                let is_of_write = matches!(reply, Reply::Committed(_));
                let reply = (reply, times);
                let (context, jobs) = (&mut self.context, &mut self.jobs);
                commit = shard.handle_reply(now, context, jobs, node, request, reply);
                if !is_of_write {
                    shard.recall_reads(now, &mut self.context, |better| better == node);
                }
            }
            _ => return,
        }
        if let Some(commit) = commit {
            self.points.hold(shard, commit);
        }
        shard.give_up_table(&mut self.context);
        self.ready.offer(shard);
    }

    /// The newest timeline in which a write of the group has committed.
    fn timeline(&mut self, group: GroupId) -> Timeline {
        self.context.timelines.newest(group, &self.context.removed)
    }

    fn release_commit(&mut self, now: Instant, commit: Commit) {
        let timeline = self.timeline(self.shards[commit.shard].id().0);
        let shard = &mut self.shards[commit.shard];
        shard.release_commit(now, &mut self.jobs, commit, timeline);
        shard.give_up_table(&mut self.context);
        self.ready.offer(shard);
    }

    fn handle_input(&mut self, now: Instant, input: RouterInput) {
        match input {
            RouterInput::Placements(group, placements) => {
                for slot in self.shards.of(group) {
                    let shard = &mut self.shards[slot];
                    let own = placements_in(&placements, shard.id().1);
                    shard.set_placements(now, &mut self.context, own);
                    // A group that was empty has had its points dropped.
                    self.points.note_change(shard);
                }
                self.points.set_placements(now, &mut self.context, group, &placements);
                self.placements.insert(group, placements);
            }
            RouterInput::Passes(all) => {
                for (group, pass) in self.context.passes.replace(all) {
                    let placements = self.placements.get(&group).into_iter().flatten();
                    for copy in placements.filter(|it| it.shard == pass.shard) {
                        passes::show(&mut self.context.connections, copy.node, group, &pass);
                    }
                }
            }
            RouterInput::KeepConnected(nodes) => {
                let connections = &mut self.context.connections;
                nodes.iter().for_each(|node| connections.dial_calmly(now, Peer::Node(*node)));
                for node in std::mem::replace(&mut self.kept_connected, nodes) {
                    connections.release_calmly(now, Peer::Node(node));
                }
            }
            RouterInput::Removed(nodes) => {
                self.context.removed = nodes;
                self.context.timelines.reconsider();
            }
            RouterInput::Request(tag, address, command, waited) => {
                let id = (address.group, address.shard);
                let shard = self.shards.get_or_insert_with(id, || {
                    let placements =
                        self.placements.get(&address.group).map_or(&[][..], Vec::as_slice);
                    self.cuts.watch(id);
                    let mut shard = Shard::new(now, id, self.cuts.all.get(&id).copied());
                    if let Some(&(point, node)) = self.points.all.get(&id) {
                        shard.note_commit(&self.context, point, node);
                    }
                    shard.set_placements(
                        now,
                        &mut self.context,
                        placements_in(placements, address.shard),
                    );
                    shard
                });
                shard.take_table(&mut self.context);
                for part in self.jobs.start(tag, shard.marks.slot, command, now.before(waited)) {
                    shard.enqueue(now, waited, address.volume, part);
                }
                if !std::mem::replace(&mut shard.marks.is_scanned, true) {
                    self.busy.insert(shard.marks.slot);
                }
                self.ready.offer(shard);
            }
            RouterInput::Abandon(tag) => {
                self.jobs.abandon(tag);
                self.release(tag);
            }
            RouterInput::Confirmed(tag, stamp) => {
                self.jobs.confirm(tag, stamp);
                self.release(tag);
            }
            RouterInput::Doubt(tag) => self.jobs.doubt(tag),
            RouterInput::HostChecked(tag) => {
                self.jobs.note_host_seen(tag, now);
                self.release(tag);
            }
            RouterInput::CoverChecked(it, is_there) => {
                self.context.answer(it.node, it.group, it.question, is_there)
            }
            RouterInput::PointsSaved => {
                self.points.finish_save().into_iter().for_each(|it| self.release_commit(now, it));
            }
        }
    }

    /// Queues the parts of a write that have waited for the driver to confirm it.
    fn release(&mut self, tag: Tag) {
        let Some((slot, parts)) = self.jobs.take_unconfirmed(tag) else { return };
        let shard = &mut self.shards[slot];
        parts.into_iter().for_each(|part| shard.requeue(part));
        self.ready.offer(shard);
    }

    fn handle_tick(&mut self, now: Instant) {
        for ((node, _), _) in self.context.windows.iter().filter(|(_, it)| it.in_flight() > 0) {
            self.context.connections.rouse(now, Peer::Node(*node));
        }
        self.busy.visit(|slot| {
            let shard = &mut self.shards[slot];
            shard.fail_overdue(now, &mut self.context, &mut self.jobs);
            shard.recall_reads(now, &mut self.context, |_| false);
            self.ready.offer(shard);
            shard.give_up_table(&mut self.context);
            shard.marks.is_scanned = shard.is_busy();
            shard.marks.is_scanned
        });
    }

    /// Picks the next queue to send from, starting with those whose window has room again. Queues
    /// are served round robin, so that a busy shard cannot keep a node's window to itself.
    fn next_ready(&mut self) -> Option<QueueId> {
        let mut unblocked = self.blocked.iter_mut().filter(|(it, _)| it.has_room(&self.context));
        let Some((&wait, waiting)) = unblocked.next() else {
            return self.ready.pop(&mut self.shards);
        };
        let id = waiting.pop();
        if waiting.is_empty() {
            self.blocked.remove(&wait);
        }
        id
    }
}

impl Machine for Router {
    type Input = RouterInput;
    type Output = RouterOutput;

    fn handle(&mut self, now: Instant, event: Event<RouterInput>) {
        if self.was_paused(now) {
            self.resuming_until = now + RESUME_DELAY;
            self.context.writes_from = self.context.writes_from.max(self.resuming_until);
        }
        self.last_event = now;
        let heard = self.context.connections.handle(now, event);
        self.handle_changes(now);
        match heard {
            Some(Heard::Group(Peer::Node(node), group, message)) => {
                self.handle_message(now, node, group, message);
                self.handle_changes(now);
            }
            Some(Heard::Tick) => self.handle_tick(now),
            Some(Heard::Local(input)) => self.handle_input(now, input),
            Some(Heard::Group(..)) | None => {}
        }
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<RouterOutput>>) {
        if self.context.connections.take_new_answer() {
            while let Some((slot, class)) = self.roused.pop() {
                self.ready.push(&mut self.shards[slot], class);
            }
        }
        while let Some(queue @ (slot, class)) = self.next_ready() {
            let shard = &mut self.shards[slot];
            match shard.send_batch(now, class, &mut self.context, &mut self.jobs) {
                SendOutcome::Done => {}
                SendOutcome::Roused => self.roused.push(queue),
                SendOutcome::More => self.ready.push(shard, class),
                SendOutcome::WindowFull(wait) => self.blocked.entry(wait).or_default().push(queue),
            }
        }
        self.context.connections.flush(effects);
        let cuts = self.cuts.scan(now, &mut self.shards);
        effects.extend(cuts.map(RouterOutput::SaveCuts).map(Effect::Local));
        let points = self.points.start_save(&mut self.shards);
        effects.extend(points.map(RouterOutput::SavePoints).map(Effect::Local));
        effects.extend(self.context.news.drain(..).map(Effect::Local));
        effects.extend(self.jobs.take_answers().map(Effect::Local));
    }

    fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>) {
        self.context.connections.due_heartbeats(now, peers);
    }

    fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        self.context.connections.take_rejections()
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.context.connections.round_trip(peer)
    }
}
