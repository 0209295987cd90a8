//! The joiner's side of a resync: it stages the chunks that the source sends.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::abandoned::LayerSearch;
use super::diverged_export::{
    DivergedExport, REPEATS_MAX, Unread, apply_tail, has_lost_volumes, has_tail,
};
use super::kept::KeptExport;
use super::matching_blocks::BlockSearch;
use super::{Staging, StagingStep, digest_compare};
use crate::membership::Image;
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::durable_state::DurableReplica;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::config::Timeline;
use crate::types::extent::{BLOCK, Piece};
use crate::types::ids::{Lsn, NodeId, VolumeId};
use crate::types::position::Index;
use crate::types::resync::{Attempt, Basis, ChunkId, ResumePoint, RoomVerdict, Unchanged};
use crate::types::scrub::LostSectors;
use crate::types::status::Unsaved;
use crate::types::store::{Answer, KeptId, LostSum};
use crate::types::time::Instant;
use crate::window::cost;
use crate::wire::message::{GroupMessage, ResyncMessage};

/// The most surveys that may wait for the store. A source asks for one at a time in each attempt.
const SURVEYS_MAX: usize = 256;

/// How long an answer may wait for an export before the source is told so.
const DELAY: Duration = Duration::from_secs(1);

/// The most bytes of chunks that may wait for an export of the staged layer. A source's window is
/// far smaller. Beyond it they are staged without one.
const UNSTAGED_MAX: u64 = 64 << 20;

struct Chunk {
    id: ChunkId,
    image: VolumeId,
    /// The volume whose blocks it replaces.
    volume: VolumeId,
    pieces: Vec<Piece>,
    /// The checksums that have yet to be looked for.
    sums: Vec<LostSum>,
    unchanged: Option<Unchanged>,
}

impl Chunk {
    fn bytes(&self) -> u64 {
        let pieces = self.pieces.iter().map(|piece| piece.payload() + size_of::<Piece>() as u64);
        let sums = self.sums.len() as u64 * (size_of::<LostSum>() as u64 + BLOCK);
        let unchanged = self.unchanged.as_ref().map_or(0, |it| size_of_val(&it.extents[..]));
        cost(pieces.sum::<u64>() + sums + unchanged as u64)
    }

    fn lost(&self) -> Option<LostSectors> {
        let lost = self.pieces.iter().filter(|piece| piece.is_lost());
        let runs = Vec::from_iter(lost.map(|piece| (self.volume, piece.extent())));
        (!runs.is_empty()).then_some(LostSectors::Listed(runs))
    }
}

/// An export of what this copy has of some sectors that the members have lost, if one has begun.
#[derive(Default)]
struct Salvage(Option<(Attempt, LostSectors, DivergedExport)>);

impl Salvage {
    /// Goes on with the export of `lost`, or else begins it. Returns whether it is finished.
    fn advance(
        &mut self,
        cx: &mut Cx,
        lost: &LostSectors,
        begin: fn(&Cx, &LostSectors) -> DivergedExport,
    ) -> bool {
        self.0.take_if(|(_, begun_for, _)| begun_for != lost);
        let (attempt, _, diverged_export) = self.0.get_or_insert_with(|| {
            (Attempt(cx.shared.rng.next_u32()), lost.clone(), begin(cx, lost))
        });
        diverged_export.advance(cx, *attempt);
        diverged_export.is_finished()
    }

    fn export(&mut self) -> Option<(Attempt, &mut DivergedExport)> {
        self.0.as_mut().map(|(attempt, _, diverged_export)| (*attempt, diverged_export))
    }
}

/// The joiner's state for the current attempt.
struct CurrentAttempt {
    source: NodeId,
    attempt: Attempt,
    /// Answers to the source, each waiting for a record to be durable. The source's window bounds
    /// their number.
    answers: VecDeque<(Lsn, ResyncMessage)>,
    diverged_export: DivergedExport,
    /// The chunks that have arrived and are not in the journal yet, and their size. The first has
    /// lost sectors, and waits until they have been looked for here, and what the layer has of the
    /// others is saved.
    unstaged: VecDeque<Chunk>,
    unstaged_bytes: u64,
    block_search: Option<BlockSearch>,
    staged_salvage: Salvage,
    /// Since when the first answer has waited for the export.
    waiting_since: Option<Instant>,
    has_told_of_delay: bool,
    /// Whether the source has had to wait for room.
    lacks_room: bool,
    /// Whether the source sends its last writes apart from its seal.
    has_last_writes: bool,
    /// The images that may have the last copies of sectors. They are freed early only if room is short.
    origins: BTreeSet<VolumeId>,
    /// The volumes that the members have deleted, and that have yet to be freed here.
    deleted: BTreeSet<VolumeId>,
}

/// The state of a replica as the target of a resync.
#[derive(Default)]
pub(in crate::node) struct Joiner {
    current: Option<CurrentAttempt>,
    /// An export of the whole image, before the replica is dropped or its lost volumes are
    /// replaced. One can be cancelled and another begun while the disk is still busy with the
    /// first, so each has its own id.
    whole_export: Option<(Attempt, DivergedExport)>,
    /// The group's timeline when that export began.
    whole_export_began_in: Option<Timeline>,
    /// An export of what the image has of the sectors that the members have lost, before the replica
    /// is dropped.
    salvage: Salvage,
    /// An export of what the staged layer has of the sectors that a source has lost, and that
    /// source's `Begin` message, which will set the layer aside.
    staged_salvage: Salvage,
    discarding: Option<(NodeId, Attempt, ResyncMessage)>,
    /// A source's `Begin` message, which waits until an image of lost volumes has been exported.
    postponed: Option<(NodeId, Attempt, ResyncMessage)>,
    /// The timeline of the last image of lost volumes that this process has exported.
    exported_timeline: Option<Timeline>,
    /// The surveys that the store has yet to answer.
    surveys: usize,
    /// How many failed reads have been repeated since this copy was last a member.
    repeats: u32,
    /// The search of a layer that a promotion has abandoned. It outlasts configurations.
    search: Option<Box<LayerSearch>>,
    /// The tries to read what the store keeps. They outlast configurations too.
    kept_export: Option<Box<KeptExport>>,
}

fn send(cx: &mut Cx, to: NodeId, attempt: Attempt, message: ResyncMessage) {
    cx.send(to, GroupMessage::Resync(attempt, Box::new(message)));
}

impl Joiner {
    pub(in crate::node) fn stop(&mut self, is_admitted: bool) {
        (self.current, self.postponed, self.discarding) = (None, None, None);
        (self.salvage, self.staged_salvage) = Default::default();
        if is_admitted {
            self.repeats = 0;
        }
    }

    pub(in crate::node) fn is_current_attempt(&self, source: NodeId, attempt: Attempt) -> bool {
        self.current.as_ref().is_some_and(|it| (it.source, it.attempt) == (source, attempt))
    }

    /// Exports the whole image if it holds data that no other replica has. Returns whether that is
    /// finished. A promotion can make an image unique, so an export from before one does not count.
    pub(super) fn export_whole_image(&mut self, cx: &mut Cx) -> bool {
        let timeline = cx.durable.acceptor.active_config.as_ref().map(|it| it.id.timeline);
        if std::mem::replace(&mut self.whole_export_began_in, timeline) != timeline {
            self.whole_export = None;
        }
        let (attempt, diverged_export) = self.whole_export.get_or_insert_with(|| {
            (Attempt(cx.shared.rng.next_u32()), DivergedExport::of_whole_image(cx))
        });
        diverged_export.advance(cx, *attempt);
        diverged_export.is_finished()
    }

    /// Exports that, and what the copy has of the `lost` sectors. Returns whether all of it has been
    /// read and saved, so that the copy may be dropped.
    pub(in crate::node) fn save_before_drop(&mut self, cx: &mut Cx, lost: &LostSectors) -> bool {
        if let Some((attempt, export)) = &mut self.whole_export
            && export.is_due_again(cx)
        {
            *attempt = Attempt(cx.shared.rng.next_u32());
            export.repeat(DivergedExport::of_whole_image(cx));
        }
        if let Some((attempt, begun_for, export)) = &mut self.salvage.0
            && export.is_due_again(cx)
        {
            *attempt = Attempt(cx.shared.rng.next_u32());
            export.repeat(DivergedExport::of_lost(cx, begun_for));
        }
        if !self.export_whole_image(cx) || !self.salvage.advance(cx, lost, DivergedExport::of_lost)
        {
            return false;
        }
        let has_skipped = self.skipped_bytes() > 0;
        if has_skipped {
            cx.wake_at(cx.now + DELAY);
        }
        !has_skipped && cx.durable.kept.is_empty()
    }

    /// What the exports before a drop have yet to read. Both may have skipped the same sectors.
    fn skipped_bytes(&self) -> u64 {
        let whole = self.whole_export.iter().map(|(_, it)| it);
        let exports = whole.chain(self.salvage.0.iter().map(|(.., it)| it));
        exports.map(DivergedExport::unsaved_bytes).max().unwrap_or(0)
    }

    pub(in crate::node) fn unsaved(&self, durable: &DurableReplica) -> Option<Unsaved> {
        durable.kept.unsaved(if durable.is_replaced() { self.skipped_bytes() } else { 0 })
    }

    fn diverged_export(&mut self, attempt: Attempt) -> Option<&mut DivergedExport> {
        let whole = self.whole_export.as_mut().map(|(ours, it)| (*ours, it));
        let current = self.current.iter_mut().flat_map(|it| {
            [Some((it.attempt, &mut it.diverged_export)), it.staged_salvage.export()]
        });
        let all = [whole, self.salvage.export(), self.staged_salvage.export()].into_iter();
        all.chain(current).flatten().find(|(ours, _)| *ours == attempt).map(|(_, it)| it)
    }

    pub(in crate::node) fn is_idle(&self) -> bool {
        self.current.is_none() && self.postponed.is_none() && self.discarding.is_none()
    }

    pub(in crate::node) fn advance(&mut self, cx: &mut Cx) {
        // An export that began for a drop has kept nothing of what it could not read.
        self.whole_export.take_if(|(_, it)| self.postponed.is_some() && it.has_failed_read());
        if self.postponed.is_some() && self.export_whole_image(cx) {
            self.exported_timeline = Some(cx.durable.timeline);
            let (source, attempt, begin) = self.postponed.take().expect("it was just seen");
            self.handle_message(cx, source, attempt, begin);
        }
        if let Some((source, attempt, begin)) = self.discarding.take() {
            self.handle_message(cx, source, attempt, begin);
        }
        if let Some(current) = &mut self.current {
            current.free_deleted(cx);
            current.stage_chunks(cx);
        }
        match cx.durable.staging.as_ref().is_some_and(Staging::is_abandoned) {
            true => self.search.get_or_insert_with(|| Box::new(LayerSearch::new(cx))).advance(cx),
            false => self.search = None,
        }
        match cx.durable.kept.is_empty() {
            true => self.kept_export = None,
            false => {
                self.kept_export.get_or_insert_with(|| Box::new(KeptExport::new(cx))).advance(cx)
            }
        }
        let Some(CurrentAttempt {
            source,
            attempt,
            answers,
            diverged_export,
            unstaged,
            waiting_since,
            has_told_of_delay,
            ..
        }) = &mut self.current
        else {
            return;
        };
        diverged_export.advance(cx, *attempt);
        let is_exported = |answer: &ResyncMessage| match answer {
            ResyncMessage::Begun { .. } => diverged_export.is_finished(),
            ResyncMessage::Staged { id, .. } => diverged_export.has_saved(*id),
            _ => true,
        };
        while let Some((_, it)) =
            answers.pop_front_if(|(lsn, it)| cx.is_synced(*lsn) && is_exported(it))
        {
            send(cx, *source, *attempt, it);
            (*waiting_since, *has_told_of_delay) = (None, false);
        }
        let waits = answers.front().map_or(!unstaged.is_empty(), |(_, it)| !is_exported(it));
        if waits && !*has_told_of_delay {
            let since = *waiting_since.get_or_insert(cx.now);
            *has_told_of_delay = cx.has_passed(since + DELAY);
            if *has_told_of_delay {
                send(cx, *source, *attempt, ResyncMessage::Delayed);
            }
        }
    }

    pub(in crate::node) fn handle_message(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        attempt: Attempt,
        message: ResyncMessage,
    ) {
        if let ResyncMessage::Begin { config, ref lost, .. } = message {
            // A joiner that knows the source's configuration also knows whether its last seal was
            // admitted, so only then may it change its layer.
            let known =
                cx.durable.acceptor.active_config.as_ref().is_some_and(|it| it.id == config);
            if known && has_lost_volumes(cx) && self.exported_timeline != Some(cx.durable.timeline)
            {
                self.postponed = Some((from, attempt, message));
            } else if known && cx.membership().is_none() {
                (self.whole_export, self.current, self.discarding) = (None, None, None);
                // An image may have come to count as unique since its layer was begun. An export of
                // the whole of it must find no tail to apply while the attempt runs.
                let resumes = |cx: &Cx| cx.durable.layer_to_resume(from, &message).is_some();
                if resumes(cx) && has_tail(cx) && DivergedExport::if_needed(cx).is_some() {
                    apply_tail(cx);
                }
                if cx.durable.staging.is_some()
                    && !resumes(cx)
                    && !self.staged_salvage.advance(cx, lost, DivergedExport::of_staged)
                {
                    self.discarding = Some((from, attempt, message));
                    return;
                }
                self.staged_salvage = Salvage::default();
                self.current = CurrentAttempt::begin(cx, from, attempt, &message);
                if self.current.is_none() {
                    send(cx, from, attempt, ResyncMessage::Unrelated);
                }
            }
            return;
        }
        let Some(current) =
            self.current.as_mut().filter(|it| (it.source, it.attempt) == (from, attempt))
        else {
            return;
        };
        let (step, answer) = match message {
            ResyncMessage::AskRoom => {
                let room = cx.shared.space.free();
                return send(cx, from, attempt, ResyncMessage::Room(room));
            }
            ResyncMessage::Reserve(Some(_)) => {
                return send(cx, from, attempt, ResyncMessage::Reserved(RoomVerdict::Granted));
            }
            ResyncMessage::LacksRoom => return current.lacks_room = true,
            ResyncMessage::GiveBack => {
                if cx.durable.acceptor.seal.is_none() && cx.durable.staging.is_some() {
                    self.current = None;
                    cx.record(Step::Staging(StagingStep::Discard));
                    send(cx, from, attempt, ResyncMessage::Unrelated);
                }
                return;
            }
            ResyncMessage::Deleted(volumes) => {
                current.deleted = volumes;
                return current.free_deleted(cx);
            }
            ResyncMessage::Survey { .. } if self.surveys == SURVEYS_MAX => return,
            ResyncMessage::Survey { volume, from } => {
                self.surveys += 1;
                return cx.query(digest_compare::query(volume, from), Purpose::Survey(attempt));
            }
            ResyncMessage::Chunk {
                id,
                volume: image,
                mut pieces,
                mut sums,
                needs: _,
                mut unchanged,
            } => {
                let Some(Staging { snapshots, .. }) = &cx.durable.staging else { return };
                // This copy may have committed more than the dirty map counts on.
                if snapshots.shared.contains(&image) {
                    (pieces, sums, unchanged) = Default::default();
                }
                let volume = snapshots.followed.volume_of(image);
                let chunk = Chunk { id, image, volume, pieces, sums, unchanged };
                current.unstaged_bytes += chunk.bytes();
                current.unstaged.push_back(chunk);
                return current.stage_chunks(cx);
            }
            ResyncMessage::MapPart(part) => {
                (StagingStep::MapPart(part), ResyncMessage::MapPartStored)
            }
            ResyncMessage::Seal(seal, state) if current.unstaged.is_empty() => {
                let step = match current.has_last_writes {
                    true => StagingStep::SealWithLastWrites(seal, state),
                    false => StagingStep::Seal(seal, state),
                };
                (step, ResyncMessage::Sealed(seal))
            }
            ResyncMessage::LastWrites(edits) => {
                let is_first = !std::mem::replace(&mut current.has_last_writes, true);
                (StagingStep::LastWrites { is_first, edits }, ResyncMessage::MapPartStored)
            }
            _ => return,
        };
        current.answers.push_back((cx.record_and_wait(Step::Staging(step)), answer));
    }

    pub(in crate::node) fn handle_answer(&mut self, cx: &mut Cx, attempt: Attempt, answer: Answer) {
        let has_failed = matches!(answer, Answer::ReadInPart(_));
        match answer {
            Answer::Digest(ours) => {
                self.surveys = self.surveys.saturating_sub(1);
                if let Some(current) = self.current.as_ref().filter(|it| it.attempt == attempt) {
                    send(cx, current.source, attempt, ResyncMessage::Surveyed(ours));
                }
            }
            Answer::Read(pieces) | Answer::ReadInPart(pieces) => {
                if let Some(search) = self.search.as_mut().filter(|it| it.id == attempt) {
                    return search.handle_read(cx, pieces, has_failed);
                }
                if let Some(export) = self.kept_export.as_mut().filter(|it| it.id == attempt) {
                    return export.handle_read(cx, pieces, has_failed);
                }
                let is_resync =
                    self.current.is_some() || self.postponed.is_some() || self.discarding.is_some();
                let unread = has_failed.then_some(match is_resync {
                    true if self.repeats < REPEATS_MAX => Unread::Repeat,
                    true => Unread::Keep,
                    false => Unread::Skip,
                });
                self.repeats += u32::from(unread == Some(Unread::Repeat));
                if let Some(diverged_export) = self.diverged_export(attempt) {
                    diverged_export.handle_read(cx, attempt, pieces, unread);
                }
            }
            Answer::ReadWithSums(pieces, sums) => {
                if let Some(search) = self.search.as_mut().filter(|it| it.id == attempt) {
                    search.repair(cx, &sums);
                    search.handle_read(cx, pieces, false);
                }
            }
            Answer::Map(runs) => {
                if let Some(diverged_export) = self.diverged_export(attempt) {
                    diverged_export.handle_map(&runs);
                }
            }
        }
    }

    pub(in crate::node) fn handle_search_answer(&mut self, cx: &Cx, id: Attempt, answer: Answer) {
        let repeats = matches!(answer, Answer::ReadInPart(_)) && self.repeats < REPEATS_MAX;
        let (Answer::Read(pieces) | Answer::ReadInPart(pieces)) = answer else {
            unreachable!("the answer does not match the query")
        };
        let search = self.current.as_mut().and_then(|it| it.block_search.as_mut());
        if let Some(search) = search.filter(|it| it.id == id) {
            search.handle_read(cx, &pieces);
            self.repeats += u32::from(repeats && search.repeat_failed(cx, &pieces));
        }
    }

    /// Each sector is tried once more, and saved if it can be read.
    pub(in crate::node) fn give_up_unsaved(&mut self, cx: &mut Cx, below: KeptId) {
        let export = self.kept_export.get_or_insert_with(|| Box::new(KeptExport::new(cx)));
        export.give_up(cx, below);
        if cx.durable.kept.covers_skipped(below) {
            self.whole_export.iter_mut().for_each(|(_, it)| it.give_up_skipped());
            self.salvage.0.iter_mut().for_each(|(.., it)| it.give_up_skipped());
        }
    }

    pub(in crate::node) fn handle_diverged_saved(&mut self, attempt: Attempt) {
        if let Some(diverged_export) = self.diverged_export(attempt) {
            diverged_export.handle_saved();
        }
    }
}

impl CurrentAttempt {
    /// The joiner deletes a volume when the source's log says so, but not when a layout does. The members
    /// might never act on the layout, and the source would then not resend the volume's blocks.
    /// A promotion would apply the tail, so a clone there keeps its origin.
    fn free_deleted(&mut self, cx: &mut Cx) {
        // A step would withdraw a seal.
        let is_short =
            self.lacks_room || cx.shared.space.full || mutants::active(Mutant::DeleteClonesOrigin);
        if is_short && cx.durable.acceptor.seal.is_none() {
            self.origins.clear();
        }
        let is_needed = |volume: &VolumeId| {
            let mut chain = cx.durable.log.snapshots().chain(*volume);
            chain.any(|it| self.origins.contains(&it.image))
        };
        for volume in Vec::from_iter(self.deleted.extract_if(.., |it| !is_needed(it))) {
            if cx.durable.stores(volume) && !cx.durable.log.will_clone(volume) {
                cx.record(Step::Staging(StagingStep::Delete(volume)));
            }
        }
        while let Some(order) = cx.durable.snapshot_to_release(&self.origins) {
            cx.record_and_wait(Step::Staging(StagingStep::Release(order)));
        }
    }

    /// Stages the chunks that have arrived, as far as one that would replace staged data with lost
    /// sectors before that has been saved.
    fn stage_chunks(&mut self, cx: &mut Cx) {
        while self.find_lost_blocks(cx)
            && let Some(chunk) = self.unstaged.front()
        {
            if let Some(lost) = chunk.lost().filter(|_| self.unstaged_bytes <= UNSTAGED_MAX)
                && !self.staged_salvage.advance(cx, &lost, DivergedExport::of_staged)
            {
                return;
            }
            self.staged_salvage = Salvage::default();
            self.unstaged_bytes -= chunk.bytes();
            let Chunk { id, image, volume, pieces, .. } =
                self.unstaged.pop_front().expect("it was just seen");
            let (source, at) = (self.source, ResumePoint { attempt: self.attempt, chunk: id });
            self.diverged_export.add(cx, id, volume, &pieces);
            let room = cx.shared.space.free();
            let step = Step::Staging(StagingStep::Chunk { source, at, volume: image, pieces });
            self.answers.push_back((cx.record_and_wait(step), ResyncMessage::Staged { id, room }));
        }
    }

    /// Replaces the first chunk's lost sectors with what this copy has of them.
    /// Returns whether that is done.
    fn find_lost_blocks(&mut self, cx: &mut Cx) -> bool {
        let may_be_found = |it: &&mut Chunk| !it.sums.is_empty() || it.unchanged.is_some();
        let Some(chunk) = self.unstaged.front_mut().filter(may_be_found) else {
            return true;
        };
        if self.unstaged_bytes <= UNSTAGED_MAX {
            let begin =
                || BlockSearch::new(cx, chunk.volume, chunk.sums.clone(), chunk.unchanged.clone());
            if !self.block_search.get_or_insert_with(begin).advance(cx) {
                return false;
            }
        }
        self.unstaged_bytes -= chunk.bytes();
        if let Some(search) = self.block_search.take() {
            chunk.pieces = search.fill(std::mem::take(&mut chunk.pieces));
        }
        (chunk.sums, chunk.unchanged) = Default::default();
        self.unstaged_bytes += chunk.bytes();
        true
    }

    /// Resumes the staged layer, or starts a new one. Returns `None` if the source's dirty log is
    /// relative neither to that layer nor to this replica's image.
    fn begin(
        cx: &mut Cx,
        source: NodeId,
        attempt: Attempt,
        begin: &ResyncMessage,
    ) -> Option<CurrentAttempt> {
        let ResyncMessage::Begin {
            staging: id,
            basis,
            ref volumes,
            ref snapshots,
            ref lineage,
            ..
        } = *begin
        else {
            return None;
        };
        let (durable, mut diverged_export) = (&*cx.durable, DivergedExport::if_needed(cx));
        let resumable = durable.layer_to_resume(source, begin);
        // The store gets the entries that were in flight and have been committed, so that it can supply them.
        let agreed = durable.last_agreed(begin);
        let start = |index: Index| {
            let committed = agreed.map_or(index, |it| it.index.max(index));
            (Step::Staging(StagingStep::Begin { id, committed }), ChunkId(0))
        };
        let (step, reached) = match (resumable, basis) {
            (Some(staging), _) => (Step::Probe, staging.reached()),
            // The log's tail may hold acknowledged writes. They are applied first, because the
            // export reads only the store.
            (None, Some(Basis::Store)) if diverged_export.is_some() => {
                start(durable.log.end().index)
            }
            (None, Some(Basis::Store)) => start(Index(0)),
            (None, Some(Basis::Log(timeline, position))) => {
                let related = durable.acceptor.image != Image::Blank
                    && timeline == durable.timeline
                    && durable.log.snapshots().lead_to(snapshots);
                (related && durable.log.contains(position)).then(|| start(position.index))?
            }
            (None, None) => return None,
        };
        let room = cx.shared.space.free();
        let mut lsn = cx.record_and_wait(step);
        if cx.durable.staging.as_ref()?.snapshots.followed != *snapshots {
            lsn = cx.record_and_wait(Step::Staging(StagingStep::Follow(snapshots.clone())));
        }
        let staging = cx.durable.staging.as_ref()?;
        let (set_aside, shared) = (staging.set_aside_bytes, staging.snapshots.shared.clone());
        let gives_up = diverged_export.is_some();
        let new_clones = cx.durable.new_clones(snapshots).map(|(clone, _)| clone).collect();
        let store_at = lineage.is_some().then(|| cx.durable.store_at());
        let answers = VecDeque::from([(
            lsn,
            ResyncMessage::Begun {
                reached,
                room,
                set_aside,
                gives_up,
                shared,
                new_clones,
                store_at,
            },
        )]);
        // An image of lost volumes has been exported whole already.
        if let Some(diverged_export) = diverged_export.as_mut().filter(|_| !has_lost_volumes(cx)) {
            diverged_export.add_volumes_other_than(cx, volumes);
        }
        let diverged_export = diverged_export.unwrap_or_else(DivergedExport::salvage);
        Some(CurrentAttempt {
            source,
            attempt,
            answers,
            diverged_export,
            unstaged: VecDeque::new(),
            unstaged_bytes: 0,
            block_search: None,
            staged_salvage: Salvage::default(),
            waiting_since: None,
            has_told_of_delay: false,
            lacks_room: false,
            has_last_writes: false,
            origins: lineage.clone().unwrap_or_default().origins,
            deleted: BTreeSet::new(),
        })
    }
}
