//! What an ex-survivor gives up.
//!
//! It returns after a promotion with acknowledged writes that the group has gone on without. Before
//! it says that a chunk is staged, the blocks that the chunk will replace are handed to the driver
//! to keep. Its image does not change until admission, so handing them over twice is harmless.

use std::collections::{BTreeSet, VecDeque};

use super::beyond;
use crate::config::Timeline;
use crate::extent::{Extent, Piece};
use crate::ids::{GroupId, GroupKey, VolumeId};
use crate::membership::Image;
use crate::message::{Attempt, ChunkId};
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::store::Query;

/// Blocks of a copy's image that are about to be replaced by those of a later timeline.
#[derive(Clone, Debug)]
pub struct GivenUp {
    pub group: GroupId,
    pub key: GroupKey,
    /// The timeline that they belong to.
    pub timeline: Timeline,
    pub volume: VolumeId,
    pub pieces: Vec<Piece>,
}

const READ_BUDGET: u64 = 1 << 20;

/// Staged chunks, up to and including `last`, whose old blocks have not all been kept.
struct Lot {
    last: ChunkId,
    volume: VolumeId,
    extents: Vec<Extent>,
}

#[derive(Default)]
pub(super) struct Farewell {
    lots: VecDeque<Lot>,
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

impl Farewell {
    pub(super) fn if_due(cx: &Cx) -> Option<Farewell> {
        let acceptor = &cx.durable.acceptor;
        let config = acceptor.active_config.as_ref()?;
        let outlived = cx.durable.timeline != config.id.timeline;
        // One that had merely been left behind has nothing that the group lacks. The fallback ends
        // when any copy at this site is admitted, so a survivor must not depend on it.
        let deposed = cx.durable.deposed && config.fallback.contains(&cx.shared.id);
        let ahead = deposed || has_unique_writes(cx);
        (outlived && ahead && acceptor.image != Image::Blank).then(Farewell::default)
    }

    /// For an ex-survivor that has been replaced, or an image of lost volumes. No resync will show
    /// where it differs.
    pub(super) fn of_whole_image(cx: &mut Cx) -> Farewell {
        let acceptor = &cx.durable.acceptor;
        let outlived =
            acceptor.active_config.as_ref().is_some_and(|it| it.id.timeline != cx.durable.timeline);
        let is_unique = has_unique_writes(cx) || has_lost_volumes(cx);
        if !outlived || !is_unique || acceptor.image == Image::Blank {
            return Farewell::default();
        }
        // The tail may hold acknowledged writes, and only what is in the store is handed over.
        cx.record(Step::Commit(cx.durable.log.end().index));
        let mut farewell = Farewell::default();
        farewell.add_volumes_other_than(cx, &BTreeSet::new());
        farewell
    }

    /// Keeps these volumes whole. Admission drops a volume that the source has never had, and no
    /// chunk names it. The catalog may have forgotten it, so nothing need create it there.
    pub(super) fn add_volumes_other_than(&mut self, cx: &Cx, known: &BTreeSet<VolumeId>) {
        let others = cx.durable.log.volumes().iter().filter(|(volume, _)| !known.contains(volume));
        self.lots.extend(others.map(|(volume, size)| Lot {
            last: ChunkId(0),
            volume: *volume,
            extents: vec![Extent { offset: 0, len: *size }],
        }));
    }

    pub(super) fn is_over(&self) -> bool {
        self.lots.is_empty()
    }

    pub(super) fn has_kept(&self, chunk: ChunkId) -> bool {
        chunk <= self.kept
    }

    pub(super) fn add(&mut self, id: ChunkId, volume: VolumeId, pieces: &[Piece]) {
        let extents = pieces.iter().map(Piece::extent);
        let start = pieces.first().map(|piece| piece.offset);
        let begun = usize::from(self.busy);
        let follows = |lot: &&mut Lot| {
            lot.volume == volume && lot.extents.last().map(|extent| extent.end()) <= start
        };
        match self.lots.iter_mut().skip(begun).next_back().filter(follows) {
            Some(lot) => {
                lot.last = id;
                lot.extents.extend(extents);
            }
            None => self.lots.push_back(Lot { last: id, volume, extents: extents.collect() }),
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Cx, attempt: Attempt) {
        while let Some(lot) = self.lots.pop_front_if(|lot| !self.busy && lot.extents.is_empty()) {
            self.kept = lot.last;
        }
        if let Some(Lot { volume, extents, .. }) = self.lots.front().filter(|_| !self.busy) {
            let read =
                Query::Read { volume: *volume, extents: extents.clone(), budget: READ_BUDGET };
            cx.query(read, Purpose::Farewell(attempt));
            self.busy = true;
        }
    }

    pub(super) fn handle_read(&mut self, cx: &mut Cx, attempt: Attempt, pieces: Vec<Piece>) {
        let lot = self.lots.front_mut().expect("a read without a lot");
        lot.extents = beyond(&lot.extents, &pieces);
        let given_up = GivenUp {
            group: cx.group,
            key: cx.durable.layout.key,
            timeline: cx.durable.timeline,
            volume: lot.volume,
            pieces,
        };
        cx.shared.give_up(attempt, given_up);
    }

    pub(super) fn handle_saved(&mut self) {
        self.busy = false;
    }
}
