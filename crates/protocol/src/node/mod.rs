//! A storage node.
//!
//! Its durable state is the [`Ledger`], which changes only by [`Record`]s. Beside each copy in the
//! ledger stands a volatile `Replica`, and all replicas share the `Host`: connections, journal and
//! windows. Events only take note; [`Machine::poll`] then advances each replica that they touched,
//! so that a batch of events costs one round of acknowledgements.

mod damage;
mod departure;
mod host;
mod interface;
mod ledger;
mod mates;
mod other_shards;
mod proposer_client;
mod replica;
mod resync;
mod view;

use std::time::Duration;

use self::departure::Departure;
use self::host::{Cx, Host};
pub use self::interface::{GiveUpId, NodeInput, NodeOptions, NodeOutput, OrderRefused};
pub use self::ledger::{Ledger, Record, Step};
use self::replica::Replica;
pub use self::resync::{DirtyMap, GivenUp, Handover, MissedStep, StagingStep};
use crate::ids::{GroupId, Lsn, Peer, VolumeId};
use crate::layout::{Layout, ResyncLimit};
use crate::machine::GROUPS_PER_POLL;
use crate::message::{Note, Reply, ResyncNote, Route};
use crate::sabotage::{self, Bug};
use crate::session::{Change, Heard};
use crate::status::{Changes, CopyState, CopyStatus, ResyncState};
use crate::tables::{Map, Set};
use crate::time::Instant;
use crate::{Effect, Event, Machine};

/// After a cut every group's alarm rings at once. Woken a wave at a time, the first groups are
/// serving while the witness decides the last, and what is under way stays in the caches.
const ALARMS_PER_TICK: usize = 2048;

pub struct Node {
    ledger: Ledger,
    replicas: Map<GroupId, Box<Replica>>,
    host: Host,
    /// The groups whose status may have changed.
    changed: Set<GroupId>,
    /// Once the node is shutting down.
    departure: Option<Departure>,
}

impl Node {
    /// Starts from a recovered ledger, all of which is durable, and the last record in it.
    pub fn new(options: NodeOptions, ledger: Ledger, last: Lsn, now: Instant) -> Node {
        let host = Host::new(&options, ledger.resync_limit, last, now);
        let mut node = Node {
            ledger,
            replicas: Map::default(),
            host,
            changed: Set::default(),
            departure: None,
        };
        node.wake_all(now);
        node
    }

    pub fn status(&self, now: Instant) -> Vec<CopyStatus> {
        self.replicas.keys().filter_map(|group| self.status_of(now, *group)).collect()
    }

    /// The statuses that may have changed since the last call, so that idle groups cost nothing.
    pub fn take_changes(&mut self, now: Instant) -> Changes<CopyStatus> {
        let mut changes = Changes::default();
        for group in std::mem::take(&mut self.changed) {
            let status = self.status_of(now, group);
            // These can change with nothing but time.
            let restless = |it: &CopyStatus| {
                matches!(it.state, CopyState::Waiting(_))
                    || it.resyncs.iter().any(|resync| resync.state != ResyncState::Away)
            };
            self.changed.extend(status.as_ref().filter(|it| restless(it)).map(|_| group));
            changes.note(group, status);
        }
        changes
    }

    fn status_of(&self, now: Instant, group: GroupId) -> Option<CopyStatus> {
        Some(self.replicas.get(&group)?.status(now, self.ledger.copy(group)?, &self.host))
    }

    /// After [`NodeInput::Depart`]: whether every group that can go on without this node does.
    /// The driver waits for that only briefly, since the others may be departing too.
    pub fn has_departed(&self) -> bool {
        self.departure.as_ref().is_some_and(Departure::has_begun_all)
            && !self.ledger.groups().any(|group| self.awaits_handover(group))
    }

    fn awaits_handover(&self, group: GroupId) -> bool {
        let both = self.replicas.get(&group).zip(self.ledger.copy(group));
        both.is_some_and(|(replica, copy)| replica.awaits_handover(copy))
    }

    /// Gives a copy its replica if it has none, and has the replica look at everything afresh.
    fn wake(&mut self, now: Instant, group: GroupId) {
        if self.ledger.copy(group).is_some() && !self.replicas.contains_key(&group) {
            self.replicas
                .insert(group, Box::new(Replica::new(&mut self.host, self.departure.is_some())));
            self.with(now, group, Replica::meet_mates);
        }
        self.touch(now, group, |replica, _| replica.stir());
    }

    fn wake_all(&mut self, now: Instant) {
        for group in self.ledger.groups().collect::<Vec<_>>() {
            self.wake(now, group);
        }
    }

    fn with<T>(
        &mut self,
        now: Instant,
        group: GroupId,
        act: impl FnOnce(&mut Replica, &mut Cx) -> T,
    ) -> Option<T> {
        let (replica, copy) = (self.replicas.get_mut(&group)?, self.ledger.copy_mut(group)?);
        self.changed.insert(group);
        Some(act(replica, &mut Cx { now, group, copy, host: &mut self.host }))
    }

    /// Acts on a replica, and has it advanced at the next poll.
    fn touch(&mut self, now: Instant, group: GroupId, act: impl FnOnce(&mut Replica, &mut Cx)) {
        self.host.touched.push(group);
        self.with(now, group, act);
    }

    fn record(&mut self, record: Record) {
        let mut changes = Vec::new();
        self.ledger.apply(&record, &mut changes);
        self.host.journal.append(record, &mut changes);
    }

    fn handle_change(&mut self, now: Instant, change: Change) {
        match change {
            Change::Up(Peer::Gateway(_)) => {}
            Change::Down(Peer::Gateway(gateway)) => self.host.clients.forget(gateway),
            Change::Up(_) | Change::Down(_) => {
                if let Change::Down(Peer::Node(node)) = change {
                    self.host.resync.lose(node);
                }
                for (group, replica) in &mut self.replicas {
                    let copy = self.ledger.copy_mut(*group).expect("a replica without a copy");
                    let mut cx = Cx { now, group: *group, copy, host: &mut self.host };
                    if replica.handle_change(&mut cx, change) {
                        self.changed.insert(*group);
                        self.host.touched.push(*group);
                    }
                }
            }
        }
    }

    fn handle_note(&mut self, now: Instant, peer: Peer, group: GroupId, note: Note) {
        if matches!(&note, Note::Resync(_, note) if matches!(**note, ResyncNote::Chunk { .. })) {
            self.host.sessions.send(peer, group, Note::Receipt);
        }
        let known = self.replicas.contains_key(&group);
        match (peer, note) {
            (Peer::Gateway(gateway), Note::Watch { site }) => {
                self.host.clients.watch(group, gateway, site);
                match known {
                    true => self.wake(now, group),
                    false => self.host.announce_routes(group, |_| Route::Closed),
                }
            }
            (Peer::Gateway(_), Note::Request(id, _)) if !known => {
                self.host.sessions.send(peer, group, Note::Reply(id, Reply::Retry));
            }
            (Peer::Node(_), Note::Probe) => self.host.sessions.send(peer, group, Note::Receipt),
            (Peer::Node(node), Note::Receipt) => self.host.resync.handle_receipt(now, node),
            (_, note) => self.touch(now, group, |replica, cx| replica.handle_note(cx, peer, note)),
        }
    }

    fn handle_tick(&mut self, now: Instant) {
        let clock = |witness: &_| self.host.sessions.guess_peer_clock(now, Peer::Witness(*witness));
        self.host.resync.keep_time(now, self.host.witnesses.iter().find_map(clock));
        for _ in 0..ALARMS_PER_TICK {
            let Some(group) = self.host.alarms.pop_due(now) else { break };
            self.wake(now, group);
        }
        for group in self.host.freezer.call() {
            self.wake(now, group);
        }
        if let Some(departure) = &mut self.departure {
            departure.pass_over_stragglers(now);
        }
        // One step in each tick limits a node's background scrubs to 40 MiB/s in all.
        if let Some(group) = self.host.scrubs.pop_due(now) {
            self.with(now, group, Replica::scrub);
        }
    }

    fn handle_input(&mut self, now: Instant, input: NodeInput) {
        match input {
            NodeInput::Layout(layout) => match layout.check() {
                Err(invalid) if !sabotage::active(Bug::FollowInvalidLayout) => {
                    self.host.outputs.push(NodeOutput::Refused(layout.group, invalid.into()));
                }
                _ => self.follow(now, layout),
            },
            NodeInput::DeleteGroup(group, deleted) => {
                let outcome = match self.delete_group(now, group, deleted) {
                    Ok(()) => NodeOutput::GroupDeleted(group),
                    Err(refusal) => NodeOutput::Refused(group, refusal),
                };
                self.host.outputs.push(outcome);
            }
            NodeInput::Synced(lsn) => self.host.handle_synced(lsn),
            NodeInput::Answer(id, answer) => {
                if let Some((group, purpose)) = self.host.queries.remove(&id) {
                    self.touch(now, group, |replica, cx| {
                        replica.handle_answer(cx, purpose, answer)
                    });
                }
            }
            NodeInput::CheckpointDue => self.host.journal.checkpoint(self.ledger.snapshot()),
            // Silence is the one failure that the others already know how to deal with.
            NodeInput::DiskStalled(stalled) => self.host.sessions.withdraw(now, stalled),
            NodeInput::ResyncLimit(limit) => self.limit_resync(limit),
            NodeInput::Depart => self.departure = Some(Departure::of(self.ledger.groups())),
            NodeInput::FreeSpace(bytes) => self.host.room.free = bytes,
            NodeInput::NearlyFull(is) => {
                if std::mem::replace(&mut self.host.nearly_full, is) != is {
                    self.wake_all(now);
                }
            }
            NodeInput::Full(is) => {
                if std::mem::replace(&mut self.host.full, is) != is {
                    self.wake_all(now);
                }
            }
            NodeInput::GivenUpSaved(saved) => {
                while let Some((_, group, attempt)) =
                    self.host.giving_up.pop_front_if(|it| it.0 <= saved)
                {
                    self.touch(now, group, |replica, _| replica.handle_given_up_saved(attempt));
                }
            }
        }
    }

    fn follow(&mut self, now: Instant, layout: Layout) {
        if self.ledger.is_news(self.host.id, &layout) {
            let group = layout.group;
            self.record(Record::Layout(self.host.id, Box::new(layout)));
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
        let Some(copy) = self.ledger.copy(group) else { return Ok(()) };
        let deleted = Set::from_iter(deleted);
        let wanted = copy.layout.volumes.iter().map(|volume| &volume.id);
        if let Some(live) =
            copy.log.volumes().keys().chain(wanted).find(|id| !deleted.contains(*id))
            && !sabotage::active(Bug::DeleteLiveGroup)
        {
            return Err(OrderRefused::GroupNotEmpty(*live));
        }
        self.with(now, group, Replica::dissolve);
        self.replicas.swap_remove(&group);
        self.record(Record::DeleteGroup(group));
        Ok(())
    }

    fn advance(&mut self, now: Instant, group: GroupId) {
        let redundant = self.with(now, group, |replica, cx| {
            replica.advance(cx);
            replica.may_be_dropped(cx).then(|| cx.copy.layout.clone())
        });
        if let Some(layout) = redundant.flatten() {
            self.with(now, group, Replica::dissolve);
            self.replicas.swap_remove(&group);
            self.record(Record::DropCopy(group));
            // It may have been given another seat in the same group.
            self.follow(now, layout);
        }
        let handed_over = self.departure.is_some() && !self.awaits_handover(group);
        if let Some(departure) = self.departure.as_mut().filter(|_| handed_over) {
            departure.finish(group);
        }
    }

    fn limit_resync(&mut self, limit: ResyncLimit) {
        let before = self.ledger.resync_limit;
        if limit != before {
            self.record(Record::ResyncLimit(limit));
            self.host.resync.set_limit(limit);
        }
        if limit.paused != before.paused {
            self.replicas.keys().for_each(|group| self.host.touched.push(*group));
        }
    }

    fn handle_changes(&mut self, now: Instant) {
        for change in self.host.sessions.take_changes() {
            self.handle_change(now, change);
        }
    }
}

impl Machine for Node {
    type Input = NodeInput;
    type Output = NodeOutput;

    fn handle(&mut self, now: Instant, event: Event<NodeInput>) {
        let heard = self.host.sessions.handle(now, event);
        self.handle_changes(now);
        match heard {
            Some(Heard::Note(peer, group, note)) => self.handle_note(now, peer, group, note),
            Some(Heard::Tick) => self.handle_tick(now),
            Some(Heard::Local(input)) => {
                self.handle_input(now, input);
                self.handle_changes(now);
            }
            None => {}
        }
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<NodeOutput>>) {
        while let Some(group) = self.departure.as_mut().and_then(|it| it.begin_next(now)) {
            self.touch(now, group, |replica, _| replica.depart());
        }
        for _ in 0..GROUPS_PER_POLL {
            let Some(group) = self.host.touched.pop() else { break };
            self.advance(now, group);
        }
        while let Some((group, class)) = self.host.next_to_write(now) {
            self.with(now, group, |replica, cx| replica.admit_writes(cx, class));
        }
        while let Some(group) = self.host.resync.next_turn(now) {
            self.with(now, group, Replica::take_resync_turn);
        }
        self.host.resync.send(now, &mut self.host.sessions);
        self.host.sessions.flush(effects);
        self.host.journal.flush(effects);
        effects.extend(self.host.outputs.drain(..).map(Effect::Local));
    }

    fn has_backlog(&self) -> bool {
        !self.host.touched.is_empty()
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.host.sessions.round_trip(peer)
    }
}
