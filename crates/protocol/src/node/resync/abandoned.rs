//! Freeing a staged layer that a promotion has abandoned.
//!
//! The layer has writes that are out of order with the promoted image, so none of it is served. But
//! it may have the last readable copy of a sector that the image has lost. So the copy reads the
//! layer, and the image wherever the layer has data. It saves as diverged data what only the layer
//! has, and then frees the layer. Hosts are served meanwhile, and a restart begins the search again.
//! What it cannot read of those sectors is [`kept`].
//!
//! A block of the layer that has the checksum of the image's lost block is that same block, so the
//! image is also repaired from it.

use super::diverged_export::{
    Diverged, READ_BUDGET, REPEAT_PAUSE, REPEATS_MAX, RETRY_PAUSE, staged_at,
};
use super::matching_blocks::matching;
use super::{Staging, StagingStep, kept};
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::extent::{BLOCK, Extent, Piece};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::VolumeId;
use crate::types::resync::Attempt;
use crate::types::store::{LostSum, Query};
use crate::types::time::Instant;
use crate::types::validate::PART_MAX;

/// The search of an abandoned layer for sectors that the image has lost.
pub(super) struct LayerSearch {
    /// Identifies this search's reads and saves.
    pub(super) id: Attempt,
    /// Everything before this offset of this volume has been searched.
    cursor: (VolumeId, u64),
    /// The layer's next data, while the image is read in the same places.
    staged: Vec<Piece>,
    is_reading: bool,
    /// How many failed reads of the layer have been repeated.
    repeats: u32,
    next_read_at: Instant,
}

impl LayerSearch {
    pub(super) fn new(cx: &mut Cx) -> LayerSearch {
        LayerSearch {
            id: Attempt(cx.shared.rng.next_u32()),
            cursor: Default::default(),
            staged: Vec::new(),
            is_reading: false,
            repeats: 0,
            next_read_at: cx.now,
        }
    }

    /// Reads more of the layer, or frees it. Either waits until all that was found has been saved.
    pub(super) fn advance(&mut self, cx: &mut Cx) {
        if self.is_reading
            || cx.shared.diverged_saves.has_any_of(cx.group)
            || !cx.has_passed(self.next_read_at)
        {
            return;
        }
        let (current, reached) = self.cursor;
        let next = cx.durable.log.volumes().range(current..).find_map(|(&volume, &size)| {
            let offset = if volume == current { reached } else { 0 };
            (offset < size).then(|| (volume, Extent { offset, len: size - offset }))
        });
        let Some((volume, rest)) = next else {
            cx.record(Step::Staging(StagingStep::Discard));
            return;
        };
        (self.cursor, self.is_reading) = ((volume, rest.offset), true);
        let read = Query::ReadStaged { volume, extents: vec![rest], budget: READ_BUDGET };
        cx.query(read, Purpose::DivergedExport(self.id));
    }

    pub(super) fn handle_read(&mut self, cx: &mut Cx, mut pieces: Vec<Piece>, has_failed: bool) {
        let (volume, is_of_layer) = (self.cursor.0, self.staged.is_empty());
        self.is_reading = false;
        if is_of_layer && has_failed && self.repeats < REPEATS_MAX {
            (self.repeats, self.next_read_at) = (self.repeats + 1, cx.now + REPEAT_PAUSE);
            return;
        }
        // The answer about the image may end before the layer's did, and so takes the cursor back.
        self.cursor.1 = pieces.last().map_or(self.cursor.1, |last| last.extent().end());
        if !is_of_layer {
            return self.save_lost(cx, &pieces);
        }
        pieces.retain(|piece| piece.payload() > 0 || has_failed && piece.is_lost());
        if !pieces.is_empty() {
            let extents = Vec::from_iter(pieces.iter().map(Piece::extent));
            if let Some(Staging { unchanged, .. }) = &mut cx.durable.staging {
                *unchanged = ExtentSet::default();
                extents.iter().for_each(|extent| unchanged.insert(volume, *extent));
            }
            (self.staged, self.is_reading) = (pieces, true);
            let read = Query::Read { volume, extents, budget: READ_BUDGET };
            cx.query(read, Purpose::LayerSearch(self.id));
        }
    }

    /// Repairs the image's lost sectors from the blocks of the layer that have their checksums.
    pub(super) fn repair(&self, cx: &mut Cx, sums: &[LostSum]) {
        let volume = self.cursor.0;
        let exists = cx.durable.log.volumes().contains_key(&volume);
        let Some(Staging { unchanged, .. }) = cx.durable.staging.as_ref().filter(|_| exists) else {
            return;
        };
        let mut good = Vec::new();
        for found in sums.iter().filter_map(|wanted| matching(wanted, self.staged.iter())) {
            good.extend(unchanged.within(volume, found.extent()).filter_map(|it| found.clip(it)));
        }
        // No repair from another member is longer.
        for pieces in good.chunks((PART_MAX / BLOCK) as usize) {
            cx.record_and_wait(Step::Repair(volume, pieces.to_vec()));
        }
    }

    /// Saves the layer's data for the sectors that are lost in `image`.
    fn save_lost(&mut self, cx: &mut Cx, image: &[Piece]) {
        let staged = std::mem::take(&mut self.staged);
        let lost = image.iter().filter(|piece| piece.is_lost()).map(Piece::extent);
        let mut pieces =
            Vec::from_iter(lost.flat_map(|run| staged.iter().filter_map(move |it| it.clip(run))));
        let Some((attempt, _)) = cx.durable.staging.as_ref().and_then(Staging::contents) else {
            return;
        };
        let (salvaged_at, volume) = (Some(staged_at(attempt)), self.cursor.0);
        // The record that frees the layer follows this one in the journal.
        if let Some(first) = pieces.iter().find(|piece| piece.is_lost())
            && kept::keep(cx, volume, salvaged_at, &pieces).is_none()
        {
            (self.cursor.1, self.next_read_at) = (first.offset, cx.now + RETRY_PAUSE);
        }
        pieces.retain(|piece| !piece.is_lost());
        if !pieces.is_empty() {
            let (group, key, timeline) = (cx.group, cx.durable.layout.key, cx.durable.timeline);
            let diverged = Diverged { group, key, timeline, salvaged_at, volume, pieces };
            cx.shared.save_diverged(self.id, diverged);
        }
    }
}
