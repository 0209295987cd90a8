//! A section's index pages, and how a checkpoint applies edits to them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::allocator::Cause;
use super::edit::CheckpointContext;
use super::heap::{Address, READS_AT_ONCE};
use super::leaf::{BLOCKS_MAX, Entry, Leaf};
use crate::disk::{Disk, DiskError};
use crate::geometry::Shape;
use crate::ranges::Ranges;

/// How many pages' worth of entries are laid out together.
const PAGES_AT_ONCE: usize = 8;

/// What a section says, apart from its buffer. A block has an entry in a leaf, or is zero, or is
/// lost. If it is none of these, its contents come from the layer below.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Pages {
    /// The leaves in block order. They do not overlap.
    pub(super) leaves: Vec<Leaf>,
    pub(super) zeros: Ranges,
    pub(super) lost: Ranges,
}

/// The changes to make to a layer. No block is both zero and lost, and an entry overrides
/// either.
#[derive(Default)]
pub(super) struct Edits {
    /// The new entries, in block order.
    pub(super) entries: Vec<Entry>,
    pub(super) zeros: Ranges,
    pub(super) lost: Ranges,
}

impl Edits {
    /// The blocks that are zero or lost.
    pub(super) fn cleared(&self) -> Ranges {
        let mut cleared = self.zeros.clone();
        self.lost.iter().for_each(|blocks| cleared.insert(blocks));
        cleared
    }

    /// The first block from `block` on that is changed.
    pub(super) fn first_block_from(&self, block: u64) -> Option<u64> {
        let written = within(&self.entries, block..BLOCKS_MAX).first().map(|entry| entry.block);
        let cleared = [&self.zeros, &self.lost].map(|ranges| ranges.run_from(block));
        cleared.into_iter().flatten().map(|run| run.start.max(block)).chain(written).min()
    }
}

impl Pages {
    /// The first leaf that ends after the start of `block`.
    pub(super) fn leaf_from(&self, block: u64) -> Option<&Leaf> {
        self.leaves.get(self.leaves.partition_point(|leaf| leaf.blocks().end <= block))
    }

    /// Rewrites the pages that `edits` touch, and frees the blocks that they replace.
    pub(super) fn edit<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        edits: &Edits,
        cause: Cause,
    ) -> Result<(), DiskError> {
        let cleared = edits.cleared();
        let mut ahead = self.pages_touched(edits, &cleared).into_iter();
        let mut prefetch = |context: &mut CheckpointContext<D>, count| {
            ahead
                .by_ref()
                .take(count)
                .for_each(|page| context.index.heap().prefetch(context.disk, page, 1));
        };
        prefetch(context, READS_AT_ONCE);
        let (old, mut new) = (std::mem::take(&mut self.leaves), &edits.entries[..]);
        let mut builder =
            LeafBuilder { leaves: Vec::with_capacity(old.len()), pending: Vec::new() };
        let shape = context.shape();
        for (leaf, next) in old.iter().zip(old.iter().skip(1).map(Some).chain([None])) {
            let zone = shape.zone_of(leaf.blocks().start);
            builder.add(context, take_below(&mut new, zone.start))?;
            let end = next.map_or(zone.end, |next| zone.end.min(next.blocks().start));
            let added = take_below(&mut new, end);
            if cleared.covers(leaf.blocks()) {
                context.to_free.push(*leaf);
                builder.add(context, added)?;
            } else if added.is_empty() && !cleared.overlaps(leaf.blocks()) {
                builder.keep(context, *leaf)?;
            } else {
                prefetch(context, 1);
                let held = self.unpack_and_free(context, leaf, Cause::Rewritten)?;
                let merged = merge(&held, added, &cleared, |gone, replaced| {
                    context.data.free(gone.address, if replaced { cause } else { Cause::Dropped });
                });
                builder.add(context, &merged)?;
            }
        }
        builder.add(context, new)?;
        builder.write_pages(context)?;
        self.leaves = builder.leaves;

        for (ranges, added) in [(&mut self.zeros, &edits.zeros), (&mut self.lost, &edits.lost)] {
            cleared.iter().for_each(|blocks| ranges.remove(blocks));
            added.iter().for_each(|blocks| ranges.insert(blocks));
            if !ranges.is_empty() {
                edits.entries.iter().for_each(|entry| ranges.remove(entry.block..entry.block + 1));
            }
        }
        Ok(())
    }

    /// Nearly all the pages that an edit will read, in order.
    fn pages_touched(&self, edits: &Edits, cleared: &Ranges) -> Vec<Address> {
        let written = edits.entries.iter().map(|entry| entry.block);
        let edges = cleared.iter().flat_map(|blocks| [blocks.start, blocks.end - 1]);
        let holder = |block| self.leaf_from(block).filter(|leaf| leaf.blocks().start <= block);
        let mut leaves: Vec<&Leaf> = written.chain(edges).filter_map(holder).collect();
        leaves.sort_by_key(|leaf| leaf.blocks().start);
        leaves.dedup_by_key(|leaf| leaf.page);
        leaves.iter().map(|leaf| leaf.page).collect()
    }

    /// Frees the pages, and returns what they say as edits.
    pub(super) fn into_edits<D: Disk>(
        mut self,
        context: &mut CheckpointContext<D>,
    ) -> Result<Edits, DiskError> {
        let mut entries = Vec::new();
        for leaves in std::mem::take(&mut self.leaves).chunks(READS_AT_ONCE) {
            leaves.iter().for_each(|it| context.index.heap().prefetch(context.disk, it.page, 1));
            for leaf in leaves {
                entries.extend(self.unpack_and_free(context, leaf, Cause::Dropped)?);
            }
        }
        Ok(Edits { entries, zeros: self.zeros, lost: self.lost })
    }

    /// Removes and returns everything from `start` on, which must be the first block of a zone.
    pub(super) fn split_off(&mut self, start: u64) -> Pages {
        let leaves = self.leaves.split_off(self.leaves.partition_point(|it| it.first() < start));
        self.leaves.shrink_to_fit();
        let [zeros, lost] = [&mut self.zeros, &mut self.lost].map(|ranges| {
            let moved = ranges.within(&(start..BLOCKS_MAX));
            ranges.remove(start..BLOCKS_MAX);
            moved
        });
        Pages { leaves, zeros, lost }
    }

    /// Frees a leaf's page and returns its entries. If the page is damaged, the leaf's whole range
    /// is marked as lost.
    fn unpack_and_free<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        leaf: &Leaf,
        cause: Cause,
    ) -> Result<Vec<Entry>, DiskError> {
        Ok(context.free_page(leaf, cause)?.unwrap_or_else(|| {
            self.zeros.remove(leaf.blocks());
            self.lost.insert(leaf.blocks());
            Vec::new()
        }))
    }

    /// Whether the pages are well formed and lie within `blocks`.
    pub(super) fn is_valid(&self, blocks: Range<u64>, shape: Shape) -> bool {
        let inside = |run: Range<u64>| blocks.start <= run.start && run.end <= blocks.end;
        let are_runs = |ranges: &Ranges| {
            let edges = ranges.iter().flat_map(|run| [run.start, run.end]);
            edges.is_sorted_by(|edge, next| edge < next) && ranges.iter().all(inside)
        };
        are_runs(&self.zeros)
            && are_runs(&self.lost)
            && self.leaves.iter().all(|it| is_valid(it.blocks(), shape) && inside(it.blocks()))
            && self.leaves.is_sorted_by(|one, next| one.blocks().end <= next.blocks().start)
    }
}

/// Whether a leaf could have these blocks.
pub(super) fn is_valid(blocks: Range<u64>, shape: Shape) -> bool {
    blocks.end < BLOCKS_MAX && blocks.end <= shape.zone_of(blocks.start).end
}

/// The part of `entries`, which are in block order, that lies in `blocks`.
pub(super) fn within(entries: &[Entry], blocks: Range<u64>) -> &[Entry] {
    let rest = &entries[entries.partition_point(|entry| entry.block < blocks.start)..];
    &rest[..rest.partition_point(|entry| entry.block < blocks.end)]
}

fn take_below<'a>(entries: &mut &'a [Entry], end: u64) -> &'a [Entry] {
    let count = entries.iter().take_while(|entry| entry.block < end).count();
    entries.split_off(..count).expect("they were just counted")
}

/// Merges `added` into `held`, leaving out the `cleared` blocks. `on_gone` is called with each
/// entry that is removed, and whether a new entry replaces it.
pub(super) fn merge(
    mut held: &[Entry],
    added: &[Entry],
    cleared: &Ranges,
    mut on_gone: impl FnMut(Entry, bool),
) -> Vec<Entry> {
    let mut merged = Vec::with_capacity(held.len() + added.len());
    for new in added.iter().map(Some).chain([None]) {
        let before = take_below(&mut held, new.map_or(u64::MAX, |new| new.block));
        if cleared.is_empty() {
            merged.extend_from_slice(before);
        } else {
            before.iter().for_each(|entry| match cleared.overlaps(entry.block..entry.block + 1) {
                true => on_gone(*entry, false),
                false => merged.push(*entry),
            });
        }
        if let Some(new) = new {
            take_below(&mut held, new.block + 1).iter().for_each(|old| on_gone(*old, true));
            merged.push(*new);
        }
    }
    merged
}

/// Packs entries, which arrive in block order, into leaves. The entries of adjacent rewritten
/// leaves are redistributed evenly, which keeps the pages well filled.
struct LeafBuilder {
    leaves: Vec<Leaf>,
    pending: Vec<Entry>,
}

impl LeafBuilder {
    fn add<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        new: &[Entry],
    ) -> Result<(), DiskError> {
        self.pending.extend_from_slice(new);
        match self.pending.len() >= PAGES_AT_ONCE * context.shape().leaf_entries {
            true => self.write_pages(context),
            false => Ok(()),
        }
    }

    fn keep<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        leaf: Leaf,
    ) -> Result<(), DiskError> {
        self.write_pages(context)?;
        self.leaves.push(leaf);
        Ok(())
    }

    fn write_pages<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
    ) -> Result<(), DiskError> {
        let Shape { zone_blocks, leaf_entries, .. } = context.shape();
        let mut rest = &self.pending[..];
        while let Some(first) = rest.first() {
            let end = (first.block + 1).next_multiple_of(zone_blocks);
            let zone = take_below(&mut rest, end);
            for entries in zone.chunks(zone.len().div_ceil(zone.len().div_ceil(leaf_entries))) {
                self.leaves.push(Leaf::write(context.disk, &mut context.index, entries)?);
            }
        }
        self.pending.clear();
        Ok(())
    }
}
