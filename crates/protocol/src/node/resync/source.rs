//! The source's side of one attempt to resync one joiner.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::auto_converge::AutoConverge;
use super::digest_compare::{DigestCompare, next_link};
use super::lockstep::ShardLockstep;
use super::map_transfer::MapTransfer;
use super::origin_sectors::Incomplete;
use super::path::QueuedChunk;
use super::scheduler::{GroupRank, Rank, Standing};
use super::throttle::Urgency;
use super::turn_client::Giver;
use super::unread_extents;
use crate::dirty::DirtyLogStep;
use crate::dirty::blocks::BlockKind;
use crate::dirty::dirty_log::DirtyLog;
use crate::dirty::dirty_map::Address;
use crate::membership::{Backlog, GroupBacklog};
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::config::{LogPoint, Seal};
use crate::types::extent::{BLOCK, Extent, Piece};
use crate::types::ids::{NodeId, Peer, VolumeId};
use crate::types::position::{Index, Position};
use crate::types::resync::{
    Attempt, ChunkId, Importance, Need, ResumePoint, StagingId, Turn, Unchanged, Way,
};
use crate::types::scrub::Rescrub;
use crate::types::status::ResyncState;
use crate::types::store::{Answer, LostSum, Query};
use crate::types::time::Instant;
use crate::types::validate::{ITEMS_MAX, PART_MAX, SUMS_MAX};
use crate::types::version::Version;
use crate::window::cost;
use crate::wire::message::{GroupMessage, ResyncMessage, ViewNonce};

/// Zeroed blocks are sent as ranges without data, so a chunk of them can be much larger. It covers
/// at most this many blocks.
const ZERO_CHUNK_BLOCKS: u64 = 1 << 18;
/// A chunk of zeros may have this many ranges for each block that a chunk of data may have.
const ZERO_RUNS_PER_BLOCK: u64 = 64;

/// The most pieces of one read that go into a chunk. The store may answer with a piece for each trim.
const CHUNK_PIECES_MAX: usize = ITEMS_MAX / 2;

/// The throttle takes a wait for a core for a queue on the link, and answers with chunks of one block, which cost
/// the most time for each byte. So while either node is starved, a chunk may have this many blocks.
/// See `journal/a-heal-on-a-full-machine.md`.
const STARVED_CHUNK_BLOCKS: u64 = 8;

/// The bytes that one step of a digest comparison takes of the resync window.
const COMPARISON_COST: u64 = PART_MAX;

/// How often the source asks for the joiner's free space, unless it hears of that anyway.
const ASK_SPACE_PERIOD: Duration = Duration::from_millis(500);

/// A joiner frees a block that it has staged or set aside only at a checkpoint after that block has been
/// staged again. So it needs room for one part in this many of them, up to a limit.
const RESTAGED_PARTS: u64 = 8;
const RESTAGED_MAX: u64 = 1 << 30;

/// A resync that the scheduler has not run for this long is reported as queued.
const QUEUED_AFTER: Duration = Duration::from_millis(500);

/// A resync that has its turn and has been told nothing for this long lets others have one too.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// With no witness to share the room out, a resync begins if it needs at most one part in this many of it.
const PLENTY_PARTS: u64 = 16;

/// Why a source sent a query to the store.
pub(in crate::node) enum SourceQuery {
    Chunk(ChunkId),
    DigestCompare,
}

/// How far an attempt has got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The source has sent `Begin`, and waits for the joiner's answer.
    Handshake,
    Copying,
    /// The source has sent the seal, and waits for the joiner to store it.
    Sealing(Seal),
    /// The seal is durable at the joiner.
    Sealed(Seal),
    /// The joiner has freed its layer.
    GivenBack,
}

/// A chunk that is being read from the store, or that the joiner has yet to acknowledge.
struct PendingChunk {
    id: ChunkId,
    kind: BlockKind,
    volume: VolumeId,
    extents: Vec<Extent>,
    /// What it takes of the node's window, which is nothing once the joiner has reported a delay.
    cost: u64,
    began: Instant,
    pieces: Option<Vec<Piece>>,
    incomplete: Option<Incomplete>,
    sums: Vec<LostSum>,
    /// The bytes of data that the read returned.
    payload: u64,
}

/// The state of one attempt at the source. It is not durable: a new attempt resumes from the
/// [`DirtyLog`].
pub(super) struct Source {
    joiner: NodeId,
    /// The joiner's nonce when the attempt began. A new nonce means that the joiner has abandoned
    /// the attempt.
    pub(super) view_nonce: ViewNonce,
    pub(super) attempt: Attempt,
    phase: Phase,
    urgency: Urgency,
    pub(super) importance: Importance,
    /// The total size of the shard's volumes, in bytes.
    shard_bytes: u64,
    /// Whether the joiner also needs space to save its diverged blocks.
    joiner_exports: bool,
    /// The joiner's estimate of the bytes that it frees as the resync goes on.
    joiner_set_aside: u64,
    /// The bytes that the last chunk had checksums of, or named as unchanged. Such blocks count as zeros in the dirty map,
    /// but take space if the joiner finds them, and the next chunk may have as many.
    summed_bytes: u64,
    /// Set while the resync is paused by the operator, has no turn, or the joiner has no space for it.
    blocked_by: Option<ResyncState>,
    /// Whether the joiner has been sent a sector as lost that another member may still have.
    has_unconfirmed: bool,
    ask_space_at: Instant,
    has_lacked_room: bool,
    has_asked_to_give_back: bool,
    pub(super) fills_link: bool,
    /// Whom it asks for its turn, and what it has been told.
    pub(super) turn: (Giver, Option<Turn>),
    /// When the joiner last answered, or had nothing to answer.
    last_progress: Instant,
    /// A joiner whose disk is full is not admitted, even with nothing to stage.
    pub(super) joiner_is_full: bool,
    /// Copying goes on to a joiner whose disk or path is too slow, and so shows when that is over.
    /// But no write waits for it.
    pub(super) joiner_is_held_out: bool,
    /// The version of the snapshots that the joiner has been told, and the images that it has of them.
    snapshots: Index,
    shared: BTreeSet<VolumeId>,
    new_clones: BTreeSet<VolumeId>,
    /// The [mark](DirtyLog::lineage_mark) of the lineage that the joiner has been told.
    lineage_mark: Option<Position>,
    /// How far the joiner's old image has got.
    store_at: Option<LogPoint>,
    /// How many deleted volumes the joiner has been told of.
    deletions_sent: usize,
    last_turn: Option<Instant>,
    /// Set if the joiner can be admitted only together with replicas of other shards.
    pub(super) lockstep: Option<ShardLockstep>,
    last_chunk: ChunkId,
    /// How far the current pass has got. A pass sends all the zeros and then all the data, so that
    /// no data waits between chunks of zeros.
    cursor: (BlockKind, Address),
    reading: VecDeque<PendingChunk>,
    sent: VecDeque<PendingChunk>,
    comparison: Option<DigestCompare>,
    /// Whether the joiner listed no block in the last step of the comparison, or there has been none.
    expects_blank: bool,
    map_transfer: MapTransfer,
    pub(super) auto_converge: AutoConverge,
}

/// Keeps as many whole blocks of a read as one chunk can list.
fn first_pieces(pieces: impl Iterator<Item = (Piece, bool)>) -> Vec<(Piece, bool)> {
    let pieces = Vec::from_iter(pieces.take(CHUNK_PIECES_MAX + 1));
    match pieces.get(CHUNK_PIECES_MAX) {
        Some((excess, _)) => before_block(&pieces, excess.offset / BLOCK),
        None => pieces,
    }
}

fn before_block(pieces: &[(Piece, bool)], block: u64) -> Vec<(Piece, bool)> {
    let kept = Extent::of_blocks(0..block);
    pieces.iter().map_while(|(piece, is_needed)| Some((piece.clip(kept)?, *is_needed))).collect()
}

impl Source {
    pub(super) fn start(cx: &mut Cx, joiner: NodeId, view_nonce: ViewNonce) -> Source {
        let mut source = Source {
            joiner,
            view_nonce,
            attempt: Attempt(cx.shared.rng.next_u32()),
            phase: Phase::Handshake,
            urgency: Urgency::Background,
            importance: Importance::of(cx.durable),
            shard_bytes: cx.durable.log.size(),
            joiner_exports: false,
            joiner_set_aside: 0,
            summed_bytes: 0,
            blocked_by: None,
            has_unconfirmed: false,
            ask_space_at: cx.now,
            has_lacked_room: false,
            has_asked_to_give_back: false,
            fills_link: false,
            turn: Default::default(),
            last_progress: cx.now,
            joiner_is_full: false,
            joiner_is_held_out: false,
            snapshots: cx.durable.log.snapshots().version(),
            shared: BTreeSet::new(),
            new_clones: BTreeSet::new(),
            lineage_mark: None,
            store_at: None,
            deletions_sent: 0,
            last_turn: None,
            lockstep: None,
            last_chunk: ChunkId(0),
            cursor: Default::default(),
            reading: VecDeque::new(),
            sent: VecDeque::new(),
            comparison: None,
            expects_blank: true,
            map_transfer: MapTransfer::default(),
            auto_converge: AutoConverge::default(),
        };
        let staging = StagingId(cx.shared.rng.next_u64());
        let step = match cx.durable.dirty_logs.get(&joiner) {
            None => DirtyLogStep::Compare(staging),
            Some(dirty_log) if dirty_log.staging.is_none() => DirtyLogStep::Name(staging),
            Some(_) => DirtyLogStep::Requeue,
        };
        source.record(cx, step);
        source.send_begin(cx);
        source
    }

    /// Ends the attempt, and releases its share of the resync window.
    pub(super) fn stop(self, cx: &mut Cx) {
        let costs = self.reading.iter().chain(&self.sent).map(|pending| pending.cost);
        cx.shared
            .resync
            .window
            .cancel(costs.chain(self.comparison.as_ref().map(|_| COMPARISON_COST)).sum());
        if !self.sent.is_empty() {
            cx.shared.resync.cancel(self.joiner, cx.group);
        }
    }

    /// Whether the attempt must do nothing more, because a snapshot has been taken or deleted, or because
    /// the joiner could now be told more of what it has, or has freed its layer.
    pub(super) fn is_outdated(&self, cx: &Cx) -> bool {
        let log = &cx.durable.log;
        let mark = cx.durable.dirty_logs.get(&self.joiner).and_then(|it| it.lineage_mark(log));
        self.snapshots != log.snapshots().version()
            && !mutants::active(Mutant::ResyncAcrossSnapshot)
            || self.lineage_mark != mark && !self.is_sealing()
            || self.phase == Phase::GivenBack
    }

    pub(super) fn seal(&self) -> Option<Seal> {
        match self.phase {
            Phase::Sealed(seal) => Some(seal),
            _ => None,
        }
    }

    /// Whether a seal has been sent, which stays valid only while the shard is frozen.
    pub(super) fn is_sealing(&self) -> bool {
        matches!(self.phase, Phase::Sealing(_) | Phase::Sealed(_))
    }

    /// Whether so little remains that the shard may be frozen and the layer sealed. No freeze
    /// begins while the joiner delays a chunk, but one that has begun runs its course.
    pub(super) fn is_converged(&self) -> bool {
        self.auto_converge.is_converged()
            && (!self.is_delayed() || self.urgency == Urgency::Frozen)
            && self.blocked_by.is_none()
            && !self.has_unconfirmed
            && self.map_transfer.is_idle()
    }

    pub(super) fn state(&self, now: Instant, dirty_log: &DirtyLog) -> ResyncState {
        let not_run_lately = self.last_turn.is_none_or(|turn| now.since(turn) > QUEUED_AFTER);
        let only_freeze_is_left = self.auto_converge.is_converged() && !self.is_yielding();
        let blocked_by = self.blocked_by.filter(|_| !self.only_compares(dirty_log));
        blocked_by.unwrap_or(match dirty_log.next_to_compare() {
            _ if self.is_idle() && not_run_lately && !only_freeze_is_left => ResyncState::Queued,
            Some(_) => ResyncState::Comparing,
            None => ResyncState::Copying,
        })
    }

    /// A comparison takes no room, and goes on without any, since it shows how much is needed.
    fn only_compares(&self, dirty_log: &DirtyLog) -> bool {
        self.blocked_by.is_some_and(|it| it != ResyncState::Paused)
            && !self.joiner_is_full
            && dirty_log.next_to_compare().is_some()
    }

    fn is_idle(&self) -> bool {
        self.reading.is_empty() && self.sent.is_empty() && self.comparison.is_none()
    }

    /// Whether chunks that the joiner has delayed are still unanswered. No more are read meanwhile.
    fn is_delayed(&self) -> bool {
        self.sent.front().is_some_and(|pending| pending.cost == 0)
    }

    fn is_yielding(&self) -> bool {
        self.lockstep.as_ref().is_some_and(|lockstep| lockstep.yielding)
    }

    fn group_backlog(&self) -> Option<GroupBacklog> {
        self.lockstep.as_ref()?.group_backlog
    }

    /// What this shard reports to the others through the witness, if it runs in lockstep with them.
    pub(super) fn backlog(&self, cx: &mut Cx) -> Option<Backlog> {
        let lockstep = self.lockstep.as_ref()?;
        let wants_turn = self.is_idle() && !self.auto_converge.is_converged() && !lockstep.yielding;
        let since = self.last_turn.max(lockstep.last_yield);
        let queued = wants_turn && since.is_none_or(|since| cx.has_passed(since + QUEUED_AFTER));
        let pressing = lockstep.blocks_writes_until.is_some_and(|until| !cx.has_passed(until));
        Some(Backlog { waiting: queued || self.blocked_by.is_some(), pressing, ..self.work(cx) })
    }

    pub(super) fn work(&self, cx: &Cx) -> Backlog {
        let dirty_log = self.dirty_log(cx);
        let (left, comparing) = (dirty_log.data_bytes(), dirty_log.next_to_compare().is_some());
        Backlog { comparing, left, protects: self.shard_bytes, ..Backlog::default() }
    }

    pub(super) fn dirty_log<'a>(&self, cx: &'a Cx) -> &'a DirtyLog {
        &cx.durable.dirty_logs[&self.joiner]
    }

    fn record(&self, cx: &mut Cx, step: DirtyLogStep) {
        cx.record(Step::DirtyLog(self.joiner, step));
    }

    fn wrap(&self, message: ResyncMessage) -> GroupMessage {
        GroupMessage::Resync(self.attempt, Box::new(message))
    }

    fn send(&self, cx: &mut Cx, message: ResyncMessage) {
        cx.send(self.joiner, self.wrap(message));
    }

    fn query(&self, cx: &mut Cx, query: Query<VolumeId>, why: SourceQuery) {
        cx.query(query, Purpose::Source(self.joiner, self.attempt, why));
    }

    fn send_begin(&mut self, cx: &mut Cx) {
        let &DirtyLog { staging, staged, basis, .. } = self.dirty_log(cx);
        if let (Some(config), Some(staging)) = (cx.membership(), staging) {
            let (config, log) = (config.id, &cx.durable.log);
            let ordered =
                cx.durable.layout.deleted_volumes.iter().filter(|it| log.is_deleted(**it));
            let volumes = log.volumes().keys().chain(ordered).copied().collect();
            let (lost, snapshots) =
                (cx.durable.lacking.all(log.snapshots()), log.snapshots().clone());
            let lineage = self.dirty_log(cx).lineage(log);
            self.lineage_mark = self.dirty_log(cx).lineage_mark(log);
            self.send(
                cx,
                ResyncMessage::Begin {
                    config,
                    staging,
                    staged,
                    basis,
                    volumes,
                    lost,
                    snapshots,
                    lineage,
                },
            );
        }
    }

    /// Updates the attempt's state, and sends the seal if the shard is frozen and nothing remains.
    /// Returns the attempt's rank if it has something to read.
    pub(super) fn advance(&mut self, cx: &mut Cx, frozen: bool) -> Option<Rank> {
        if self.phase != Phase::Copying {
            return None;
        }
        if self.is_idle() {
            self.last_progress = cx.now;
        }
        self.send_deletions(cx);
        self.finish_comparison(cx);
        let freeze_bytes = cx.shared.resync.path(self.joiner).throttle.short_burst();
        let dirty_log = self.dirty_log(cx);
        let (remaining, comparing) =
            (dirty_log.remaining_bytes(), dirty_log.next_to_compare().is_some());
        let comparing = comparing || self.comparison.is_some();
        self.has_unconfirmed =
            dirty_log.bad_sectors.has_unconfirmed() && !mutants::active(Mutant::SealInDoubt);
        if dirty_log.dirty.bytes() == 0 && !comparing {
            self.end_pass(dirty_log.data_bytes());
        }
        // Blocks that go with their checksums take about as long as data.
        let zeros = dirty_log.dirty.of(BlockKind::Zeros).bytes();
        let to_send = dirty_log.bytes_to_send() + if self.summed_bytes > 0 { zeros } else { 0 };
        self.auto_converge.update(to_send, freeze_bytes, comparing);
        let is_complete = frozen && remaining == 0 && self.sent.is_empty();
        self.transfer_maps(cx, is_complete);
        self.blocked_by = self.find_blocker(cx);
        self.update_lockstep(cx, frozen);
        let is_full = cx.shared.resync.path(self.joiner).throttle.is_full(cx.now);
        self.fills_link = is_full && self.blocked_by.is_none() && !self.is_converged();
        if self.blocked_by.is_some()
            || self.joiner_is_held_out
            || self.is_yielding()
            || cx.shared.resync.cap.is_reached(cx.now)
        {
            self.auto_converge.release_writes();
        }
        let earlier = self.urgency;
        let pressing = self.auto_converge.is_blocking_writes(self.dirty_log(cx).data_bytes());
        self.urgency = match pressing
            || self.group_backlog().is_some_and(|group_backlog| group_backlog.pressing)
        {
            _ if frozen && self.is_converged() => Urgency::Frozen,
            true => Urgency::BlockingWrites,
            false => Urgency::Background,
        };
        match self.urgency {
            _ if self.urgency <= earlier => {}
            Urgency::Frozen => cx.shared.resync.path(self.joiner).prioritize(cx.group),
            _ => cx.shared.resync.path(self.joiner).hasten(),
        }

        if self.urgency == Urgency::Frozen && is_complete {
            let seal = Seal(cx.shared.rng.next_u64());
            self.phase = Phase::Sealing(seal);
            if let Some(rest) = self.map_transfer.rest_of_last_writes(&cx.durable.log) {
                self.send(cx, rest);
            }
            let state = cx.durable.sealed_state_after(self.joiner, &self.map_transfer);
            self.send(cx, ResyncMessage::Seal(seal, Box::new(state)));
        }
        self.rank(cx)
    }

    /// Sends the large dirty maps of other replicas once the attempt has converged, and again if they
    /// have grown too much by the time that the layer `is_complete`.
    fn transfer_maps(&mut self, cx: &mut Cx, is_complete: bool) {
        let is_due = is_complete || !self.map_transfer.has_begun;
        if is_due && self.auto_converge.is_converged() && self.map_transfer.is_idle() {
            self.map_transfer.plan(cx.durable, self.joiner);
            self.map_transfer.plan_last_writes(&cx.durable.log);
        }
        if let Some(part) = self.map_transfer.next_part() {
            self.send(cx, part);
        }
    }

    /// Tells the joiner of deleted volumes at once, because it may need their space to make
    /// progress.
    fn send_deletions(&mut self, cx: &mut Cx) {
        let deleted = cx.durable.log.deleted();
        if std::mem::replace(&mut self.deletions_sent, deleted.len()) != deleted.len() {
            self.send(cx, ResyncMessage::Deleted(deleted.clone()));
        }
    }

    fn update_lockstep(&mut self, cx: &mut Cx, frozen: bool) {
        let Some(backlog) = self.backlog(cx) else { return };
        let sealing = frozen && self.is_converged();
        if let Some(lockstep) = &mut self.lockstep {
            lockstep.update(
                cx.now,
                !sealing && (lockstep.yielding || self.auto_converge.has_had_a_pass()),
                backlog,
            );
            lockstep
                .note_blocking_writes(cx.now, self.auto_converge.is_blocking_writes(backlog.left));
        }
    }

    /// The room that the rest of the resync takes at the joiner. A block that replaces a staged one takes none.
    /// If the joiner frees less than it has estimated, the resync stops when its room runs out.
    fn space_needed(&self, cx: &Cx) -> u64 {
        let dirty_log = self.dirty_log(cx);
        let summed = self.summed_bytes.min(dirty_log.dirty.of(BlockKind::Zeros).bytes());
        let to_stage = dirty_log.data_bytes().saturating_add(summed);
        let copies = 1 + u64::from(self.joiner_exports);
        let all = to_stage.saturating_mul(copies);
        let replaced = dirty_log
            .rewritten_bytes()
            .saturating_mul(copies)
            .saturating_add(self.joiner_set_aside);
        let least = (replaced / RESTAGED_PARTS).min(RESTAGED_MAX);
        all.saturating_sub(replaced).max(all.min(least))
    }

    fn is_paused(cx: &Cx) -> bool {
        cx.shared.resync.limit.paused || cx.durable.layout.resync.paused
    }

    /// The bytes that the rest takes at the joiner, and those that are free there.
    fn room(&self, cx: &mut Cx) -> (u64, u64) {
        match self.joiner_is_full {
            true => (self.space_needed(cx).max(BLOCK), 0),
            false => (self.space_needed(cx), cx.shared.resync.path(self.joiner).room),
        }
    }

    /// The last bytes need no turn, so neither does a group that has missed next to nothing.
    fn is_nearly_done(&self, cx: &Cx) -> bool {
        let dirty_log = self.dirty_log(cx);
        let is_little = dirty_log.data_bytes().max(self.space_needed(cx)) <= PART_MAX
            && dirty_log.next_to_compare().is_none();
        is_little || self.auto_converge.is_converged()
    }

    /// What to tell the witness, if anything. `last` is what it has been told, perhaps of an earlier attempt.
    pub(super) fn need(&self, cx: &mut Cx, last: Option<Need>, write_rate: u64) -> Option<Need> {
        let is_nearly_done = self.is_nearly_done(cx);
        if Source::is_paused(cx) || is_nearly_done && self.lockstep.is_none() && last.is_none() {
            return None;
        }
        if self.phase == Phase::Handshake {
            return last.map(|it| Need { is_idle: it.is_idle || self.is_stuck(cx), ..it });
        }
        let ((room, free), dirty_log) = (self.room(cx), self.dirty_log(cx));
        let is_comparing = dirty_log.next_to_compare().is_some();
        let unknown = self.shard_bytes.saturating_mul(u64::from(is_comparing));
        let (site, is_resting) =
            (cx.durable.placement.site, self.is_yielding() || self.is_delayed());
        let is_near = cx.durable.layout.placement_of(self.joiner).is_some_and(|it| it.site == site);
        let is_staging = !self.sent.is_empty() || !self.reading.is_empty();
        Some(Need {
            joiner: self.joiner,
            shard: cx.durable.placement.shard,
            // The witness announces no backlog once the shards need not wait for each other.
            shards: self
                .lockstep
                .as_ref()
                .filter(|it| it.group_backlog.is_some())
                .map_or(1, |it| it.shards),
            way: if is_near { Way::Within(site) } else { Way::Across(site) },
            importance: self.importance,
            left: dirty_log.data_bytes().min(Need::BYTES_MAX),
            copied: dirty_log.copied_bytes.min(Need::BYTES_MAX),
            protects: self.shard_bytes,
            room: room.max(unknown.saturating_mul(1 + u64::from(self.joiner_exports))),
            free,
            staged: if cx.shared.in_force >= Version::FACTS { self.staged_bytes(cx) } else { 0 },
            write_rate: write_rate.min(Need::BYTES_MAX),
            is_comparing,
            is_idle: is_nearly_done || is_resting || self.joiner_is_held_out || self.is_stuck(cx),
            is_ending: is_nearly_done,
            is_capped: cx.shared.resync.cap.is_reached(cx.now),
            turn: last
                .and_then(|it| it.turn)
                .filter(|it| *it == Turn::Go && is_staging)
                .or(self.turn.1),
        })
    }

    /// What the joiner may free. A layer that may have the last copy of a sector is kept.
    fn staged_bytes(&self, cx: &Cx) -> u64 {
        let dirty_log = self.dirty_log(cx);
        match cx.durable.lacking.is_empty() && cx.durable.rescrub == Rescrub::NotNeeded {
            true => dirty_log.copied_bytes.saturating_add(self.joiner_set_aside),
            false => 0,
        }
    }

    fn is_stuck(&self, cx: &Cx) -> bool {
        cx.now.since(self.last_progress) >= STUCK_AFTER
    }

    fn find_blocker(&mut self, cx: &mut Cx) -> Option<ResyncState> {
        if Source::is_paused(cx) {
            return Some(ResyncState::Paused);
        }
        let (needed, free) = self.room(cx);
        let blocker = match self.turn {
            _ if needed > free => Some(ResyncState::NoRoom { needed, free }),
            (_, Some(Turn::NoRoom | Turn::GiveBack)) if needed > 0 => {
                Some(ResyncState::NoRoom { needed, free })
            }
            (_, Some(Turn::Go)) | (Giver::Nobody, _) => None,
            (Giver::Unheard, _) if needed <= free / PLENTY_PARTS => None,
            _ => (!self.is_nearly_done(cx)).then_some(ResyncState::Queued),
        };
        let heard = cx.shared.resync.path(self.joiner).room_heard;
        if cx.has_passed(self.ask_space_at.max(heard + ASK_SPACE_PERIOD)) {
            self.send(cx, ResyncMessage::AskRoom);
            self.ask_space_at = cx.now + ASK_SPACE_PERIOD;
            cx.wake_at(self.ask_space_at);
        }
        let lacks_room = matches!(blocker, Some(ResyncState::NoRoom { .. }));
        if lacks_room && !self.has_lacked_room && cx.shared.in_force >= Version::TAGGED {
            self.has_lacked_room = true;
            self.send(cx, ResyncMessage::LacksRoom);
        }
        if self.turn.1 == Some(Turn::GiveBack)
            && self.is_idle()
            && self.staged_bytes(cx) > 0
            && !std::mem::replace(&mut self.has_asked_to_give_back, true)
        {
            self.send(cx, ResyncMessage::GiveBack);
        }
        blocker
    }

    /// The attempt's rank in the scheduler's queue, if it has something to read.
    pub(super) fn rank(&self, cx: &Cx) -> Option<Rank> {
        let dirty_log = self.dirty_log(cx);
        let comparing = dirty_log.next_to_compare().is_some();
        let may_copy = self.blocked_by.is_none();
        let may_compare = comparing && (may_copy || self.only_compares(dirty_log));
        let has_work =
            may_copy && dirty_log.dirty.bytes() > 0 || may_compare && self.comparison.is_none();
        let own = GroupBacklog::of([Some(self.work(cx))]);
        let group = self.group_backlog().unwrap_or(own);
        let rank = match self.urgency {
            Urgency::Frozen => Rank::Frozen,
            _ => {
                let is_last_stretch = self.turn.1 == Some(Turn::Go)
                    && !comparing
                    && cx.shared.resync.cap.is_last_stretch(group.most_left);
                let standing = match may_copy {
                    true if self.is_nearly_done(cx) => Standing::Ending,
                    true if is_last_stretch => Standing::LastStretch,
                    true => Standing::HasTurn,
                    false => Standing::OnlyCompares,
                };
                let rank = GroupRank { standing, importance: self.importance, share: group.share };
                Rank::Live(rank, own.share)
            }
        };
        let free = !self.is_yielding() && !self.is_delayed();
        (self.phase == Phase::Copying && free && has_work && !self.is_outdated(cx)).then_some(rank)
    }

    /// Starts one step of the digest comparison, or the read of one chunk.
    pub(super) fn take_turn(&mut self, cx: &mut Cx) {
        self.last_turn = Some(cx.now);
        match self.dirty_log(cx).next_to_compare().filter(|_| self.comparison.is_none()) {
            Some((volume, from)) => self.compare(cx, volume, from),
            None => self.read_chunk(cx),
        }
    }

    fn compare(&mut self, cx: &mut Cx, volume: VolumeId, mut from: u64) {
        let level = self.dirty_log(cx).level_to_compare(volume);
        let link = next_link(cx.durable.log.snapshots(), &self.shared, (volume, level, from));
        if link.level != level {
            self.record(cx, DirtyLogStep::CompareLevel(volume, link.level));
            from = 0;
        }
        cx.shared.resync.window.take(COMPARISON_COST);
        let origin =
            self.new_clones.get(&volume).and_then(|it| cx.durable.log.snapshots().clones().get(it));
        let (step, query) = match link.parent.or(origin.copied()) {
            Some(since) => DigestCompare::list(cx.now, (link, from), since),
            None => {
                self.send(cx, ResyncMessage::Survey { volume, from });
                DigestCompare::begin(cx.now, (link.image, from), self.expects_blank)
            }
        };
        self.comparison = Some(step);
        query.into_iter().for_each(|it| self.query(cx, it, SourceQuery::DigestCompare));
    }

    fn finish_comparison(&mut self, cx: &mut Cx) {
        let Some((result, began)) =
            self.comparison.as_ref().and_then(|it| Some((it.result()?, it.began)))
        else {
            return;
        };
        cx.shared.resync.window.complete(COMPARISON_COST, cx.now.since(began));
        self.record(cx, result);
        (self.comparison, self.last_progress) = (None, cx.now);
    }

    fn end_pass(&mut self, remaining: u64) {
        self.auto_converge.end_pass(remaining);
        self.cursor = Default::default();
    }

    fn read_chunk(&mut self, cx: &mut Cx) {
        let blocks = cx.shared.resync.path(self.joiner).throttle.chunk_blocks(self.urgency);
        let is_starved = !cx.shared.connections.patience(Peer::Node(self.joiner)).is_zero();
        let blocks = if is_starved { blocks.max(STARVED_CHUNK_BLOCKS) } else { blocks };
        let budget = Extent::of_blocks(0..blocks).len;
        let dirty_log = self.dirty_log(cx);
        // A read ends after as many checksums as blocks of data, and the rest must be marked again.
        let limit = if self.summed_bytes > 0 { blocks } else { ZERO_CHUNK_BLOCKS };
        let zeros = |from| {
            let runs = blocks * ZERO_RUNS_PER_BLOCK;
            Some((BlockKind::Zeros, dirty_log.dirty.of(BlockKind::Zeros).next(from, limit, runs)?))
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
        cx.shared.resync.cap.charge(cost as i64);
        self.record(cx, DirtyLogStep::Sent { id, kind, volume, extents: extents.clone() });
        self.query(
            cx,
            Query::Read { volume, extents: extents.clone(), budget },
            SourceQuery::Chunk(id),
        );
        let began = cx.now;
        self.reading.push_back(PendingChunk {
            id,
            kind,
            volume,
            extents,
            cost,
            began,
            pieces: None,
            incomplete: None,
            sums: Vec::new(),
            payload: 0,
        });
    }

    pub(super) fn handle_answer(&mut self, cx: &mut Cx, query: SourceQuery, answer: Answer) {
        match (query, answer, &mut self.comparison) {
            (SourceQuery::DigestCompare, Answer::Digest(ours), Some(comparison)) => {
                comparison.ours = Some(ours)
            }
            (SourceQuery::DigestCompare, Answer::Map(listed), Some(comparison)) => {
                comparison.listed = Some(listed)
            }
            (SourceQuery::Chunk(id), Answer::Read(pieces), _) => {
                self.note_read(cx, id, pieces, Vec::new())
            }
            (SourceQuery::Chunk(id), Answer::ReadWithSums(pieces, sums), _) => {
                self.note_read(cx, id, pieces, sums)
            }
            _ => unreachable!("the answer does not match the query"),
        }
        // Chunks are sent in the order of their reads, because two may contain the same block.
        while let Some(pending) = self.reading.pop_front_if(|pending| pending.pieces.is_some()) {
            self.send_chunk(cx, pending);
        }
    }

    fn note_read(&mut self, cx: &mut Cx, id: ChunkId, pieces: Vec<Piece>, sums: Vec<LostSum>) {
        let is_outdated = self.is_outdated(cx);
        let pending = self.reading.iter_mut().find(|pending| pending.id == id);
        let pending = pending.expect("the chunk is being read");
        if let Some(incomplete) = pending.incomplete.take() {
            pending.pieces = Some(incomplete.complete(pieces));
            return;
        }
        pending.sums = sums;
        let (restores, log) = (&cx.durable.restores, &cx.durable.log);
        let origin = restores.origin_of(pending.volume, log).filter(|_| !is_outdated);
        let incomplete = origin.and_then(|_| {
            let volume = log.snapshots().volume_of(pending.volume);
            Incomplete::of(&pieces, |lost| restores.unwritten(volume, lost))
        });
        match origin.zip(incomplete) {
            None => pending.pieces = Some(pieces),
            Some((_, it)) if it.wanted.is_empty() => pending.pieces = Some(it.complete(Vec::new())),
            Some((volume, it)) => {
                let extents = pending.incomplete.insert(it).wanted.clone();
                cx.note_lacking(pending.volume, extents.clone());
                let read = Query::Read { volume, extents, budget: PART_MAX };
                self.query(cx, read, SourceQuery::Chunk(id));
            }
        }
    }

    /// The lost sectors that the joiner needs and can read in its own store. The chunk is cut short where
    /// it would get too much data that way.
    fn find_unchanged(
        &self,
        cx: &Cx,
        image: VolumeId,
        pieces: &mut Vec<(Piece, bool)>,
    ) -> Option<Unchanged> {
        let lost = pieces.iter().filter(|(piece, is_needed)| *is_needed && piece.is_lost());
        let lost = Vec::from_iter(lost.map(|(piece, _)| piece.extent()));
        let at = self.store_at.filter(|_| !lost.is_empty())?;
        let (image, mut extents) =
            self.dirty_log(cx).unchanged(image, &lost, at, &cx.durable.log)?;
        if let Some(block) = super::first_excess_block(extents.iter().copied()) {
            *pieces = before_block(pieces, block);
            let excess = Extent { offset: block * BLOCK, len: u64::MAX };
            extents = extents.into_iter().flat_map(|it| it.without(excess)).collect();
        }
        Some(Unchanged { image, at, extents })
    }

    fn send_chunk(&mut self, cx: &mut Cx, mut pending: PendingChunk) {
        let (id, volume) = (pending.id, pending.volume);
        let read = pending.pieces.take().unwrap_or_default();
        let mut marked = first_pieces(self.dirty_log(cx).mark_needed(volume, read));
        let unchanged = self.find_unchanged(cx, volume, &mut marked);
        let (pieces, are_needed): (Vec<_>, Vec<_>) = marked.into_iter().unzip();
        let extents = unread_extents(&std::mem::take(&mut pending.extents), &pieces);
        if let Some(first) = extents.first() {
            self.cursor = self.cursor.min((pending.kind, (volume, first.blocks().start)));
            self.record(cx, DirtyLogStep::Unsent { id, volume, extents });
        }
        // What is sent as lost is asked for before the seal. What is left out must be repaired too.
        let (needed, left_out): (Vec<_>, Vec<_>) =
            pieces.into_iter().zip(are_needed).partition(|(_, is_needed)| *is_needed);
        cx.note_lacking(volume, left_out.iter().map(|(piece, _)| piece.extent()).collect());
        let pieces = Vec::from_iter(needed.into_iter().map(|(piece, _)| piece));
        let lost: Vec<_> = pieces.iter().filter(|it| it.is_lost()).map(Piece::extent).collect();
        let mut sums = std::mem::take(&mut pending.sums);
        sums.retain(|it| lost.iter().any(|extent| extent.overlaps(it.extent)));
        sums.truncate(SUMS_MAX);
        self.summed_bytes = sums.len() as u64 * BLOCK;
        if !lost.is_empty() {
            self.record(cx, DirtyLogStep::SentLost(volume, lost));
        }
        pending.payload = pieces.iter().map(Piece::payload).sum();
        let bytes =
            pending.payload + self.summed_bytes + 16 * (1 + pieces.len() + sums.len()) as u64;
        cx.shared.resync.cap.charge(bytes as i64 - pending.cost as i64);
        let supplied = unchanged.iter().flat_map(|it| &it.extents).map(|it| it.len).sum();
        self.summed_bytes = self.summed_bytes.max(supplied);
        let needs = self.space_needed(cx);
        let message =
            self.wrap(ResyncMessage::Chunk { id, volume, pieces, sums, needs, unchanged });
        let chunk = QueuedChunk { group: cx.group, message, bytes, urgency: self.urgency };
        let site = cx.durable.layout.placement_of(self.joiner).map(|placement| placement.site);
        let path = cx.shared.resync.path(self.joiner);
        path.crosses_link = site != Some(cx.durable.placement.site);
        path.enqueue(chunk);
        if self.is_delayed() {
            cx.shared.resync.window.cancel(std::mem::take(&mut pending.cost));
        }
        self.sent.push_back(pending);
    }

    pub(super) fn handle_message(&mut self, cx: &mut Cx, message: ResyncMessage) {
        match (self.phase, message) {
            (
                Phase::Handshake,
                ResyncMessage::Begun {
                    reached,
                    room,
                    set_aside,
                    gives_up,
                    shared,
                    new_clones,
                    store_at,
                },
            ) => {
                self.store_at = store_at;
                (self.joiner_set_aside, self.shared, self.new_clones) =
                    (set_aside, shared, new_clones);
                (self.phase, self.last_chunk, self.joiner_exports) =
                    (Phase::Copying, reached, gives_up);
                let remaining = self.dirty_log(cx).data_bytes();
                let path = cx.shared.resync.path(self.joiner);
                path.hear_room(cx.now, room);
                self.auto_converge = AutoConverge::begin(remaining, path.throttle.short_burst());
            }
            (Phase::Handshake, ResyncMessage::Unrelated) => {
                let staging = StagingId(cx.shared.rng.next_u64());
                self.record(cx, DirtyLogStep::Compare(staging));
                self.send_begin(cx);
            }
            (_, ResyncMessage::Unrelated) if self.has_asked_to_give_back => {
                self.phase = Phase::GivenBack
            }
            (_, ResyncMessage::Room(room)) => {
                cx.shared.resync.path(self.joiner).hear_room(cx.now, room)
            }
            (Phase::Copying, ResyncMessage::Surveyed(theirs)) => {
                self.expects_blank = theirs.blocks.is_empty();
                if let Some(query) = self.comparison.as_mut().and_then(|it| it.hear(theirs)) {
                    self.query(cx, query, SourceQuery::DigestCompare);
                }
            }
            (Phase::Copying, ResyncMessage::Staged { id, room }) => {
                let Some(pending) = self.sent.pop_front_if(|pending| pending.id == id) else {
                    return;
                };
                let path = cx.shared.resync.path(self.joiner);
                path.hear_room(cx.now, room);
                self.last_progress = cx.now;
                let took = cx.now.since(pending.began).saturating_sub(path.throttle.round_trip());
                if pending.cost > 0 {
                    cx.shared.resync.window.complete(pending.cost, took);
                }
                let upto = ResumePoint { attempt: self.attempt, chunk: id };
                self.record(cx, DirtyLogStep::Staged { upto, payload: pending.payload });
                self.auto_converge.in_lockstep = self.lockstep.is_some();
                self.auto_converge.note_staged(
                    cx.now,
                    pending.payload,
                    self.dirty_log(cx).data_bytes(),
                );
            }
            // The window is the whole node's, so one joiner that waits must not hold it.
            (Phase::Copying, ResyncMessage::Delayed) => {
                let costs = self.sent.iter_mut().map(|pending| std::mem::take(&mut pending.cost));
                cx.shared.resync.window.cancel(costs.sum());
            }
            (Phase::Copying, ResyncMessage::MapPartStored) => self.map_transfer.handle_stored(),
            (Phase::Sealing(ours), ResyncMessage::Sealed(seal)) if seal == ours => {
                self.phase = Phase::Sealed(seal);
            }
            _ => {}
        }
    }
}
