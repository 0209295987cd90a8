//! A layer's saved index, and how a checkpoint applies edits to it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::edit::CheckpointContext;
use super::heap::{Address, Cause, READS_AT_ONCE};
use super::leaf::{Entry, Leaf};
use super::lookup::Damage;
use super::loose;
use super::overlay::Overlays;
use crate::disk::{Disk, DiskError};
use crate::geometry::Shape;
use crate::ranges::Ranges;

/// The limit on block numbers. It is far above any volume's size, and its byte offset cannot
/// overflow.
pub(super) const BLOCKS_MAX: u64 = 1 << 50;

/// How many pages' worth of entries are laid out together.
const PAGES_AT_ONCE: usize = 8;

/// A layer as it is saved in a root. A block has an entry, or is zero, or is lost. If
/// it is none of these, its contents come from the layer below. The overlays come before all three.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Layer {
    /// The leaves in block order. They do not overlap.
    pub(super) leaves: Vec<Leaf>,
    /// The entries of the zones that have no leaf, in block order. Only a chain saves them.
    #[serde(skip)]
    pub(super) loose: Vec<Entry>,
    pub(super) zeros: Ranges,
    pub(super) lost: Ranges,
    pub(super) overlays: Overlays,
}

/// The changes to make to a layer. A block appears in at most one of the three fields.
#[derive(Default)]
pub(super) struct Edits {
    /// The new entries, in block order.
    pub(super) entries: Vec<Entry>,
    pub(super) zeros: Ranges,
    pub(super) lost: Ranges,
}

impl Layer {
    pub(super) fn is_empty(&self) -> bool {
        self.has_only_overlays() && self.overlays.is_empty()
    }

    fn has_entries(&self) -> bool {
        !self.leaves.is_empty() || !self.loose.is_empty()
    }

    pub(super) fn has_only_overlays(&self) -> bool {
        !self.has_entries() && self.zeros.is_empty() && self.lost.is_empty()
    }

    pub(super) fn has_only_zeros(&self) -> bool {
        !self.has_entries() && self.lost.is_empty() && self.overlays.is_empty()
    }

    /// Every page that the layer refers to.
    pub(super) fn all_leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.leaves.iter().chain(self.overlays.leaves())
    }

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
        let mut damaged = Vec::new();
        let mut cleared = edits.zeros.clone();
        edits.lost.iter().for_each(|blocks| cleared.insert(blocks));
        let mut ahead = self.pages_touched(edits, &cleared).into_iter();
        let mut prefetch = |context: &mut CheckpointContext<D>, count| {
            ahead
                .by_ref()
                .take(count)
                .for_each(|page| context.index.heap.prefetch(context.disk, page));
        };
        prefetch(context, READS_AT_ONCE);
        let free = |context: &mut CheckpointContext<D>, gone: Entry, replaced| {
            context.data.free(gone.address, if replaced { cause } else { Cause::Dropped });
        };
        let (shape, was_loose) = (context.shape(), std::mem::take(&mut self.loose));
        let unpaged = merge(was_loose, &edits.entries, &cleared, |gone, replaced| {
            free(context, gone, replaced)
        });
        let paged;
        (self.loose, paged) = loose::divide(&unpaged, &self.leaves, shape, context.loose_allowance);
        let (old, mut new) = (std::mem::take(&mut self.leaves), &paged[..]);
        let mut builder =
            LeafBuilder { leaves: Vec::with_capacity(old.len()), pending: Vec::new() };
        for (leaf, next) in old.iter().zip(old.iter().skip(1).map(Some).chain([None])) {
            let zone = shape.zone_of(leaf.blocks().start);
            builder.add(context, take_below(&mut new, zone.start))?;
            let end = next.map_or(zone.end, |next| zone.end.min(next.blocks().start));
            let added = take_below(&mut new, end);
            if cleared.covers(leaf.blocks()) {
                context.to_free.push(*leaf);
                builder.add(context, added)?;
            } else if added.is_empty()
                && !cleared.overlaps(leaf.blocks())
                && !context.worn.contains(&leaf.page)
            {
                builder.keep(context, *leaf)?;
            } else {
                prefetch(context, 1);
                let held = self.unpack_and_free(context, leaf, Cause::Rewritten)?;
                damaged.extend(held.is_none().then_some(*leaf));
                let merged = merge(held.unwrap_or_default(), added, &cleared, |gone, replaced| {
                    free(context, gone, replaced)
                });
                builder.add(context, &merged)?;
            }
        }
        builder.add(context, new)?;
        builder.write_pages(context)?;
        self.leaves = builder.leaves;

        for ranges in [&mut self.zeros, &mut self.lost].into_iter().filter(|it| !it.is_empty()) {
            let written = edits.entries.iter().map(|entry| entry.block..entry.block + 1);
            written.chain(cleared.iter()).for_each(|blocks| _ = ranges.remove(blocks));
        }
        edits.zeros.iter().for_each(|blocks| self.zeros.insert(blocks));
        edits.lost.iter().for_each(|blocks| self.lost.insert(blocks));
        self.overlays.forget(edits, &cleared, &mut context.to_free);
        context.found_loss |= damaged.iter().any(|leaf| {
            self.lost.overlaps(leaf.blocks()) || self.overlays.leaves().any(|kept| kept == leaf)
        });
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

    /// Removes whole leaves from the front of the layer until `budget` entries are used up, and
    /// returns them as edits for the layer below. It takes at most as many loose entries, and runs of zeros, since each
    /// may have a page rewritten there. The leaves do not reduce that number, because a write that
    /// adds an entry may also split a run.
    pub(super) fn take_front<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        budget: &mut u64,
    ) -> Result<Edits, DiskError> {
        let runs_max = *budget as usize;
        let affordable = self.leaves.iter().take_while(|leaf| {
            std::mem::replace(budget, budget.saturating_sub(leaf.entries.into())) > 0
        });
        let count = affordable.count();
        let mut edits = Edits::default();
        for leaf in self.leaves.drain(..count).collect::<Vec<_>>() {
            let entries = self.unpack_and_free(context, &leaf, Cause::Dropped)?;
            context.found_loss |= entries.is_none();
            edits.entries.extend(entries.unwrap_or_default());
        }
        let end = self.leaves.first().map_or(u64::MAX, |leaf| leaf.blocks().start);
        let loose_count = self.loose.partition_point(|entry| entry.block < end).min(runs_max);
        *budget = budget.saturating_sub(loose_count as u64);
        edits.entries.extend(self.loose.drain(..loose_count));
        edits.entries.sort_by_key(|entry| entry.block);
        let runs = self.zeros.iter().take_while(|run| run.start < end).take(runs_max);
        for run in runs.collect::<Vec<_>>() {
            *budget = budget.saturating_sub(1);
            self.zeros.remove(run.clone());
            edits.zeros.insert(run);
        }
        self.lost.remove(0..end).into_iter().for_each(|blocks| edits.lost.insert(blocks));
        Ok(edits)
    }

    /// Frees a leaf's page and returns its entries. A page that is damaged is kept as an overlay
    /// instead. If there is no room for that, the leaf's whole range is marked as lost.
    fn unpack_and_free<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        leaf: &Leaf,
        cause: Cause,
    ) -> Result<Option<Vec<Entry>>, DiskError> {
        let failed_reads = context.disk.failed_reads();
        let entries = context.read_page(leaf)?;
        let damage = Damage::since(context.disk, failed_reads);
        if entries.is_none() && context.overlay_room.take(damage) {
            self.overlays.keep_page(*leaf);
            return Ok(None);
        }
        context.free_page(leaf, entries.as_deref(), cause);
        if entries.is_none() {
            self.zeros.remove(leaf.blocks());
            self.lost.insert(leaf.blocks());
        }
        Ok(entries)
    }

    pub(super) fn is_valid(&self, shape: Shape) -> bool {
        are_runs(&self.zeros)
            && are_runs(&self.lost)
            && self.overlays.are_valid(shape)
            && self.leaves.iter().all(|leaf| is_valid(leaf.blocks(), shape))
            && self.leaves.is_sorted_by(|one, next| one.blocks().end <= next.blocks().start)
            && loose::are_valid(&self.loose, &self.leaves, shape)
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

fn take_below<'a>(entries: &mut &'a [Entry], end: u64) -> &'a [Entry] {
    let count = entries.iter().take_while(|entry| entry.block < end).count();
    entries.split_off(..count).expect("they were just counted")
}

/// Merges `added` into `held`, leaving out the `cleared` blocks. `on_gone` is called with each
/// entry that is removed, and whether a new entry replaces it.
fn merge(
    held: Vec<Entry>,
    mut added: &[Entry],
    cleared: &Ranges,
    mut on_gone: impl FnMut(Entry, bool),
) -> Vec<Entry> {
    let mut merged = Vec::with_capacity(held.len() + added.len());
    for entry in held {
        merged.extend_from_slice(take_below(&mut added, entry.block));
        let replaced = added.first().is_some_and(|new| new.block == entry.block);
        match replaced || cleared.overlaps(entry.block..entry.block + 1) {
            true => on_gone(entry, replaced),
            false => merged.push(entry),
        }
    }
    merged.extend_from_slice(added);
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
