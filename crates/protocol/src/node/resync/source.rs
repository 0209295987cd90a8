//! One attempt to catch one joiner up.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use super::auto_converge::AutoConverge;
use super::blocks::BlockKind;
use super::dirty::Address;
use super::lockstep::ShardLockstep;
use super::path::QueuedChunk;
use super::scheduler::Rank;
use super::survey::{self, Survey};
use super::throttle::Urgency;
use super::{DirtyLog, DirtyLogStep, beyond};
use crate::membership::{Backlog, GroupBacklog};
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::config::Seal;
use crate::types::extent::{BLOCK, Extent, Piece};
use crate::types::ids::{NodeId, VolumeId};
use crate::types::status::ResyncState;
use crate::types::store::{Answer, Query};
use crate::types::time::Instant;
use crate::window::cost;
use crate::wire::message::{
    Attempt, ChunkId, GroupMessage, PART_MAX, ResumePoint, ResyncMessage, StagingId, ViewNonce,
};

/// Zeros cross as addresses, so a chunk of them takes this many blocks, and this many runs for each
/// block that a chunk of data would take.
const ZERO_CHUNK_BLOCKS: u64 = 1 << 18;
const ZERO_RUNS_PER_BLOCK: u64 = 64;

/// What a step of a comparison counts for in the window.
const SURVEY_COST: u64 = PART_MAX;

/// How often a joiner that is short of space is asked again.
const ROOM_PERIOD: Duration = Duration::from_millis(500);

/// A resync that has had no turn for this long is shown as queued.
const QUEUED_AFTER: Duration = Duration::from_millis(500);

pub(in crate::node) enum SourceQuery {
    Chunk(ChunkId),
    Survey,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Greeting,
    Copying,
    Sealing(Seal),
    Sealed(Seal),
}

/// A chunk that is being read, or is on its way.
struct Flight {
    id: ChunkId,
    kind: BlockKind,
    volume: VolumeId,
    extents: Vec<Extent>,
    cost: u64,
    began: Instant,
    pieces: Option<Vec<Piece>>,
    /// How much of it turned out to be data.
    payload: u64,
}

pub(super) struct Source {
    joiner: NodeId,
    /// The joiner's, when the attempt began. A new one means that it has given up.
    pub(super) view_nonce: ViewNonce,
    pub(super) attempt: Attempt,
    phase: Phase,
    urgency: Urgency,
    /// The size of the shard's volumes.
    protects: u64,
    /// Whether the joiner also needs room for what it gives up.
    gives_up: bool,
    /// Why it does not ask for a turn, if it has work.
    obstacle: Option<ResyncState>,
    /// Whether the joiner has been sent something as lost that another member may have.
    in_doubt: bool,
    ask_room_at: Instant,
    /// A joiner whose disk is full is not admitted, even with nothing to stage.
    pub(super) joiner_is_full: bool,
    /// How many deleted volumes the joiner has been told of.
    deletions_sent: usize,
    last_turn: Option<Instant>,
    /// Set if the joiner can be admitted only together with copies of other shards.
    pub(super) lockstep: Option<ShardLockstep>,
    last_chunk: ChunkId,
    /// A pass sends all the zeros and then all the data, so that no data waits among zeros.
    cursor: (BlockKind, Address),
    reading: VecDeque<Flight>,
    sent: VecDeque<Flight>,
    survey: Option<Survey>,
    pub(super) auto_converge: AutoConverge,
}

impl Source {
    pub(super) fn start(cx: &mut Cx, joiner: NodeId, view_nonce: ViewNonce) -> Source {
        let source = Source {
            joiner,
            view_nonce,
            attempt: Attempt(cx.shared.rng.narrow()),
            phase: Phase::Greeting,
            urgency: Urgency::Background,
            protects: cx.durable.log.size(),
            gives_up: false,
            obstacle: None,
            in_doubt: false,
            ask_room_at: cx.now,
            joiner_is_full: false,
            deletions_sent: 0,
            last_turn: None,
            lockstep: None,
            last_chunk: ChunkId(0),
            cursor: Default::default(),
            reading: VecDeque::new(),
            sent: VecDeque::new(),
            survey: None,
            auto_converge: AutoConverge::default(),
        };
        let staging = StagingId(cx.shared.rng.wide());
        let step = match cx.durable.dirty_logs.get(&joiner) {
            None => DirtyLogStep::Compare(staging),
            Some(dirty_log) if dirty_log.staging.is_none() => DirtyLogStep::Name(staging),
            Some(_) => DirtyLogStep::Recall,
        };
        source.record(cx, step);
        source.greet(cx);
        source
    }

    pub(super) fn stop(self, cx: &mut Cx) {
        let flights = self.reading.iter().chain(&self.sent).map(|flight| flight.cost);
        cx.shared.resync.window.cancel(flights.chain(self.survey.map(|_| SURVEY_COST)).sum());
        if !self.sent.is_empty() {
            cx.shared.resync.recall(self.joiner, cx.group);
        }
    }

    pub(super) fn seal(&self) -> Option<Seal> {
        match self.phase {
            Phase::Sealed(seal) => Some(seal),
            _ => None,
        }
    }

    /// Whether it counts on the shard standing still.
    pub(super) fn is_sealing(&self) -> bool {
        matches!(self.phase, Phase::Sealing(_) | Phase::Sealed(_))
    }

    pub(super) fn is_near(&self) -> bool {
        self.auto_converge.is_near() && self.obstacle.is_none() && !self.in_doubt
    }

    pub(super) fn state(&self, now: Instant, dirty_log: &DirtyLog) -> ResyncState {
        let neglected = self.last_turn.is_none_or(|turn| now.since(turn) > QUEUED_AFTER);
        let only_freeze_is_left = self.auto_converge.is_near() && !self.is_resting();
        self.obstacle.unwrap_or(match dirty_log.next_to_compare() {
            _ if self.is_idle() && neglected && !only_freeze_is_left => ResyncState::Queued,
            Some(_) => ResyncState::Comparing,
            None => ResyncState::Copying,
        })
    }

    fn is_idle(&self) -> bool {
        self.reading.is_empty() && self.sent.is_empty() && self.survey.is_none()
    }

    fn is_resting(&self) -> bool {
        self.lockstep.as_ref().is_some_and(|lockstep| lockstep.resting)
    }

    fn group_backlog(&self) -> Option<GroupBacklog> {
        self.lockstep.as_ref()?.group_backlog
    }

    /// What the other shards need to know, if there is a group backlog.
    pub(super) fn backlog(&self, cx: &mut Cx) -> Option<Backlog> {
        let lockstep = self.lockstep.as_ref()?;
        let wants_turn = self.is_idle() && !self.auto_converge.is_near() && !lockstep.resting;
        let since = self.last_turn.max(lockstep.last_rest);
        let queued = wants_turn && since.is_none_or(|since| cx.has_passed(since + QUEUED_AFTER));
        let pressing = lockstep.presses_until.is_some_and(|until| !cx.has_passed(until));
        Some(Backlog { waiting: queued || self.obstacle.is_some(), pressing, ..self.work(cx) })
    }

    fn work(&self, cx: &Cx) -> Backlog {
        let dirty_log = self.dirty_log(cx);
        let (left, comparing) = (dirty_log.data_bytes(), dirty_log.next_to_compare().is_some());
        Backlog { comparing, left, protects: self.protects, ..Backlog::default() }
    }

    pub(super) fn dirty_log<'a>(&self, cx: &'a Cx) -> &'a DirtyLog {
        &cx.durable.dirty_logs[&self.joiner]
    }

    fn record(&self, cx: &mut Cx, step: DirtyLogStep) {
        cx.record(Step::DirtyLog(self.joiner, step));
    }

    fn note(&self, message: ResyncMessage) -> GroupMessage {
        GroupMessage::Resync(self.attempt, Box::new(message))
    }

    fn send(&self, cx: &mut Cx, message: ResyncMessage) {
        cx.send(self.joiner, self.note(message));
    }

    fn query(&self, cx: &mut Cx, query: Query, why: SourceQuery) {
        cx.query(query, Purpose::Source(self.joiner, self.attempt, why));
    }

    fn greet(&self, cx: &mut Cx) {
        let &DirtyLog { staging, staged, basis, .. } = self.dirty_log(cx);
        if let (Some(config), Some(staging)) = (cx.membership(), staging) {
            let (config, log) = (config.id, &cx.durable.log);
            let volumes = log.volumes().keys().chain(log.deleted()).copied().collect();
            self.send(cx, ResyncMessage::Begin { config, staging, staged, basis, volumes });
        }
    }

    /// Takes stock, and seals if it can. Returns its rank if it wants a turn.
    pub(super) fn advance(&mut self, cx: &mut Cx, frozen: bool) -> Option<Rank> {
        if self.phase != Phase::Copying {
            return None;
        }
        self.send_deletions(cx);
        self.finish_survey(cx);
        let little = cx.shared.resync.path(self.joiner).throttle.short_burst();
        let dirty_log = self.dirty_log(cx);
        let (remaining, comparing) =
            (dirty_log.remaining_bytes(), dirty_log.next_to_compare().is_some());
        let comparing = comparing || self.survey.is_some();
        self.in_doubt = dirty_log.bad_sectors.has_doubts() && !mutants::active(Mutant::SealInDoubt);
        if dirty_log.dirty.bytes() == 0 && !comparing {
            self.end_pass(dirty_log.data_bytes());
        }
        self.auto_converge.update(remaining, little, comparing);
        self.obstacle = self.find_obstacle(cx);
        self.keep_place(cx, frozen);
        if self.obstacle.is_some() || self.is_resting() || cx.shared.resync.is_held_by_cap(cx.now) {
            self.auto_converge.relent();
        }
        let was_frozen = self.urgency == Urgency::Frozen;
        let pressing = self.auto_converge.is_pressing(self.dirty_log(cx).data_bytes());
        self.urgency = match pressing
            || self.group_backlog().is_some_and(|group_backlog| group_backlog.pressing)
        {
            _ if frozen && self.is_near() => Urgency::Frozen,
            true => Urgency::Pressing,
            false => Urgency::Background,
        };
        if self.urgency == Urgency::Frozen && !was_frozen {
            cx.shared.resync.path(self.joiner).hasten(cx.group);
        }

        if self.urgency == Urgency::Frozen && remaining == 0 && self.sent.is_empty() {
            let seal = Seal(cx.shared.rng.wide());
            self.phase = Phase::Sealing(seal);
            self.send(cx, ResyncMessage::Seal(seal, Box::new(cx.durable.snapshot(self.joiner))));
        }
        self.rank(cx)
    }

    /// The joiner frees deleted volumes at once, since it may need their space to get any further.
    fn send_deletions(&mut self, cx: &mut Cx) {
        let deleted = cx.durable.log.deleted();
        if std::mem::replace(&mut self.deletions_sent, deleted.len()) != deleted.len() {
            self.send(cx, ResyncMessage::Deleted(deleted.clone()));
        }
    }

    fn keep_place(&mut self, cx: &mut Cx, frozen: bool) {
        let Some(backlog) = self.backlog(cx) else { return };
        let sealing = frozen && self.is_near();
        if let Some(lockstep) = &mut self.lockstep {
            lockstep.keep(
                cx.now,
                !sealing && (lockstep.resting || self.auto_converge.has_had_a_pass()),
                backlog,
            );
            lockstep.note_pressure(cx.now, self.auto_converge.is_pressing(backlog.left));
        }
    }

    fn room_needed(&self, cx: &Cx) -> u64 {
        self.dirty_log(cx).data_bytes().saturating_mul(1 + u64::from(self.gives_up))
    }

    fn find_obstacle(&mut self, cx: &mut Cx) -> Option<ResyncState> {
        if cx.shared.resync.limit.paused || cx.durable.layout.resync.paused {
            return Some(ResyncState::Paused);
        }
        let (needed, free) = match self.joiner_is_full {
            true => (self.room_needed(cx).max(BLOCK), 0),
            false => (self.room_needed(cx), cx.shared.resync.path(self.joiner).room),
        };
        if needed <= free {
            return None;
        }
        if cx.has_passed(self.ask_room_at) {
            self.ask_room_at = cx.now + ROOM_PERIOD;
            cx.wake_at(self.ask_room_at);
            self.send(cx, ResyncMessage::AskRoom);
        }
        Some(ResyncState::NoRoom { needed, free })
    }

    /// Its place in the queue, if it has something to read.
    pub(super) fn rank(&self, cx: &Cx) -> Option<Rank> {
        let dirty_log = self.dirty_log(cx);
        let comparing = dirty_log.next_to_compare().is_some();
        let has_work = dirty_log.dirty.bytes() > 0 || (comparing && self.survey.is_none());
        let own = GroupBacklog::of([Some(self.work(cx))]);
        let group = self.group_backlog().unwrap_or(own);
        let rank = match self.urgency {
            Urgency::Frozen => Rank::Frozen,
            _ => Rank::Live(Reverse(cx.durable.layout.resync.priority), group.share, own.share),
        };
        let free = self.obstacle.is_none() && !self.is_resting();
        (self.phase == Phase::Copying && free && has_work).then_some(rank)
    }

    /// Starts on one step of the comparison or one chunk.
    pub(super) fn take_turn(&mut self, cx: &mut Cx) {
        self.last_turn = Some(cx.now);
        match self.dirty_log(cx).next_to_compare().filter(|_| self.survey.is_none()) {
            Some((volume, from)) => {
                cx.shared.resync.window.take(SURVEY_COST);
                self.survey = Some(Survey { volume, began: cx.now, ours: None, theirs: None });
                self.send(cx, ResyncMessage::Survey { volume, from });
                self.query(cx, survey::query(volume, from), SourceQuery::Survey);
            }
            None => self.read_chunk(cx),
        }
    }

    fn finish_survey(&mut self, cx: &mut Cx) {
        let Some((result, began)) =
            self.survey.as_ref().and_then(|it| Some((it.result()?, it.began)))
        else {
            return;
        };
        cx.shared.resync.window.complete(SURVEY_COST, cx.now.since(began));
        self.record(cx, result);
        self.survey = None;
    }

    fn end_pass(&mut self, remaining: u64) {
        self.auto_converge.end_pass(remaining);
        self.cursor = Default::default();
    }

    fn read_chunk(&mut self, cx: &mut Cx) {
        let blocks = cx.shared.resync.path(self.joiner).throttle.chunk_blocks(self.urgency);
        let budget = Extent::of_blocks(0..blocks).len;
        let dirty_log = self.dirty_log(cx);
        let zeros = |from| {
            let runs = blocks * ZERO_RUNS_PER_BLOCK;
            Some((
                BlockKind::Zeros,
                dirty_log.dirty.of(BlockKind::Zeros).next(from, ZERO_CHUNK_BLOCKS, runs)?,
            ))
        };
        let data = |from| {
            Some((BlockKind::Data, dirty_log.dirty.of(BlockKind::Data).next(from, blocks, blocks)?))
        };
        let next = match self.cursor {
            (BlockKind::Zeros, from) => zeros(from).or_else(|| data(Address::default())),
            (BlockKind::Data, from) => data(from),
        };
        let Some((kind, (volume, extents))) = next else {
            match dirty_log.next_to_compare() {
                Some(_) => self.cursor = Default::default(),
                None => self.end_pass(dirty_log.data_bytes()),
            }
            return;
        };
        self.last_chunk.0 += 1;
        self.cursor = (kind, (volume, extents.last().map_or(0, |extent| extent.blocks().end)));
        let id = self.last_chunk;
        let cost = cost(extents.iter().map(|extent| extent.len).sum::<u64>().min(budget));
        cx.shared.resync.window.take(cost);
        cx.shared.resync.charge(cost as i64);
        self.record(cx, DirtyLogStep::Sent { id, kind, volume, extents: extents.clone() });
        self.query(
            cx,
            Query::Read { volume, extents: extents.clone(), budget },
            SourceQuery::Chunk(id),
        );
        let began = cx.now;
        self.reading.push_back(Flight {
            id,
            kind,
            volume,
            extents,
            cost,
            began,
            pieces: None,
            payload: 0,
        });
    }

    pub(super) fn handle_answer(&mut self, cx: &mut Cx, query: SourceQuery, answer: Answer) {
        match (query, answer, &mut self.survey) {
            (SourceQuery::Survey, Answer::Digest(ours), Some(survey)) => survey.ours = Some(ours),
            (SourceQuery::Chunk(id), Answer::Read(pieces), _) => {
                let flight = self.reading.iter_mut().find(|flight| flight.id == id);
                flight.expect("a chunk that nobody reads").pieces = Some(pieces);
            }
            _ => unreachable!("the store answered another question"),
        }
        // In the order read, because a block may be in two chunks.
        while let Some(flight) = self.reading.pop_front_if(|flight| flight.pieces.is_some()) {
            self.send_chunk(cx, flight);
        }
    }

    fn send_chunk(&mut self, cx: &mut Cx, mut flight: Flight) {
        let (id, volume) = (flight.id, flight.volume);
        let pieces = flight.pieces.take().unwrap_or_default();
        let extents = beyond(&std::mem::take(&mut flight.extents), &pieces);
        if let Some(first) = extents.first() {
            self.cursor = self.cursor.min((flight.kind, (volume, first.blocks().start)));
            self.record(cx, DirtyLogStep::Unsent { id, volume, extents });
        }
        let lost: Vec<_> = pieces.iter().filter(|it| it.is_lost()).map(Piece::extent).collect();
        if !lost.is_empty() {
            self.record(cx, DirtyLogStep::SentLost(volume, lost));
        }
        flight.payload = pieces.iter().map(Piece::payload).sum();
        let bytes = flight.payload + 16 * (1 + pieces.len() as u64);
        cx.shared.resync.charge(bytes as i64 - flight.cost as i64);
        let message =
            self.note(ResyncMessage::Chunk { id, volume, pieces, needs: self.room_needed(cx) });
        let chunk = QueuedChunk { group: cx.group, message, bytes, urgency: self.urgency };
        let site = cx.durable.layout.placement_of(self.joiner).map(|placement| placement.site);
        let path = cx.shared.resync.path(self.joiner);
        path.crosses_link = site != Some(cx.durable.placement.site);
        path.enqueue(chunk);
        self.sent.push_back(flight);
    }

    pub(super) fn handle_message(&mut self, cx: &mut Cx, message: ResyncMessage) {
        match (self.phase, message) {
            (Phase::Greeting, ResyncMessage::Begun { reached, room, gives_up }) => {
                (self.phase, self.last_chunk, self.gives_up) = (Phase::Copying, reached, gives_up);
                let remaining = self.dirty_log(cx).data_bytes();
                let path = cx.shared.resync.path(self.joiner);
                path.room = room;
                self.auto_converge = AutoConverge::begin(remaining, path.throttle.short_burst());
            }
            (Phase::Greeting, ResyncMessage::Unrelated) => {
                let staging = StagingId(cx.shared.rng.wide());
                self.record(cx, DirtyLogStep::Compare(staging));
                self.greet(cx);
            }
            (_, ResyncMessage::Room(room)) => cx.shared.resync.path(self.joiner).room = room,
            (Phase::Copying, ResyncMessage::Surveyed(theirs)) => {
                if let Some(survey) = &mut self.survey {
                    survey.theirs = Some(theirs);
                }
            }
            (Phase::Copying, ResyncMessage::Staged { id, room }) => {
                let Some(flight) = self.sent.pop_front_if(|flight| flight.id == id) else { return };
                let path = cx.shared.resync.path(self.joiner);
                path.room = room;
                let took = cx.now.since(flight.began).saturating_sub(path.throttle.round_trip());
                cx.shared.resync.window.complete(flight.cost, took);
                let upto = ResumePoint { attempt: self.attempt, chunk: id };
                self.record(cx, DirtyLogStep::Staged { upto, payload: flight.payload });
                self.auto_converge.in_group_backlog = self.lockstep.is_some();
                self.auto_converge.note_staged(
                    cx.now,
                    flight.payload,
                    self.dirty_log(cx).data_bytes(),
                );
            }
            (Phase::Sealing(ours), ResyncMessage::Sealed(seal)) if seal == ours => {
                self.phase = Phase::Sealed(seal);
            }
            _ => {}
        }
    }
}
