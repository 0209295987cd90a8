//! What a checkpoint keeps of a layer in place of giving up data that it cannot read.
//!
//! A read that fails is no proof that the data is gone. A checkpoint that cannot read an index page
//! therefore leaves the page where it is, and notes which of its blocks have not been written since.
//! One that cannot read the rest of a block that was written in part keeps the written sectors in the
//! map. Either is an **overlay**: a lookup tries it before the layer's zones, and goes on to them
//! for whatever it does not have. The blocks thus give errors only for as long as the reads fail.
//!
//! An overlay is never merged back. It goes when all its blocks have been written or repaired.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;

use super::layer::{self, Edits};
use super::leaf::Leaf;
use super::lookup::Damage;
use super::patches::Patches;
use crate::geometry::Shape;
use crate::ranges::Ranges;

/// A volume that has this many overlays gets no more, and a checkpoint that needs one fails. Every
/// lookup tries each overlay, and one may hold almost a block of data.
const OVERLAYS_MAX: usize = 2048;

/// What has been read and has failed its checksum is saved as lost once a volume has this many. A
/// file that is gone thus leaves room for reads that fail.
const CORRUPT_OVERLAYS_MAX: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Overlay {
    /// A page that could not be read, and the blocks for which it still counts. It owns the data
    /// blocks of all its entries.
    Page { leaf: Leaf, blocks: Ranges },
    /// Sectors that were written to a block whose other sectors could not be read.
    Sectors { block: u64, patches: Patches },
}

/// A layer's overlays, the newest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Overlays(Vec<Overlay>);

/// Counts the overlays of the volume that is being written.
#[derive(Default)]
pub(super) struct Room {
    used: usize,
    /// Whether any volume had no room for something that could not be read.
    pub(super) was_short: bool,
}

impl Room {
    pub(super) fn begin_volume<'a>(&mut self, all: impl Iterator<Item = &'a Overlays>) {
        self.used = all.map(Overlays::len).sum();
    }

    /// Takes the room for one overlay, and returns whether there was any.
    pub(super) fn take(&mut self, damage: Damage) -> bool {
        let is_unreadable = damage == Damage::Unreadable;
        let has_room = self.used < if is_unreadable { OVERLAYS_MAX } else { CORRUPT_OVERLAYS_MAX };
        self.used += usize::from(has_room);
        self.was_short |= is_unreadable && !has_room;
        has_room
    }
}

impl Overlays {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Overlay> {
        self.0.iter()
    }

    pub(super) fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.0.iter().filter_map(|overlay| match overlay {
            Overlay::Page { leaf, .. } => Some(leaf),
            Overlay::Sectors { .. } => None,
        })
    }

    /// Keeps a page that has been taken from the layer's leaves. No overlay has anything older for
    /// the `blocks` for which it still counts.
    pub(super) fn keep_page(&mut self, leaf: Leaf, blocks: Ranges) {
        self.0.push(Overlay::Page { leaf, blocks });
    }

    /// Keeps what `written` has of `block`, as the newest contents of those sectors.
    pub(super) fn keep_sectors(&mut self, block: u64, written: &Patches) {
        let top = self.top_sectors(block).unwrap_or_else(|| {
            self.0.insert(0, Overlay::Sectors { block, patches: Patches::default() });
            0
        });
        let Overlay::Sectors { patches, .. } = &mut self.0[top] else { unreachable!() };
        // A slice would keep the whole buffer of its write in memory.
        written.within(block * BLOCK..(block + 1) * BLOCK).for_each(|it| patches.insert_copy(&it));
    }

    /// Whether [`keep_sectors`](Overlays::keep_sectors) needs no new overlay for `block`.
    pub(super) fn has_sectors_of(&self, block: u64) -> bool {
        self.top_sectors(block).is_some()
    }

    /// The position of the newest overlay that covers `block`, unless that is a page.
    fn top_sectors(&self, wanted: u64) -> Option<usize> {
        let top = self.0.iter().position(|overlay| match overlay {
            Overlay::Page { blocks, .. } => blocks.overlaps(wanted..wanted + 1),
            Overlay::Sectors { block, .. } => *block == wanted,
        });
        top.filter(|top| matches!(self.0[*top], Overlay::Sectors { .. }))
    }

    /// Adds the overlays of the layer that has been folded into this one.
    pub(super) fn put_beneath(&mut self, newer: &Overlays) {
        self.0.splice(..0, newer.0.iter().cloned());
    }

    /// Takes out the blocks that `edits` replace, of which `cleared` are the zeros and the lost
    /// ones. The pages that no longer count for any block are added to `to_free`.
    pub(super) fn forget(&mut self, edits: &Edits, cleared: &Ranges, to_free: &mut Vec<Leaf>) {
        let from = |block| edits.entries.partition_point(|entry| entry.block < block);
        self.0.retain_mut(|overlay| match overlay {
            Overlay::Sectors { block, .. } => {
                from(*block) == from(*block + 1) && !cleared.overlaps(*block..*block + 1)
            }
            Overlay::Page { leaf, blocks } => {
                let (mut start, end) = (leaf.blocks().start, leaf.blocks().end);
                for entry in &edits.entries[from(start)..from(end)] {
                    blocks.remove(entry.block..entry.block + 1);
                }
                while let Some(run) = cleared.run_from(start).filter(|run| run.start < end) {
                    start = run.end;
                    blocks.remove(run);
                }
                to_free.extend(blocks.is_empty().then_some(*leaf));
                !blocks.is_empty()
            }
        });
    }

    pub(super) fn are_valid(&self, shape: Shape) -> bool {
        self.0.iter().all(|overlay| match overlay {
            Overlay::Page { leaf, blocks } => {
                let within = leaf.blocks();
                layer::is_valid(leaf.blocks(), shape)
                    && layer::are_runs(blocks)
                    && blocks.iter().all(|run| within.start <= run.start && run.end <= within.end)
            }
            Overlay::Sectors { block, patches } => {
                layer::is_valid(*block..block.saturating_add(1), shape)
                    && patches.are_valid_in(block * BLOCK..(block + 1) * BLOCK)
            }
        })
    }
}
