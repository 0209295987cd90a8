//! Rewrites a list of leaves that lie in one zone, in block order, and do not overlap.

use super::allocator::Cause;
use super::buffer::Leaves;
use super::edit::CheckpointContext;
use super::leaf::{Entry, Leaf};
use super::lookup::Damage;
use crate::disk::{Disk, DiskError};
use crate::ranges::Ranges;

/// How many pages' worth of entries are laid out together.
const PAGES_AT_ONCE: usize = 8;

/// Leaves that have been taken from a list and gave no entries. Their pages have not been freed.
pub(super) type Damaged = Vec<(Leaf, Damage)>;

/// The first leaf that ends after the start of `block`.
pub(super) fn leaf_from(leaves: &[Leaf], block: u64) -> Option<&Leaf> {
    leaves.get(leaves.partition_point(|leaf| leaf.blocks().end <= block))
}

/// Rewrites the pages that get `added` entries, have `cleared` blocks or are worn. The blocks that
/// the entries replace are freed for `cause`.
pub(super) fn rewrite<D: Disk>(
    context: &mut CheckpointContext<D>,
    leaves: &mut Leaves,
    mut added: &[Entry],
    cleared: &Ranges,
    cause: Cause,
) -> Result<Damaged, DiskError> {
    let (mut plan, mut damaged) = (Vec::with_capacity(leaves.len()), Vec::new());
    for (at, leaf) in leaves.iter().enumerate() {
        let added = take_below(&mut added, leaves.get(at + 1).map_or(u64::MAX, Leaf::first));
        let changes = !added.is_empty()
            || cleared.overlaps(leaf.blocks())
            || context.worn.contains(&leaf.page);
        if changes && !cleared.covers(leaf.blocks()) {
            context.announce(leaf);
        }
        plan.push((leaf, changes.then_some(added)));
    }
    if added.is_empty() && plan.iter().all(|(_, added)| added.is_none()) {
        return Ok(damaged);
    }
    let mut builder = LeafBuilder { leaves: Vec::with_capacity(leaves.len()), pending: Vec::new() };
    for (leaf, added) in plan {
        let Some(added) = added else {
            builder.keep(context, *leaf)?;
            continue;
        };
        if cleared.covers(leaf.blocks()) {
            context.to_free.push(*leaf);
            builder.add(context, added)?;
            continue;
        }
        let held = unpack_one(context, leaf, Cause::Rewritten, &mut damaged)?;
        let merged = merge(held, added, cleared, |gone, replaced| {
            context.data.free(gone.address, if replaced { cause } else { Cause::Dropped });
        });
        builder.add(context, &merged)?;
    }
    builder.add(context, added)?;
    builder.write_pages(context)?;
    *leaves = builder.leaves.into();
    Ok(damaged)
}

/// Frees the pages of `leaves` for `cause`, and returns their entries.
pub(super) fn unpack<D: Disk>(
    context: &mut CheckpointContext<D>,
    leaves: &[Leaf],
    cause: Cause,
) -> Result<(Vec<Entry>, Damaged), DiskError> {
    leaves.iter().for_each(|leaf| context.announce(leaf));
    let (mut entries, mut damaged) = (Vec::new(), Vec::new());
    for leaf in leaves {
        entries.extend(unpack_one(context, leaf, cause, &mut damaged)?);
    }
    Ok((entries, damaged))
}

fn unpack_one<D: Disk>(
    context: &mut CheckpointContext<D>,
    leaf: &Leaf,
    cause: Cause,
    damaged: &mut Damaged,
) -> Result<Vec<Entry>, DiskError> {
    let failed_reads = context.disk.failed_reads();
    let entries = context.read_page(leaf)?;
    match &entries {
        Some(entries) => context.free_page(leaf, Some(entries), cause),
        None => damaged.push((*leaf, Damage::since(context.disk, failed_reads))),
    }
    Ok(entries.unwrap_or_default())
}

pub(super) fn take_below<'a>(entries: &mut &'a [Entry], end: u64) -> &'a [Entry] {
    let count = entries.iter().take_while(|entry| entry.block < end).count();
    entries.split_off(..count).expect("they were just counted")
}

/// Merges `added` into `held`, of which it leaves out the `cleared` blocks. `on_gone` is called with
/// each entry that is removed, and whether a new entry replaces it.
pub(super) fn merge(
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
        let pages = self.pending.len().div_ceil(context.shape().leaf_entries);
        if pages > 0 {
            for entries in self.pending.chunks(self.pending.len().div_ceil(pages)) {
                self.leaves.push(Leaf::write(context.disk, &mut context.index, entries)?);
            }
        }
        self.pending.clear();
        Ok(())
    }
}
