//! What an ex-survivor gives up.
//!
//! It returns after a promotion with acknowledged writes that the group has gone on without. Before
//! it says that a chunk is staged, the blocks that the chunk will replace are handed to the driver
//! to keep. Its image does not change until admission, so handing them over twice is harmless.

use std::collections::{BTreeSet, VecDeque};

use super::beyond;
use crate::membership::Image;
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::config::Timeline;
use crate::types::extent::{Extent, Piece};
use crate::types::ids::{GroupId, GroupKey, VolumeId};
use crate::types::store::Query;
use crate::wire::message::{Attempt, ChunkId};

/// Blocks of a copy's image that are about to be replaced by those of a later timeline.
#[derive(Clone, Debug)]
pub struct Diverged {
    pub group: GroupId,
    pub key: GroupKey,
    /// The timeline that they belong to.
    pub timeline: Timeline,
    pub volume: VolumeId,
    pub pieces: Vec<Piece>,
}

const READ_BUDGET: u64 = 1 << 20;

/// Staged chunks, up to and including `last`, whose old blocks have not all been kept.
struct Batch {
    last: ChunkId,
    volume: VolumeId,
    extents: Vec<Extent>,
}

#[derive(Default)]
pub(super) struct DivergedExport {
    batches: VecDeque<Batch>,
    /// Whether part of the first lot is being read or saved.
    busy: bool,
    kept: ChunkId,
}

/// Whether it ran in one site alone, or an image older than its own was promoted.
fn has_unique_writes(cx: &Cx) -> bool {
    let removed_replica = cx
        .durable
        .acceptor
        .active_config
        .as_ref()
        .and_then(|config| config.removed_replica(cx.shared.id));
    cx.durable.at_risk.is_exposed()
        || removed_replica.is_some_and(|removed_replica| removed_replica.passed_over)
}

/// Whether the shard has started again empty since this image was current. The image is then the
/// only one of its volumes, which the operator gave up as lost.
pub(super) fn has_lost_volumes(cx: &Cx) -> bool {
    let acceptor = &cx.durable.acceptor;
    let mut restarts = acceptor.active_config.iter().flat_map(|config| &config.restarts);
    acceptor.image != Image::Blank
        && restarts.any(|(shard, timeline)| {
            *shard == cx.durable.placement.shard && cx.durable.timeline < *timeline
        })
}

impl DivergedExport {
    pub(super) fn if_due(cx: &Cx) -> Option<DivergedExport> {
        let acceptor = &cx.durable.acceptor;
        let config = acceptor.active_config.as_ref()?;
        let outlived = cx.durable.timeline != config.id.timeline;
        // One that had merely been left behind has nothing that the group lacks. The fallback ends
        // when any copy at this site is admitted, so a survivor must not depend on it.
        let deposed = cx.durable.deposed && config.fallback.contains(&cx.shared.id);
        let ahead = deposed || has_unique_writes(cx);
        (outlived && ahead && acceptor.image != Image::Blank).then(DivergedExport::default)
    }

    /// For an ex-survivor that has been replaced, or an image of lost volumes. No resync will show
    /// where it differs.
    pub(super) fn of_whole_image(cx: &mut Cx) -> DivergedExport {
        let acceptor = &cx.durable.acceptor;
        let outlived =
            acceptor.active_config.as_ref().is_some_and(|it| it.id.timeline != cx.durable.timeline);
        let is_unique = has_unique_writes(cx) || has_lost_volumes(cx);
        if !outlived || !is_unique || acceptor.image == Image::Blank {
            return DivergedExport::default();
        }
        // The tail may hold acknowledged writes, and only what is in the store is handed over.
        cx.record(Step::Commit(cx.durable.log.end().index));
        let mut diverged_export = DivergedExport::default();
        diverged_export.add_volumes_other_than(cx, &BTreeSet::new());
        diverged_export
    }

    /// Keeps these volumes whole. Admission drops a volume that the source has never had, and no
    /// chunk names it. The catalog may have forgotten it, so nothing need create it there.
    pub(super) fn add_volumes_other_than(&mut self, cx: &Cx, known: &BTreeSet<VolumeId>) {
        let others = cx.durable.log.volumes().iter().filter(|(volume, _)| !known.contains(volume));
        self.batches.extend(others.map(|(volume, size)| Batch {
            last: ChunkId(0),
            volume: *volume,
            extents: vec![Extent { offset: 0, len: *size }],
        }));
    }

    pub(super) fn is_over(&self) -> bool {
        self.batches.is_empty()
    }

    pub(super) fn has_kept(&self, chunk: ChunkId) -> bool {
        chunk <= self.kept
    }

    pub(super) fn add(&mut self, id: ChunkId, volume: VolumeId, pieces: &[Piece]) {
        let extents = pieces.iter().map(Piece::extent);
        let start = pieces.first().map(|piece| piece.offset);
        let begun = usize::from(self.busy);
        let follows = |batch: &&mut Batch| {
            batch.volume == volume && batch.extents.last().map(|extent| extent.end()) <= start
        };
        match self.batches.iter_mut().skip(begun).next_back().filter(follows) {
            Some(batch) => {
                batch.last = id;
                batch.extents.extend(extents);
            }
            None => self.batches.push_back(Batch { last: id, volume, extents: extents.collect() }),
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Cx, attempt: Attempt) {
        while let Some(batch) =
            self.batches.pop_front_if(|batch| !self.busy && batch.extents.is_empty())
        {
            self.kept = batch.last;
        }
        if let Some(Batch { volume, extents, .. }) = self.batches.front().filter(|_| !self.busy) {
            let read =
                Query::Read { volume: *volume, extents: extents.clone(), budget: READ_BUDGET };
            cx.query(read, Purpose::DivergedExport(attempt));
            self.busy = true;
        }
    }

    pub(super) fn handle_read(&mut self, cx: &mut Cx, attempt: Attempt, pieces: Vec<Piece>) {
        let batch = self.batches.front_mut().expect("a read without a lot");
        batch.extents = beyond(&batch.extents, &pieces);
        let diverged = Diverged {
            group: cx.group,
            key: cx.durable.layout.key,
            timeline: cx.durable.timeline,
            volume: batch.volume,
            pieces,
        };
        cx.shared.give_up(attempt, diverged);
    }

    pub(super) fn handle_saved(&mut self) {
        self.busy = false;
    }
}
