//! Saving a joiner's diverged blocks before a resync replaces them.
//!
//! A replica that ran alone and returns after another was promoted holds acknowledged writes that
//! the group lacks. Before it acknowledges a chunk, it reads the blocks that the chunk will replace
//! and has the driver save them. Its image does not change until admission, so exporting a block
//! again after an interruption is harmless.
//!
//! Any other joiner saves in the same way the data that is about to be replaced by lost sectors.
//! Nothing shows that this data is current, but it may be the last copy that can be read. So does a
//! replica that has been replaced, before it is dropped. The writes in the tail of its log may or may
//! not have been acknowledged, so they are saved as a second image, and the store is left as it is.
//! A staged layer may have writes that the copy missed, so what it has of lost sectors is saved as a
//! third image, before they are staged as lost or the layer is discarded.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::matching_blocks::lineage;
use super::{Staging, StagingStep, kept, unread_extents};
use crate::log::snapshots::Link;
use crate::log::{Applied, Log};
use crate::membership::Image;
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::config::{Config, LogPoint, Timeline};
use crate::types::extent::{BLOCK, Content, Extent, Piece, Run, VOLUME_SIZE_MAX};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::{GroupId, GroupKey, Lsn, VolumeId};
use crate::types::position::Index;
use crate::types::resync::{Attempt, ChunkId, StagingId};
use crate::types::scrub::LostSectors;
use crate::types::snapshot::Bitmaps;
use crate::types::store::Query;
use crate::types::time::Instant;

/// Blocks of a replica's image that are about to be replaced, and that no member has.
#[derive(Clone, Debug)]
pub struct Diverged {
    pub group: GroupId,
    pub key: GroupKey,
    /// The timeline that the blocks belong to.
    pub timeline: Timeline,
    /// Set if the blocks are kept because the members cannot read theirs, and not because of a
    /// promotion. It is the log index of the image that they come from. A staged layer has none, and
    /// gets [`STAGED`] plus the number of the attempt that last added to it.
    pub salvaged_at: Option<Index>,
    pub volume: VolumeId,
    pub pieces: Vec<Piece>,
}

pub(super) const READ_BUDGET: u64 = 1 << 20;

/// An export that could not read everything is repeated after this long, or after so many times as
/// long as it took if that is more.
pub(super) const RETRY_PAUSE: Duration = Duration::from_secs(10);
const RETRY_FACTOR: u32 = 10;

/// The pause before a single read that has failed is repeated.
pub(super) const REPEAT_PAUSE: Duration = Duration::from_secs(1);

/// How often a resync repeats its failed reads, in all, before it has their sectors
/// [`kept`]. Each repeat delays the admission.
pub(super) const REPEATS_MAX: u32 = 20;

/// It is above every log index.
const STAGED: u64 = 1 << 63;

/// The [`Diverged::salvaged_at`] of a staged layer that `attempt` last added to.
pub(super) fn staged_at(attempt: Attempt) -> Index {
    Index(STAGED + u64::from(attempt.0))
}

pub(super) fn is_staged(salvaged_at: Option<Index>) -> bool {
    salvaged_at >= Some(Index(STAGED))
}

/// What an export does about the sectors that the disk has failed to read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unread {
    /// It goes past them, and must be done again before anything replaces them.
    Skip,
    Repeat,
    Keep,
}

/// The old blocks that remain to be saved for a series of chunks, of which `last` is the last.
struct Batch {
    last: ChunkId,
    volume: VolumeId,
    extents: Vec<Extent>,
    /// Set if they are in the staged layer, to the attempt that last added to that.
    staged_by: Option<Attempt>,
    /// For a snapshot, the next image of its chain. The blocks that they share are saved only with that.
    child: Option<VolumeId>,
}

impl Batch {
    fn of(volume: VolumeId, extents: Vec<Extent>) -> Batch {
        Batch { last: ChunkId(0), volume, extents, staged_by: None, child: None }
    }
}

/// How far the operator's order to give up the skipped sectors has got.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum LastTry {
    #[default]
    NotOrdered,
    Due,
    /// This export began after the order.
    Begun,
}

/// The queue of old blocks that a joiner has yet to save.
#[derive(Default)]
pub(super) struct DivergedExport {
    batches: VecDeque<Batch>,
    /// What the batches have yet to read for chunks.
    queued: ExtentSet,
    /// How many reads or saves of part of the first batch are under way.
    pending: usize,
    /// The old blocks of this chunk and all earlier ones have been saved.
    saved: ChunkId,
    /// Whether it saves only data that the members have lost.
    salvages: bool,
    /// The bytes that it has gone past because the disk failed to read them.
    skipped: u64,
    /// The same of the last export that finished, if this one repeats it.
    skipped_before: u64,
    last_try: LastTry,
    began: Option<Instant>,
    retry_at: Option<Instant>,
    next_read_at: Instant,
    /// The last record that has the store keep what it could not read.
    kept_by: Lsn,
}

/// Whether this replica served in one site alone, or an image older than its own may have been
/// promoted. Nothing rules that out for a member which a promotion left out, at either site, nor
/// for a copy that the configuration has forgotten because the layout has replaced it. The witness
/// compares the promoted image with a lower bound on this log, so it says nothing of later entries.
fn has_unique_writes(cx: &Cx) -> bool {
    let me = cx.shared.id;
    let end = LogPoint { timeline: cx.durable.timeline, index: cx.durable.log.end().index };
    let may_be_newer = |config: &Config| {
        let Some(removed) = config.removed_replica(me) else { return !config.has(me) };
        let deposed = removed.deposed || (cx.durable.deposed && config.fallback.contains(&me));
        let is_unknown = deposed || end > removed.log_point;
        removed.passed_over || (is_unknown && !mutants::active(Mutant::ForgetDeposed))
    };
    cx.durable.at_risk.is_exposed()
        || cx.durable.acceptor.active_config.as_ref().is_some_and(may_be_newer)
}

/// Whether the shard has been restarted empty since this image was current. The image is then the
/// only copy of volumes that the operator declared lost.
pub(super) fn has_lost_volumes(cx: &Cx) -> bool {
    let acceptor = &cx.durable.acceptor;
    let mut restarts = acceptor.active_config.iter().flat_map(|config| &config.restarts);
    acceptor.image != Image::Blank
        && restarts.any(|(shard, timeline)| {
            *shard == cx.durable.placement.shard && cx.durable.timeline < *timeline
        })
}

/// Applies the log's tail, which may hold acknowledged writes, because an export reads only the
/// store. A comparison of the store is then out of date, so its layer gets an id that no source knows.
pub(super) fn apply_tail(cx: &mut Cx) {
    let committed = cx.durable.log.end().index;
    let has_layer = cx.durable.staging.as_ref().is_some_and(|it| !it.is_abandoned());
    let step = match has_layer && has_tail(cx) {
        true => {
            let id = StagingId(cx.shared.rng.next_u64());
            Step::Staging(StagingStep::Begin { id, committed })
        }
        false => Step::Commit(committed),
    };
    cx.record(step);
}

pub(super) fn has_tail(cx: &Cx) -> bool {
    cx.durable.log.unapplied().next().is_some()
}

impl DivergedExport {
    /// An empty export of the data that lost sectors replace.
    pub(super) fn salvage() -> DivergedExport {
        DivergedExport { salvages: true, ..DivergedExport::default() }
    }

    /// Exports the data that a replica has of the sectors which the members have `lost`.
    pub(super) fn of_lost(cx: &Cx, lost: &LostSectors) -> DivergedExport {
        let mut diverged_export = DivergedExport::of_staged(cx, lost);
        let LostSectors::Listed(runs) = lost else {
            for (&volume, &len) in cx.durable.log.volumes() {
                diverged_export.add_chain(cx, volume, &[Extent { offset: 0, len }]);
            }
            return diverged_export;
        };
        for runs in runs.chunk_by(|one, next| one.0 == next.0) {
            let is_held = |volume: &VolumeId| cx.durable.log.volumes().contains_key(volume);
            let volume = lineage(cx, runs[0].0).into_iter().find(is_held).unwrap_or(runs[0].0);
            diverged_export.add_chain(cx, volume, &Vec::from_iter(runs.iter().map(|it| it.1)));
        }
        diverged_export
    }

    /// Queues sectors of a volume and of its snapshots, since the members do not say which image lacks them.
    fn add_chain(&mut self, cx: &Cx, volume: VolumeId, extents: &[Extent]) {
        self.batches.push_back(Batch::of(volume, extents.to_vec()));
        for Link { image, parent, .. } in cx.durable.log.snapshots().chain(volume) {
            let batch =
                |parent| Batch { child: Some(image), ..Batch::of(parent, extents.to_vec()) };
            self.batches.extend(parent.map(batch));
        }
    }

    /// Exports the data that the staged layer has of the `lost` sectors.
    pub(super) fn of_staged(cx: &Cx, lost: &LostSectors) -> DivergedExport {
        let mut diverged_export = DivergedExport::salvage();
        let Some((attempt, volumes)) = cx.durable.staging.as_ref().and_then(Staging::contents)
        else {
            return diverged_export;
        };
        diverged_export.batches.extend(volumes.iter().map(|&volume| {
            let extents = match lost {
                LostSectors::Listed(runs) => {
                    runs.iter().filter(|(of, _)| *of == volume).map(|(_, run)| *run).collect()
                }
                LostSectors::Unlisted => vec![Extent { offset: 0, len: VOLUME_SIZE_MAX }],
            };
            Batch { staged_by: Some(attempt), ..Batch::of(volume, extents) }
        }));
        diverged_export
    }

    /// Returns an empty export if this replica may hold writes that the current timeline lacks.
    pub(super) fn if_needed(cx: &Cx) -> Option<DivergedExport> {
        let acceptor = &cx.durable.acceptor;
        let config = acceptor.active_config.as_ref()?;
        let superseded = cx.durable.timeline != config.id.timeline;
        // A replica that was merely behind has nothing that the group lacks.
        let ahead = has_unique_writes(cx) && !mutants::active(Mutant::DiscardDiverged);
        (superseded && ahead && acceptor.image != Image::Blank).then(DivergedExport::default)
    }

    /// Exports every volume of a former survivor that has been replaced, or of an image of lost
    /// volumes. No resync will show which of its blocks differ. For other replicas the export is
    /// empty.
    pub(super) fn of_whole_image(cx: &mut Cx) -> DivergedExport {
        let acceptor = &cx.durable.acceptor;
        let superseded =
            acceptor.active_config.as_ref().is_some_and(|it| it.id.timeline != cx.durable.timeline);
        let is_unique = has_unique_writes(cx) || has_lost_volumes(cx);
        if !superseded || !is_unique || acceptor.image == Image::Blank {
            return DivergedExport::default();
        }
        apply_tail(cx);
        let mut diverged_export = DivergedExport::default();
        diverged_export.add_volumes_other_than(cx, &BTreeSet::new());
        diverged_export
    }

    /// Queues the whole of every volume that is not in `known`. Admission drops a volume that the
    /// source has never had, and no chunk refers to it. The catalog may have forgotten the volume
    /// too, so the source may never create it.
    pub(super) fn add_volumes_other_than(&mut self, cx: &Cx, known: &BTreeSet<VolumeId>) {
        let others = cx.durable.log.volumes().iter().filter(|(volume, _)| !known.contains(volume));
        self.batches.extend(
            others.map(|(volume, size)| Batch::of(*volume, vec![Extent { offset: 0, len: *size }])),
        );
    }

    pub(super) fn is_finished(&self) -> bool {
        self.batches.is_empty()
    }

    pub(super) fn has_failed_read(&self) -> bool {
        self.skipped > 0
    }

    /// The bytes that the last finished export skipped, unless the operator has given up as many.
    pub(super) fn unsaved_bytes(&self) -> u64 {
        match self.is_finished() {
            true if self.last_try == LastTry::Begun && self.skipped <= self.skipped_before => 0,
            true => self.skipped,
            false => self.skipped_before,
        }
    }

    /// Has the export repeated at once, after which what it still cannot read is given up.
    pub(super) fn give_up_skipped(&mut self) {
        if self.unsaved_bytes() > 0 && (self.is_finished() || self.last_try != LastTry::Begun) {
            self.last_try = LastTry::Due;
        }
    }

    /// Begins `again`, which exports the same data, in the place of this export.
    pub(super) fn repeat(&mut self, again: DivergedExport) {
        let last_try = if self.last_try == LastTry::Due { LastTry::Begun } else { again.last_try };
        *self = DivergedExport { skipped_before: self.unsaved_bytes(), last_try, ..again };
    }

    /// Whether it has finished without some data, and it is time to export everything again.
    pub(super) fn is_due_again(&mut self, cx: &mut Cx) -> bool {
        if self.last_try == LastTry::Due {
            return true;
        }
        let Some(began) = self.began.filter(|_| self.is_finished() && self.unsaved_bytes() > 0)
        else {
            return false;
        };
        let pause = RETRY_PAUSE.max(cx.now.since(began) * RETRY_FACTOR);
        cx.has_passed(*self.retry_at.get_or_insert(cx.now + pause))
    }

    pub(super) fn has_saved(&self, chunk: ChunkId) -> bool {
        chunk <= self.saved
    }

    /// Queues what a chunk replaces, unless that is queued for an earlier chunk, which is saved first.
    /// Otherwise each write to a block that is slow to read would add a read of it.
    ///
    /// Nor does it queue what is kept. The chunk's record follows the one that keeps it. A salvage
    /// reads it all the same, because it also saves what the log's tail has of those sectors.
    pub(super) fn add(&mut self, cx: &Cx, id: ChunkId, volume: VolumeId, pieces: &[Piece]) {
        let mut wanted = ExtentSet::default();
        let replaced = pieces.iter().filter(|piece| piece.is_lost() || !self.salvages);
        replaced.for_each(|piece| wanted.insert(volume, piece.extent()));
        if !self.salvages {
            kept::remove_kept(cx, volume, None, &mut wanted);
        }
        let extents = Vec::from_iter(wanted.iter().flat_map(|it| self.queued.gaps(volume, it.1)));
        extents.iter().for_each(|extent| self.queued.insert(volume, *extent));
        let start = extents.first().map(|extent| extent.offset);
        let begun = usize::from(self.pending > 0);
        let follows = |batch: &&mut Batch| {
            batch.volume == volume && batch.extents.last().map(|extent| extent.end()) <= start
        };
        match self.batches.iter_mut().skip(begun).next_back().filter(follows) {
            Some(batch) => {
                batch.last = id;
                batch.extents.extend(extents);
            }
            None => self.batches.push_back(Batch { last: id, ..Batch::of(volume, extents) }),
        }
    }

    /// A read waits for the saves of the group's earlier exports, or else each new attempt would add
    /// to the queue of a driver that cannot save.
    pub(super) fn advance(&mut self, cx: &mut Cx, attempt: Attempt) {
        if self.pending > 0 || !cx.is_synced(self.kept_by) {
            return;
        }
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.extents.is_empty()) {
            self.saved = batch.last;
        }
        if let Some(Batch { volume, extents, staged_by, child, .. }) = self.batches.front()
            && !cx.shared.diverged_saves.has_any_of(cx.group)
            && cx.has_passed(self.next_read_at)
        {
            let (volume, extents, budget) = (*volume, extents.clone(), READ_BUDGET);
            let read = match (staged_by, *child) {
                (Some(_), _) => Query::ReadStaged { volume, extents, budget },
                (None, Some(child)) => Query::Written {
                    volume: child,
                    extent: extents[0],
                    bitmaps: Bitmaps::since(volume),
                },
                (None, None) => Query::Read { volume, extents, budget },
            };
            cx.query(read, Purpose::DivergedExport(attempt));
            self.pending = 1;
            self.began.get_or_insert(cx.now);
        }
    }

    /// Queues the blocks in which a snapshot has turned out to differ from its child.
    pub(super) fn handle_map(&mut self, runs: &[Run]) {
        let Some(batch) = self.batches.front_mut().filter(|it| it.child.is_some()) else { return };
        let (rest, mut differing) = (&mut batch.extents[0], Vec::new());
        for &Run { len, written, .. } in runs {
            differing.extend((written != 0).then_some(Extent { offset: rest.offset, len }));
            *rest = Extent { offset: rest.offset + len, len: rest.len - len };
        }
        batch.extents.retain(|it| it.len > 0);
        let differing = Batch::of(batch.volume, differing);
        self.batches.push_front(differing);
        self.pending = 0;
    }

    /// Saves what has been read. `unread` is set if the disk has failed to read some of it.
    pub(super) fn handle_read(
        &mut self,
        cx: &mut Cx,
        attempt: Attempt,
        mut pieces: Vec<Piece>,
        unread: Option<Unread>,
    ) {
        // A source that begins one attempt twice leaves a read of the first export behind.
        let Some(batch) = self.batches.front_mut() else { return };
        let salvaged_at = match batch.staged_by {
            Some(attempt) => Some(staged_at(attempt)),
            None => self.salvages.then(|| cx.durable.log.committed().index),
        };
        let pause = match unread {
            Some(Unread::Repeat) => Some(REPEAT_PAUSE),
            Some(Unread::Keep) => match kept::keep(cx, batch.volume, salvaged_at, &pieces) {
                Some(lsn) => {
                    self.kept_by = lsn;
                    None
                }
                None => Some(RETRY_PAUSE),
            },
            Some(Unread::Skip) | None => None,
        };
        if unread == Some(Unread::Skip) {
            let lost = pieces.iter().filter(|it| it.is_lost()).map(|it| it.extent().len);
            self.skipped = lost.fold(self.skipped, u64::saturating_add);
        }
        batch.extents = unread_extents(&batch.extents, &pieces);
        for piece in pieces.iter().filter(|it| !(pause.is_some() && it.is_lost())) {
            self.queued.remove(batch.volume, piece.extent());
        }
        if let Some(pause) = pause {
            batch.extents.splice(..0, pieces.iter().filter(|it| it.is_lost()).map(Piece::extent));
            self.next_read_at = cx.now + pause;
        }
        let (volume, log) = (batch.volume, &cx.durable.log);
        let images = if batch.staged_by.is_some() {
            pieces.retain(|piece| piece.payload() > 0);
            vec![(salvaged_at, without_padding(cx, volume, pieces))]
        } else if self.salvages {
            let newer = unapplied_writes(log, volume, &pieces);
            pieces.retain(|piece| piece.payload() > 0);
            vec![(salvaged_at, within_volume(log, volume, pieces)), (Some(log.end().index), newer)]
        } else {
            vec![(None, within_volume(log, volume, pieces))]
        };
        self.pending = 0;
        for (salvaged_at, pieces) in images.into_iter().filter(|(_, pieces)| !pieces.is_empty()) {
            let (group, key, timeline) = (cx.group, cx.durable.layout.key, cx.durable.timeline);
            let diverged = Diverged { group, key, timeline, salvaged_at, volume, pieces };
            cx.shared.save_diverged(attempt, diverged);
            self.pending += 1;
        }
    }

    pub(super) fn handle_saved(&mut self) {
        self.pending = self.pending.saturating_sub(1);
    }
}

/// Cuts what was read from the store at the volume's end. A resync replaces whole blocks, but a
/// volume may end within one.
fn within_volume(log: &Log, volume: VolumeId, pieces: Vec<Piece>) -> Vec<Piece> {
    let Some(&len) = log.volumes().get(&volume) else { return pieces };
    pieces.iter().filter_map(|piece| piece.clip(Extent { offset: 0, len })).collect()
}

/// Cuts the zeros that fill a volume's last block off what was read from a staged layer. The volume may
/// have grown without this copy's knowledge, so nothing else is cut.
pub(super) fn without_padding(cx: &Cx, volume: VolumeId, pieces: Vec<Piece>) -> Vec<Piece> {
    let wanted = cx.durable.layout.volumes.iter().find(|it| it.id == volume).map(|it| it.size);
    match wanted.max(cx.durable.log.volumes().get(&volume).copied()) {
        Some(size) => cut_padding(size, pieces),
        None => pieces,
    }
}

fn cut_padding(size: u64, pieces: Vec<Piece>) -> Vec<Piece> {
    let padding = Extent { offset: size, len: size.wrapping_neg() % BLOCK };
    let has_data = |piece: Piece| match piece.content {
        Content::Data(data) => data.iter().any(|byte| *byte != 0),
        Content::Zero(_) | Content::Lost(_) => false,
    };
    if padding.len == 0 || pieces.iter().filter_map(|it| it.clip(padding)).any(has_data) {
        return pieces;
    }
    pieces
        .iter()
        .flat_map(|it| it.extent().without(padding).filter_map(|part| it.clip(part)))
        .collect()
}

/// What the tail of `log` would write to the sectors that have been `read`, in ascending order.
pub(super) fn unapplied_writes(log: &Log, volume: VolumeId, read: &[Piece]) -> Vec<Piece> {
    let (mut log, mut writes) = (log.clone(), Vec::new());
    while log.committed().index < log.end().index {
        if let Some(applied @ Applied::Write(..)) = log.apply_next() {
            writes.extend(applied.pieces().filter(|it| it.0 == volume).map(|(_, piece)| piece));
        }
    }
    let (mut wanted, mut newest) = (ExtentSet::default(), Vec::new());
    read.iter().for_each(|piece| wanted.insert(volume, piece.extent()));
    for piece in writes.iter().rev() {
        newest.extend(wanted.within(volume, piece.extent()).filter_map(|part| piece.clip(part)));
        wanted.remove(volume, piece.extent());
    }
    newest.sort_by_key(|piece| piece.offset);
    newest
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::extent::SECTOR;

    #[test]
    fn the_padding_of_a_staged_block_is_cut_unless_it_has_data() {
        for (last_byte, len) in [(0, BLOCK + SECTOR), (1, 2 * BLOCK)] {
            let mut data = vec![1; (BLOCK + SECTOR) as usize];
            data.resize(2 * BLOCK as usize - 1, 0);
            data.push(last_byte);
            let piece = Piece { offset: 0, content: Content::Data(data.into()) };
            let cut = cut_padding(BLOCK + SECTOR, vec![piece]);
            assert_eq!(Vec::from_iter(cut.iter().map(Piece::extent)), [Extent { offset: 0, len }]);
        }
    }
}
