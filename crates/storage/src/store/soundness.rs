//! What the store takes for granted of its map. A checksum shows only that a checkpoint is as it
//! was written, so one that is read back is held to this too.

use super::Snapshot;
use super::layer::{Fragment, Layer};
use super::mask::Mask;
use super::slots::Slot;
use crate::ranges::Ranges;

/// Far beyond any volume, and far from overflowing as a count of bytes.
const BLOCKS_MAX: u64 = 1 << 50;

/// In production that is 64 PiB.
const FILES_MAX: u64 = 1 << 16;

impl Snapshot {
    pub(crate) fn is_sound(&self) -> bool {
        let Snapshot { files, map, slots_end } = self;
        let fragments = || map.layers().flat_map(Layer::fragments);
        (1..=256).contains(&files.span_blocks)
            && (1..=u32::MAX.into()).contains(&files.slots_per_file)
            && slots_end / files.slots_per_file < FILES_MAX
            && map.admitted.values().all(|overlays| !overlays.is_empty())
            && map.overlays().all(|overlay| are_runs_of_blocks(&overlay.zeros))
            && map.layers().all(Layer::is_in_order)
            && fragments().all(|fragment| self.has_room_for(fragment))
            && are_distinct(fragments().map(|fragment| fragment.slot).collect())
    }

    fn has_room_for(&self, fragment: &Fragment) -> bool {
        fragment.slot.0 < self.slots_end
            && fragment.span < BLOCKS_MAX / self.files.span_blocks
            && !fragment.blocks.is_empty()
            && (fragment.blocks - Mask::of(0..self.files.span_blocks)).is_empty()
    }
}

fn are_runs_of_blocks(ranges: &Ranges) -> bool {
    let edges = ranges.iter().flat_map(|run| [run.start, run.end]);
    edges.chain([BLOCKS_MAX]).is_sorted_by(|edge, next| edge < next)
}

fn are_distinct(mut slots: Vec<Slot>) -> bool {
    slots.sort_unstable();
    slots.is_sorted_by(|slot, next| slot < next)
}
