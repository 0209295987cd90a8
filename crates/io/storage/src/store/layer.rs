//! A layer's saved index, and how a checkpoint applies edits to it.

use std::collections::BTreeMap;
use std::ops::Range;

use super::allocator::Cause;
use super::edit::CheckpointContext;
use super::leaf::{Entry, Leaf};
use super::overlay::Overlays;
use super::pages::{Damaged, take_below};
use super::zone::{Tier, Zone};
use crate::disk::{Disk, DiskError};
use crate::geometry::Shape;
use crate::ranges::Ranges;

/// The limit on block numbers. It is far above any volume's size, and its byte offset cannot
/// overflow.
pub(super) const BLOCKS_MAX: u64 = 1 << 50;

/// A layer as it is saved in a root. A block's contents come from the first of these that has it: the
/// overlays, the zeros, the lost blocks, its zone, and the layer below.
#[derive(Clone, Default)]
pub(super) struct Layer {
    /// The zones that have entries, in block order.
    pub(super) zones: Vec<Zone>,
    pub(super) marks: Marks,
}

/// What a layer says of its blocks besides their entries.
#[derive(Clone, Default)]
pub(super) struct Marks {
    /// These have no entries.
    pub(super) zeros: Ranges,
    /// These may still have stale entries, if a page of a spill has been given up.
    pub(super) lost: Ranges,
    pub(super) overlays: Overlays,
}

/// The changes to make to a layer. No block is both zero and lost, and either hides an entry.
#[derive(Default)]
pub(super) struct Edits {
    /// The new entries, in block order.
    pub(super) entries: Vec<Entry>,
    pub(super) zeros: Ranges,
    pub(super) lost: Ranges,
    /// The entries that hold what a trim has left of a block. A full disk takes trims too, so the
    /// blocks that these replace cannot wait to be freed.
    pub(super) trimmed: Ranges,
}

impl Layer {
    pub(super) fn is_empty(&self) -> bool {
        self.has_only_overlays() && self.marks.overlays.is_empty()
    }

    pub(super) fn has_only_overlays(&self) -> bool {
        self.zones.is_empty() && self.marks.zeros.is_empty() && self.marks.lost.is_empty()
    }

    pub(super) fn has_only_zeros(&self) -> bool {
        self.zones.is_empty() && self.marks.lost.is_empty() && self.marks.overlays.is_empty()
    }

    pub(super) fn paged_leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.zones.iter().flat_map(Zone::all_leaves)
    }

    /// Every page that the layer refers to.
    pub(super) fn all_leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.paged_leaves().chain(self.marks.overlays.leaves())
    }

    /// The zones that begin at `start` or later.
    pub(super) fn zones_from(&self, start: u64) -> &[Zone] {
        &self.zones[self.zones.partition_point(|zone| zone.start < start)..]
    }

    /// Buffers the new entries, and takes the other blocks of `edits` out of the pages. What the
    /// entries replace is freed for `cause`.
    pub(super) fn edit<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        edits: &Edits,
        cause: Cause,
    ) -> Result<(), DiskError> {
        let mut cleared = edits.zeros.clone();
        edits.lost.iter().for_each(|blocks| cleared.insert(blocks));
        self.marks.apply(edits, &cleared, &mut context.to_free);

        let (shape, known, mut rest) = (context.shape(), self.zones.len(), &edits.entries[..]);
        while let Some(first) = rest.first() {
            let Range { start, end } = shape.zone_of(first.block);
            let found = self.zones[..known].binary_search_by_key(&start, |zone| zone.start);
            let at = found.unwrap_or_else(|_| {
                self.zones.push(Zone::new(start));
                self.zones.len() - 1
            });
            self.zones[at].add(context, take_below(&mut rest, end), cause);
        }
        if self.zones.len() > known {
            self.zones.sort_by_key(|zone| zone.start);
        }

        let (worn, mut unpaged) = (context.worn, cleared.clone());
        edits.trimmed.iter().for_each(|blocks| unpaged.insert(blocks));
        for zone in &mut self.zones {
            if unpaged.overlaps(shape.zone_of(zone.start))
                || !worn.is_empty() && zone.all_leaves().any(|leaf| worn.contains(&leaf.page))
            {
                zone.clear(context, &mut self.marks, &cleared, &unpaged)?;
            }
        }
        self.zones.retain(|zone| !zone.is_empty());
        Ok(())
    }

    /// Frees what the zone at `start` has for these `blocks`, which nothing reads.
    pub(super) fn forget<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        start: u64,
        blocks: &Ranges,
    ) -> Result<(), DiskError> {
        let at = self.zones.partition_point(|zone| zone.start < start);
        self.zones[at].clear(context, &mut self.marks, blocks, blocks)?;
        self.zones.retain(|zone| !zone.is_empty());
        Ok(())
    }

    /// Writes out the zones at these positions, each to its tier.
    pub(super) fn write_out<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        zones: &BTreeMap<usize, Tier>,
    ) -> Result<(), DiskError> {
        for (at, tier) in zones {
            self.zones[*at].write_out(context, &mut self.marks, *tier)?;
        }
        self.zones.retain(|zone| !zone.is_empty());
        Ok(())
    }

    /// Removes whole zones from the front of the layer until `budget` entries are used up, and
    /// returns them as edits for the layer below. It takes at most as many runs of zeros, since each
    /// may have a page rewritten there. The zones do not reduce that number, because a write that
    /// adds an entry may also split a run.
    pub(super) fn take_front<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        budget: &mut u64,
    ) -> Result<Edits, DiskError> {
        let (runs_max, mut edits) = (*budget as usize, Edits::default());
        let mut zones = std::mem::take(&mut self.zones).into_iter();
        while *budget > 0
            && let Some(zone) = zones.next()
        {
            let pages = zone.all_leaves().count();
            let entries = zone.into_entries(context, &mut self.marks)?;
            *budget = budget.saturating_sub(entries.len().max(pages) as u64);
            edits.entries.extend(entries);
        }
        self.zones = zones.collect();
        let end = self.zones.first().map_or(u64::MAX, |zone| zone.start);
        let Marks { zeros, lost, .. } = &mut self.marks;
        let runs = zeros.iter().take_while(|run| run.start < end).take(runs_max);
        for run in runs.collect::<Vec<_>>() {
            *budget = budget.saturating_sub(1);
            zeros.remove(run.clone());
            edits.zeros.insert(run);
        }
        lost.remove(0..end).into_iter().for_each(|blocks| edits.lost.insert(blocks));
        Ok(edits)
    }

    /// Calls `visit` with each zone that either layer has, as it is in `old` and in this one.
    pub(super) fn pair_zones(&self, old: &Layer, mut visit: impl FnMut(&Zone, &Zone)) {
        let mut old = old.zones.iter().peekable();
        for zone in &self.zones {
            while let Some(gone) = old.next_if(|old| old.start < zone.start) {
                visit(gone, &Zone::new(gone.start));
            }
            visit(
                old.next_if(|old| old.start == zone.start).unwrap_or(&Zone::new(zone.start)),
                zone,
            );
        }
        old.for_each(|gone| visit(gone, &Zone::new(gone.start)));
    }

    /// It does not check what it shares with `valid`.
    pub(super) fn is_valid_after(&self, valid: &Layer, shape: Shape) -> bool {
        let mut are_valid = self.zones.is_sorted_by(|one, next| one.start < next.start);
        self.pair_zones(valid, |valid, zone| are_valid &= zone.is_valid_after(valid, shape));
        let Marks { zeros, lost, overlays } = &self.marks;
        are_valid && are_runs(zeros) && are_runs(lost) && overlays.are_valid(shape)
    }
}

impl Marks {
    fn apply(&mut self, edits: &Edits, cleared: &Ranges, to_free: &mut Vec<Leaf>) {
        for ranges in [&mut self.zeros, &mut self.lost].into_iter().filter(|it| !it.is_empty()) {
            let written = edits.entries.iter().map(|entry| entry.block..entry.block + 1);
            written.chain(cleared.iter()).for_each(|blocks| _ = ranges.remove(blocks));
        }
        edits.zeros.iter().for_each(|blocks| self.zeros.insert(blocks));
        edits.lost.iter().for_each(|blocks| self.lost.insert(blocks));
        self.overlays.forget(edits, cleared, to_free);
    }

    /// Keeps damaged pages as overlays, for the blocks that nothing newer has. `newer` must be all
    /// the entries of the tiers above them. If there is no room, those blocks are marked as lost.
    pub(super) fn note_damage<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        damaged: Damaged,
        newer: &[Entry],
    ) {
        for (leaf, damage) in damaged {
            let (Range { start, end }, mut blocks) = (leaf.blocks(), Ranges::default());
            blocks.insert(start..end);
            let from = |block| newer.partition_point(|entry| entry.block < block);
            for entry in &newer[from(start)..from(end)] {
                blocks.remove(entry.block..entry.block + 1);
            }
            for ranges in [&self.zeros, &self.lost] {
                let runs =
                    std::iter::successors(ranges.run_from(start), |it| ranges.run_from(it.end));
                runs.take_while(|run| run.start < end).for_each(|run| _ = blocks.remove(run));
            }
            context.found_loss |= !blocks.is_empty();
            if blocks.is_empty() {
                context.to_free.push(leaf);
            } else if context.overlay_room.take(damage) {
                self.overlays.keep_page(leaf, blocks);
            } else {
                context.free_page(&leaf, None, Cause::Dropped);
                blocks.iter().for_each(|run| self.lost.insert(run));
            }
        }
    }
}

pub(super) fn are_runs(blocks: &Ranges) -> bool {
    let edges = blocks.iter().flat_map(|run| [run.start, run.end]);
    edges.chain([BLOCKS_MAX]).is_sorted_by(|edge, next| edge < next)
}

/// Whether a leaf could have these blocks.
pub(super) fn is_valid(blocks: Range<u64>, shape: Shape) -> bool {
    blocks.end < BLOCKS_MAX && blocks.end <= shape.zone_of(blocks.start).end
}
