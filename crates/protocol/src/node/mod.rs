//! A storage node.
//!
//! The node's durable state is the [`DurableState`], which changes only by journal [`Record`]s.
//! Each copy in it also has a volatile `Replica`. All replicas use one `Shared`, which holds the
//! connections, the journal and the write windows.
//!
//! Handling an event mostly just records it and marks the replicas that it affects.
//! [`Machine::poll`] then advances each marked replica, so that a batch of events costs one round
//! of acknowledgements.

mod damage;
mod durable_state;
mod idleness;
mod interface;
mod lacking;
mod lane_news;
mod other_shards;
mod peers;
mod proposer_client;
mod record_check;
mod replica;
mod resync;
mod shared;
mod shutdown;
mod slots;
mod traffic;
mod view;
mod warming;

use std::collections::BTreeMap;
use std::time::Duration;

pub use self::durable_state::{DurableState, Record, ReplicaAddition, Step};
use self::idleness::Idleness;
pub use self::interface::{GiveUpId, NodeInput, NodeOptions, NodeOutput, OrderRefused};
pub use self::lane_news::LaneNews;
use self::replica::Replica;
pub use self::resync::{Diverged, KeptStep, StagedSnapshots, StagingStep};
use self::shared::{Cx, Shared};
use self::shutdown::Shutdown;
use self::slots::{Replicas, Slot, Slotted};
use self::traffic::TrafficCounter;
pub use self::view::{WriteBack, WriteBackRefused};
use crate::connections::{Change, Heard};
use crate::machine::{GROUPS_PER_POLL, Rejection};
use crate::mutants::{self, Mutant};
use crate::types::ids::{GatewayId, GroupId, Lsn, NodeId, Peer, VolumeId};
use crate::types::layout::{Layout, ResyncLimit};
use crate::types::report::Report;
use crate::types::status::{Changes, ReplicaState, ReplicaStatus, ResyncState};
use crate::types::time::{Instant, LEASE, WallTime};
use crate::types::traffic::TrafficSample;
use crate::types::validate::Invalid;
use crate::util::tables::Set;
use crate::wire::message::{CutOffIn, GroupMessage, Message, Reply, ResyncMessage, Route};
use crate::{Effect, Event, Machine};

/// The most groups whose timers are handled in one tick. When the link is cut, every group's timer
/// expires at once. Handling them in batches lets the first groups serve while the witness decides
/// the last, and keeps the work in progress in the CPU's caches.
const TIMERS_PER_TICK: usize = 2048;

/// The state machine of a storage node, which holds copies of shards for many groups.
pub struct Node {
    durable_state: DurableState,
    replicas: Replicas,
    shared: Shared,
    /// The groups whose status may have changed.
    changed: Set<GroupId>,
    traffic: TrafficCounter,
    probed: Vec<NodeId>,
    report: Option<Report<ReplicaStatus>>,
    /// Set once the node is shutting down.
    shutdown: Option<Shutdown>,
    last_tick: Instant,
    idleness: Idleness,
}

/// How long writes wait for snapshots or deleted volumes to give way. It is within a request's deadline.
const ROOM_WAIT: std::time::Duration = std::time::Duration::from_secs(7);

impl Node {
    /// Starts from a recovered durable state, all of which is durable, and the last record in it.
    pub fn new(options: NodeOptions, durable_state: DurableState, last: Lsn, now: Instant) -> Node {
        let shared = Shared::new(&options, durable_state.resync_limit, last, now);
        let mut node = Node {
            durable_state,
            replicas: Replicas::default(),
            shared,
            changed: Set::default(),
            traffic: TrafficCounter::new(now),
            probed: Vec::new(),
            report: None,
            shutdown: None,
            last_tick: now,
            idleness: Idleness::default(),
        };
        node.wake_all(now);
        node
    }

    /// Lets a survivor with members on two disks commit without a recorder, while it holds its leases.
    /// See `record_at_sibling` in the node's settings for what that gives up.
    pub fn recording_at_siblings(mut self, is_on: bool) -> Node {
        self.shared.records_at_siblings = is_on;
        self
    }

    pub fn status(&self, now: Instant) -> Vec<ReplicaStatus> {
        self.replicas.groups().filter_map(|group| self.status_of(now, group)).collect()
    }

    /// The statuses that may have changed since the last report, so that idle groups cost nothing.
    /// A report of many takes several calls, of which only the last returns it.
    pub fn take_changes(&mut self, now: Instant) -> Option<Changes<ReplicaStatus>> {
        let begun = self.report.take();
        let mut report =
            begun.unwrap_or_else(|| Report::of(now, std::mem::take(&mut self.changed)));
        for group in report.next_step(now) {
            self.replicas.get_mut(group).into_iter().for_each(|it| it.is_listed_as_changed = false);
            let status = self.status_of(now, group);
            // These statuses can change with nothing but the passing of time.
            let restless = |it: &ReplicaStatus| {
                matches!(it.state, ReplicaState::Waiting(_))
                    || it.resyncs.iter().any(|resync| resync.state != ResyncState::Away)
            };
            self.changed.extend(status.as_ref().filter(|it| restless(it)).map(|_| group));
            report.changes.note(group, status);
        }
        self.report = Some(report);
        self.report.take_if(|it| it.is_complete()).map(|it| it.changes)
    }

    /// The gateways' requests since the last call, by volume.
    pub fn take_traffic(&mut self, now: Instant) -> TrafficSample {
        self.traffic.take(now)
    }

    fn status_of(&self, now: Instant, group: GroupId) -> Option<ReplicaStatus> {
        Some(self.replicas.get(group)?.status(
            now,
            self.durable_state.replica(group)?,
            &self.shared,
        ))
    }

    /// After [`NodeInput::Shutdown`]: whether every group that can go on without this node does.
    /// The driver waits for that only briefly, since the other nodes may be shutting down too.
    pub fn has_handed_over(&self) -> bool {
        self.shutdown.as_ref().is_some_and(Shutdown::has_begun_all)
            && !self.durable_state.groups().any(|group| self.awaits_handover(group))
    }

    fn awaits_handover(&self, group: GroupId) -> bool {
        let both = self.replicas.get(group).zip(self.durable_state.replica(group));
        both.is_some_and(|(replica, durable)| replica.awaits_handover(durable))
    }

    /// Creates the replica for `group` if the node has a copy without one, and makes it reconcile.
    fn wake(&mut self, now: Instant, group: GroupId) {
        if self.durable_state.replica(group).is_some() && !self.replicas.has(group) {
            let replica = Replica::new(&mut self.shared, self.shutdown.is_some());
            self.replicas.insert(group, replica);
            self.with(now, group, Replica::meet_peers);
        }
        self.touch(now, group, |replica, _| replica.request_reconcile());
    }

    /// These connections are attended. The manager goes by what an unused node reports, and the end that
    /// has only accepted a quiet connection would report it long after a cut.
    fn probe(&mut self, now: Instant, mut nodes: Vec<NodeId>) {
        nodes.retain(|node| *node > self.shared.id);
        nodes.iter().for_each(|node| self.shared.connections.dial(now, Peer::Node(*node)));
        for node in std::mem::replace(&mut self.probed, nodes) {
            self.shared.connections.release(now, Peer::Node(node));
        }
    }

    fn wake_all(&mut self, now: Instant) {
        for group in self.durable_state.groups().collect::<Vec<_>>() {
            self.wake(now, group);
        }
    }

    fn with<T>(
        &mut self,
        now: Instant,
        group: GroupId,
        act: impl FnOnce(&mut Replica, &mut Cx) -> T,
    ) -> Option<T> {
        self.with_traffic(now, self.replicas.slot_of(group)?, |replica, cx| {
            replica.unsettle();
            act(replica, cx)
        })
    }

    /// The same for the hosts' traffic, after which a replica that was steady still is.
    #[inline(always)]
    fn with_traffic<T>(
        &mut self,
        now: Instant,
        slot: Slot,
        act: impl FnOnce(&mut Replica, &mut Cx) -> T,
    ) -> Option<T> {
        let &mut Slotted { group, ref mut place, ref mut replica } = self.replicas.at_mut(slot)?;
        let durable = self.durable_state.replica_near(place, group)?;
        if !std::mem::replace(&mut replica.is_listed_as_changed, true) {
            self.changed.insert(group);
        }
        Some(act(replica, &mut Cx { now, group, slot, durable, shared: &mut self.shared }))
    }

    /// Acts on a replica, and has it advanced at the next poll.
    fn touch(&mut self, now: Instant, group: GroupId, act: impl FnOnce(&mut Replica, &mut Cx)) {
        self.with(now, group, |replica, cx| {
            cx.shared.touched.push(cx.slot);
            act(replica, cx)
        });
    }

    fn record(&mut self, record: Record) {
        self.durable_state.check(&record).expect("recovery would refuse this record");
        let mut changes = Vec::new();
        self.durable_state.apply(&record, &mut changes);
        self.shared.journal.append(record, &mut changes);
    }

    #[inline(never)]
    fn handle_change(&mut self, now: Instant, change: Change) {
        match change {
            Change::Up(Peer::Gateway(_)) => {}
            Change::Down(peer @ Peer::Gateway(gateway)) => {
                let mut watched = self.shared.clients.watched_by(gateway);
                watched.retain(|(group, _)| self.believes(gateway, *group));
                self.shared.passes.forget(gateway);
                self.shared.clients.forget(now, &mut self.shared.connections, gateway);
                // Every peer seems silent to a process that has been paused.
                let is_awake = now.since(self.shared.connections.awake_since()) > LEASE / 2;
                let went_silent = is_awake && self.shared.connections.went_silent(peer);
                for (group, site) in watched {
                    if went_silent && self.replicas.has(group) {
                        self.touch(now, group, |replica, cx| {
                            replica.note_cut(cx, site, CutOffIn::Unknown)
                        });
                    }
                }
            }
            Change::Up(_) | Change::Down(_) => {
                if let Change::Down(Peer::Node(node)) = change {
                    self.shared.resync.lose(node);
                }
                for (slot, &mut Slotted { group, ref mut replica, .. }) in self.replicas.iter_mut()
                {
                    let durable =
                        self.durable_state.replica_mut(group).expect("a replica without a copy");
                    let mut cx = Cx { now, group, slot, durable, shared: &mut self.shared };
                    if replica.handle_change(&mut cx, change) {
                        self.changed.insert(group);
                        self.shared.touched.push(slot);
                    }
                }
            }
        }
    }

    /// Whether what a gateway says of the group's copy, or its silence, counts.
    fn believes(&self, gateway: GatewayId, group: GroupId) -> bool {
        self.durable_state.replica(group).is_some_and(|it| self.shared.passes.concern(gateway, it))
    }

    /// Answers a request that is beyond a limited gateway's passes, and returns whether it was.
    #[inline(never)]
    fn refuses(&mut self, gateway: GatewayId, group: GroupId, message: &GroupMessage) -> bool {
        let GroupMessage::Request(id, request) = message else { return false };
        let copy = self.durable_state.replica(group);
        let Some(reply) = copy.and_then(|it| self.shared.passes.refusal(gateway, it, request))
        else {
            return false;
        };
        let reply = GroupMessage::Reply(*id, reply, Default::default());
        self.shared.connections.send(Peer::Gateway(gateway), group, reply);
        true
    }

    #[inline(always)]
    fn handle_message(&mut self, now: Instant, peer: Peer, group: GroupId, message: GroupMessage) {
        if let Peer::Gateway(gateway) = peer
            && self.shared.passes.limits(gateway)
            && self.refuses(gateway, group, &message)
        {
            return;
        }
        let slot = self.replicas.slot_of(group).filter(|_| replica::is_traffic(&message));
        let Some(slot) = slot else { return self.handle_rare_message(now, peer, group, message) };
        if let GroupMessage::Request(_, request) = &message {
            self.traffic.count(&self.durable_state, group, request);
        }
        self.with_traffic(now, slot, |it, cx| it.handle_traffic(cx, peer, message));
    }

    #[inline(never)]
    fn handle_rare_message(
        &mut self,
        now: Instant,
        peer: Peer,
        group: GroupId,
        message: GroupMessage,
    ) {
        if matches!(&message, GroupMessage::Resync(_, message) if matches!(**message, ResyncMessage::Chunk { .. }))
        {
            self.shared.connections.send(peer, group, GroupMessage::Receipt);
        }
        let known = self.replicas.has(group);
        match (peer, message) {
            (Peer::Gateway(gateway), GroupMessage::Watch { .. })
                if self.shared.clients.watches_too_many(gateway) =>
            {
                self.shared.connections.reject(peer, group, Invalid("it watches too many groups"));
                self.handle_changes(now);
            }
            (Peer::Gateway(gateway), GroupMessage::Watch { site, cut_off_in }) => {
                self.shared.clients.watch(group, gateway, site);
                if let Some(cut) = cut_off_in.filter(|_| self.believes(gateway, group)) {
                    self.with(now, group, |replica, cx| replica.note_cut(cx, site, cut));
                }
                match known {
                    true => self.wake(now, group),
                    false => self.shared.announce_routes(group, None, |_| (Route::Closed, None)),
                }
            }
            (Peer::Gateway(gateway), GroupMessage::Pass(pass)) => {
                self.shared.passes.take(gateway, group, pass, self.durable_state.replica(group))
            }
            (Peer::Gateway(gateway), GroupMessage::Acknowledged(..))
                if !self.believes(gateway, group) => {}
            (Peer::Gateway(_), GroupMessage::Request(id, _)) if !known => {
                let retry = GroupMessage::Reply(id, Reply::Retry, Default::default());
                self.shared.connections.send(peer, group, retry);
            }
            (Peer::Node(_), GroupMessage::Probe) => {
                self.shared.connections.send(peer, group, GroupMessage::Receipt)
            }
            (Peer::Node(node), GroupMessage::Receipt) => {
                self.shared.resync.handle_receipt(now, node)
            }
            _ if !known => {}
            // In a stampede, the replica would have left the CPU's caches by the next poll.
            (_, message @ GroupMessage::Announcement(..)) => {
                self.with(now, group, |replica, cx| replica.handle_message(cx, peer, message));
                self.replicas.slot_of(group).into_iter().for_each(|slot| self.advance(now, slot));
            }
            (_, message) => {
                self.touch(now, group, |replica, cx| replica.handle_message(cx, peer, message))
            }
        }
    }

    /// Times the disk, and wakes the replicas that a new verdict on it or on a path concerns.
    fn mind_pace(&mut self, now: Instant) {
        let has_new_hold = self.shared.pauses.tick(now, now.since(self.last_tick));
        let Shared { connections, journal, disk, queries, .. } = &mut self.shared;
        // Time for which this process was paused or at rest is not the disk's.
        let since = std::mem::replace(&mut self.last_tick, now).max(connections.awake_since());
        journal.pace.tick(now, now.since(since.max(connections.last_skipped_tick())));
        if connections.is_withdrawn() {
            journal.pace.excuse();
        }
        let verdict = journal.pace.verdict(now);
        let is_node = |peer: &Peer| matches!(peer, Peer::Node(_));
        let has_new_pass = connections.take_new_pass();
        let has_new_read_pace = queries.tick(now, now.since(since));
        if std::mem::replace(disk, verdict) != verdict
            || has_new_pass
            || has_new_hold
            || has_new_read_pace
            || connections.new_verdicts().iter().any(is_node)
        {
            self.wake_all(now);
        }
        if self.shared.journal.pace.wants_probe(now) {
            self.record(Record::Flush);
        }
    }

    fn handle_tick(&mut self, now: Instant) {
        self.mind_pace(now);
        for witness in &self.shared.witnesses {
            self.shared.connections.tell_of_late_lanes(now, Peer::Witness(*witness));
        }
        let clock =
            |witness: &_| self.shared.connections.estimate_peer_clock(now, Peer::Witness(*witness));
        self.shared.resync.sync_clock(now, self.shared.witnesses.iter().find_map(clock));
        let is_delivered = |time| self.shared.connections.is_delivered(now, time);
        self.shared.writes.bulk.tick(now, self.shared.resync.next_drain(now), is_delivered);
        for _ in 0..TIMERS_PER_TICK {
            let Some(group) = self.shared.timers.pop_due(now) else { break };
            self.wake(now, group);
        }
        for group in self.shared.resync.quiesce_limiter.take_waiting() {
            self.wake(now, group);
        }
        if let Some(shutdown) = &mut self.shutdown {
            shutdown.pass_over_stragglers(now);
        }
        // One step in each tick limits a node's background scrubs to 40 MiB/s in all.
        if let Some(group) = self.shared.scrubs.pop_due(now) {
            self.with(now, group, Replica::scrub);
        }
    }

    fn handle_input(&mut self, now: Instant, input: NodeInput) {
        match input {
            NodeInput::Layout(layout) => match layout.check() {
                Err(invalid) if !mutants::active(Mutant::FollowInvalidLayout) => {
                    self.shared.outputs.push(NodeOutput::Refused(layout.group, invalid.into()));
                }
                _ => self.follow(now, *layout),
            },
            NodeInput::DeleteGroup(group, deleted) => {
                let outcome = match self.delete_group(now, group, deleted) {
                    Ok(()) => NodeOutput::GroupDeleted(group),
                    Err(refusal) => NodeOutput::Refused(group, refusal),
                };
                self.shared.outputs.push(outcome);
            }
            NodeInput::InForce(version) => {
                if version > self.shared.in_force {
                    self.shared.in_force = version;
                    self.shared.connections.set_version(version);
                    self.follow_layouts_again(now);
                }
            }
            NodeInput::Scopes(scopes) => self.shared.passes.set_scopes(scopes),
            NodeInput::WallTime(time) => {
                if self.shared.calendar.set(time) {
                    self.follow_layouts_again(now);
                }
            }
            NodeInput::Synced(lsn) => {
                self.shared.journal.pace.note_synced(now, lsn);
                self.shared.handle_synced(lsn);
            }
            NodeInput::Answer(id, answer) => {
                if let Some((group, purpose)) = self.shared.queries.finish(id)
                    && let Some(slot) = self.replicas.slot_of(group)
                {
                    let lost = answer.lost_span();
                    let written = match lost {
                        Some(span) => self.shared.queries.written_since(id, group, span),
                        None => Default::default(),
                    };
                    self.shared.touched.push(slot);
                    self.with_traffic(now, slot, |replica, cx| {
                        if lost.is_some() || !purpose.is_traffic() {
                            replica.unsettle();
                        }
                        replica.handle_answer(cx, purpose, answer, &written)
                    });
                }
            }
            NodeInput::CheckpointDue => {
                self.shared.journal.checkpoint(self.durable_state.for_checkpoint())
            }
            NodeInput::FileLost(is) => {
                self.shared.has_lost_file = is;
                self.wake_all(now);
            }
            NodeInput::BlocksLost(groups) => {
                groups.into_iter().for_each(|group| self.handle_lost_blocks(now, group));
            }
            // A node with a stalled disk goes silent, since its peers already handle that failure.
            NodeInput::DiskStalled(stalled) => self.shared.connections.withdraw(now, stalled),
            NodeInput::ResyncLimit(limit) => self.limit_resync(limit),
            NodeInput::Probe(nodes) => self.probe(now, nodes),
            NodeInput::OtherLanes(lanes) => self.hear_other_lanes(now, &lanes),
            NodeInput::Shutdown => self.shutdown = Some(Shutdown::of(self.durable_state.groups())),
            NodeInput::FreeSpace(bytes) => self.shared.space.free = Some(bytes),
            NodeInput::NearlyFull(is) => {
                if std::mem::replace(&mut self.shared.space.nearly_full, is) != is {
                    let replicas = || {
                        self.durable_state.groups().filter_map(|it| self.durable_state.replica(it))
                    };
                    if is
                        && replicas()
                            .any(|it| it.log.has_data_that_can_give_way(&it.layout.snapshots))
                    {
                        self.shared.space.room_expected_by = now + ROOM_WAIT;
                    }
                    self.wake_all(now);
                }
            }
            NodeInput::Full(is) => {
                if std::mem::replace(&mut self.shared.space.full, is) != is {
                    self.wake_all(now);
                }
            }
            NodeInput::GiveUpUnsaved(group, below) => {
                if self.replicas.has(group) {
                    self.touch(now, group, |replica, cx| replica.give_up_unsaved(cx, below));
                }
            }
            NodeInput::WriteBack(group, order) => {
                let (id, mut order) = (order.id, Some(order));
                if self.replicas.has(group) {
                    self.touch(now, group, |replica, cx| {
                        if let Some(view) = replica.view_mut() {
                            view.write_back(cx, order.take().expect("it is touched once"));
                        }
                    });
                }
                let refusal = NodeOutput::WrittenBack(id, Err(WriteBackRefused::NoView));
                self.shared.outputs.extend(order.map(|_| refusal));
            }
            NodeInput::DivergedSaved(saved) => {
                if let Some((group, attempt)) = self.shared.diverged_saves.finish(saved) {
                    self.touch(now, group, |replica, _| replica.handle_diverged_saved(attempt));
                }
            }
        }
    }

    fn follow_layouts_again(&mut self, now: Instant) {
        for group in Vec::from_iter(self.replicas.groups()) {
            self.touch(now, group, |replica, _| replica.follow_layout_again());
        }
    }

    /// The earliest end of a lock for which a deletion waits.
    pub fn awaited_date(&self) -> Option<WallTime> {
        self.shared.calendar.awaited
    }

    fn handle_lost_blocks(&mut self, now: Instant, group: GroupId) {
        if self.durable_state.replica(group).is_some() {
            self.record(Record::Step(group, Step::BlocksLost));
            self.wake(now, group);
            self.with(now, group, |replica, _| replica.follow_layout_again());
        }
    }

    fn follow(&mut self, now: Instant, layout: Layout) {
        if self.durable_state.is_news(self.shared.id, &layout) {
            let group = layout.group;
            self.record(Record::Layout(self.shared.id, Box::new(layout)));
            self.wake(now, group);
            self.with(now, group, Replica::handle_layout);
        }
    }

    /// The manager's catalog may be older than some of the group's volumes, so the order counts
    /// only if it names every volume that this node knows of.
    fn delete_group(
        &mut self,
        now: Instant,
        group: GroupId,
        deleted: Vec<VolumeId>,
    ) -> Result<(), OrderRefused> {
        let Some(durable) = self.durable_state.replica(group) else { return Ok(()) };
        let deleted = Set::from_iter(deleted);
        let wanted = durable.layout.volumes.iter().map(|volume| &volume.id);
        if let Some(live) =
            durable.log.volumes().keys().chain(wanted).find(|id| !deleted.contains(*id))
            && !mutants::active(Mutant::DeleteLiveGroup)
        {
            return Err(OrderRefused::GroupNotEmpty(*live));
        }
        if !self.shared.calendar.has_ended(durable.kept_until()) {
            return Err(OrderRefused::GroupLocked);
        }
        self.with(now, group, Replica::dissolve);
        self.replicas.remove(group);
        self.record(Record::DeleteGroup(group));
        Ok(())
    }

    fn advance(&mut self, now: Instant, slot: Slot) {
        let advanced = self.with_traffic(now, slot, |replica, cx| {
            let is_steady = replica.advance(cx);
            (cx.group, !is_steady && replica.may_be_dropped(cx))
        });
        if let Some((group, is_redundant)) = advanced
            && (is_redundant || self.shutdown.is_some())
        {
            self.let_go(now, group, is_redundant);
        }
    }

    /// Drops a copy that `is_redundant`, and notes the end of its handover.
    #[cold]
    fn let_go(&mut self, now: Instant, group: GroupId, is_redundant: bool) {
        if is_redundant
            && let Some(layout) =
                self.durable_state.replica(group).map(|it| Layout::clone(&it.layout))
        {
            self.with(now, group, Replica::dissolve);
            self.replicas.remove(group);
            self.record(Record::DropReplica(group));
            // The node may have been given another placement in the same group.
            self.follow(now, layout);
        }
        let handed_over = self.shutdown.is_some() && !self.awaits_handover(group);
        if let Some(shutdown) = self.shutdown.as_mut().filter(|_| handed_over) {
            shutdown.finish(group);
        }
    }

    fn limit_resync(&mut self, limit: ResyncLimit) {
        let before = self.durable_state.resync_limit;
        if limit != before {
            self.record(Record::ResyncLimit(limit));
            self.shared.resync.set_limit(limit);
        }
        if limit.paused != before.paused {
            self.replicas.iter_mut().for_each(|(slot, _)| self.shared.touched.push(slot));
        }
    }

    #[inline]
    fn handle_changes(&mut self, now: Instant) {
        if self.shared.connections.has_changes() {
            for change in self.shared.connections.take_changes() {
                self.handle_change(now, change);
            }
        }
    }

    #[inline(never)]
    fn handle_event(&mut self, now: Instant, event: Event<NodeInput>) {
        self.idleness.note_event(now, &event);
        let heard = self.shared.connections.handle(now, event);
        self.handle_changes(now);
        match heard {
            Some(Heard::Group(..)) => unreachable!("such a message does not come this way"),
            Some(Heard::Tick) => self.handle_tick(now),
            Some(Heard::Local(input)) => {
                self.handle_input(now, input);
                self.handle_changes(now);
            }
            None => {}
        }
        while let Some(group) = self.shared.connections.next_woken() {
            self.replicas.slot_of(group).into_iter().for_each(|it| self.shared.touched.push(it));
        }
    }
}

impl Machine for Node {
    type Input = NodeInput;
    type Output = NodeOutput;

    fn expect(&self, events: &[Event<NodeInput>]) {
        self.warm(events);
    }

    fn handle(&mut self, now: Instant, event: Event<NodeInput>) {
        // A message about a group is not passed through the connections, which would copy it twice.
        let Event::Message(peer, Message::Group(group, message)) = event else {
            return self.handle_event(now, event);
        };
        self.idleness.note_work(now);
        self.shared.connections.notice_pause(now);
        let is_heard = self.shared.connections.hear(peer, group, &message);
        self.handle_changes(now);
        if is_heard {
            self.handle_message(now, peer, group, message);
        }
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<NodeOutput>>) {
        self.poll_groups(now, GROUPS_PER_POLL, effects);
    }

    fn poll_groups(&mut self, now: Instant, most: usize, effects: &mut Vec<Effect<NodeOutput>>) {
        while let Some(group) = self.shutdown.as_mut().and_then(|it| it.begin_next(now)) {
            self.touch(now, group, |replica, _| replica.begin_shutdown());
            if !self.replicas.has(group) {
                self.let_go(now, group, false);
            }
        }
        if self.shutdown.is_some() {
            self.idleness.keep_ticking(now);
        }
        for _ in 0..most {
            let Some(slot) = self.shared.touched.pop() else { break };
            self.advance(now, slot);
        }
        self.shared.writes.bulk.begin_turn();
        while let Some((slot, class)) = self.shared.writes.next_turn(now) {
            self.with_traffic(now, slot, |replica, cx| replica.admit_writes(cx, class));
        }
        while let Some(group) = self.shared.resync.next_turn(now) {
            self.with(now, group, Replica::take_resync_turn);
        }
        self.shared.resync.send(now, &mut self.shared.connections);
        self.shared.attend_witnesses(now);
        self.shared.connections.flush(effects);
        self.shared.journal.flush(effects);
        effects.extend(self.shared.outputs.drain(..).map(Effect::Local));
        self.idleness.rest_if_idle(now, &mut self.shared);
    }

    fn rests_until(&self) -> Instant {
        self.shared.connections.rests_until()
    }

    fn has_backlog(&self) -> bool {
        !self.shared.touched.is_empty() || self.shared.writes.bulk.has_used_its_turn()
    }

    fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>) {
        self.shared.connections.due_heartbeats(now, peers);
    }

    fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        self.shared.connections.take_rejections()
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.shared.connections.round_trip(peer)
    }
}
