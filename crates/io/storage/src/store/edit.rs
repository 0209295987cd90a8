//! Writes the next snapshot. It flushes the frozen generation, and then does a bounded amount of
//! other work: it folds layers, merges buffered index entries, and frees dropped leaves and leaked
//! blocks.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent};
use twinsite_protocol::types::ids::VolumeId;

use super::FrozenStore;
use super::allocator::{Allocator, Cause, SPARE_BLOCKS};
use super::block_writer::BlockWriter;
use super::heap::READS_AT_ONCE;
use super::index::Index;
use super::leaf::{Entry, Leaf};
use super::leak_search::{LeakSearch, Progress};
use super::lookup::Lookup;
use super::pages::Edits;
use super::patches::Patches;
use super::snapshot::Snapshot;
use super::space::Space;
use super::stacks::LayerId;
use crate::checksum;
use crate::disk::{Disk, DiskError};
use crate::geometry::{Geometry, Shape};

/// The buffers need no more entries than this for each index page. The fullest buffers are merged,
/// so a page then gets about twice as many at a time, and more would save little.
const BUFFERED_PER_PAGE: u64 = 8;

/// A new snapshot whose blocks are durable, with the layers that it folded away.
pub(crate) struct NewSnapshot {
    pub(crate) snapshot: Arc<Snapshot>,
    pub(super) folded_away: Vec<(VolumeId, LayerId)>,
}

/// The disk and the block allocators of the checkpoint that is being written.
pub(super) struct CheckpointContext<'a, D> {
    pub(super) disk: &'a mut D,
    pub(super) data: BlockWriter<'a>,
    pub(super) index: BlockWriter<'a>,
    pub(super) to_free: Vec<Leaf>,
    has_leaks: bool,
    leak_search: Option<LeakSearch>,
}

impl NewSnapshot {
    /// Writes the generation out, and makes it durable. If that fails, `space` is as it was, so the
    /// call may be repeated when the disk is no longer full.
    pub(crate) fn write(
        disk: &mut impl Disk,
        frozen: &FrozenStore,
        space: &mut Space,
        geometry: Geometry,
    ) -> Result<NewSnapshot, DiskError> {
        let buffer_limit = buffer_limit(geometry, space);
        // If the checkpoint fails, the search is dropped, because what it was shown was not freed.
        let start_search = || LeakSearch::new(&frozen.snapshot, space.bitmaps());
        let new_search =
            (frozen.snapshot.has_leaks && space.leak_search.is_none()).then(start_search);
        let leak_search = space.leak_search.take().or(new_search);
        space.data.begin(frozen.snapshot.index.buffered() as u64);
        space.index.begin(0);
        let mut context = CheckpointContext {
            leak_search,
            ..CheckpointContext::new(disk, space, &frozen.snapshot)
        };
        let written = context.run(frozen, buffer_limit);
        space.leak_search = context.leak_search.filter(|_| written.is_ok());
        space.both().for_each(if written.is_ok() { Allocator::commit } else { Allocator::abort });
        debug_assert!(
            written
                .iter()
                .all(|new| new.snapshot.is_valid() && space.bitmaps().are_valid(&new.snapshot)),
            "recovery would refuse this checkpoint"
        );
        written
    }
}

/// How many index entries may stay in the buffers. Each may hide a data block that stays allocated,
/// so the limit is at most a share of the blocks in use: a quarter in a small store, and a sixteenth
/// in a large one.
fn buffer_limit(geometry: Geometry, space: &Space) -> usize {
    let (blocks, pages) = (space.data.live(), space.index.live());
    let for_space = (blocks / 4).min(SPARE_BLOCKS).max(blocks / 16);
    for_space.min(BUFFERED_PER_PAGE * pages).min(geometry.buffered_entries_max()) as usize
}

impl<'a, D: Disk> CheckpointContext<'a, D> {
    pub(super) fn new(disk: &'a mut D, space: &'a mut Space, old: &Snapshot) -> Self {
        CheckpointContext {
            disk,
            data: BlockWriter::new(&mut space.data),
            index: BlockWriter::new(&mut space.index),
            to_free: old.to_free.clone(),
            has_leaks: old.has_leaks,
            leak_search: None,
        }
    }

    /// Frees a leaf's page, and returns its entries, or `None` if it is damaged.
    pub(super) fn free_page(
        &mut self,
        leaf: &Leaf,
        cause: Cause,
    ) -> Result<Option<Vec<Entry>>, DiskError> {
        self.index.free(leaf.page, cause);
        let entries = leaf.read(self.disk, self.index.heap())?;
        self.has_leaks |= entries.is_none();
        if let Some(search) = &mut self.leak_search {
            search.note_freed(leaf, entries.as_deref());
        }
        Ok(entries)
    }

    pub(super) fn shape(&self) -> Shape {
        self.index.heap().shape
    }

    fn run(&mut self, frozen: &FrozenStore, buffer_limit: usize) -> Result<NewSnapshot, DiskError> {
        let FrozenStore { stacks, snapshot: old, .. } = frozen;
        let mut index = old.index.clone();
        let named: BTreeSet<LayerId> = stacks.layers().collect();
        for (_, dropped) in index.0.extract_if(.., |(layer, _), _| !named.contains(layer)) {
            dropped.discard(self);
        }
        // The budget grows with the writes to upper layers, so that folding always outpaces them.
        let mut fold_budget = self.shape().fold_entries;
        for (_, stack) in stacks.images() {
            for depth in 1..=stack.len() {
                let written = self.flush(frozen, &stack[..depth], &mut index)?;
                fold_budget += if depth > 1 { written } else { 0 };
            }
        }
        for staged in stacks.all_staged() {
            self.flush(frozen, &[*staged], &mut index)?;
        }
        self.data.drain(self.disk)?;

        let (mut stacks, mut folded_away) = (stacks.clone(), Vec::new());
        for (volume, stack) in frozen.stacks.images() {
            let folded = self.fold(stack, &mut index, &mut fold_budget)?;
            for layer in &stack[..folded] {
                Arc::make_mut(&mut stacks).remove(volume, *layer);
                folded_away.push((volume, *layer));
            }
        }
        self.index.drain(self.disk)?;
        index.merge_buffers(self, buffer_limit)?;
        index.0.retain(|_, section| !section.is_empty());
        self.free_dropped_leaves()?;
        self.search_for_leaks()?;

        self.index.sync(self.disk)?;
        self.data.sync(self.disk)?;
        let (to_free, has_leaks) = (std::mem::take(&mut self.to_free), self.has_leaks);
        let snapshot = Snapshot { shape: old.shape, stacks, index, to_free, has_leaks };
        Ok(NewSnapshot { snapshot: Arc::new(snapshot), folded_away })
    }

    /// Writes the patches of the top layer of `stack`. Returns the number of blocks written.
    fn flush(
        &mut self,
        frozen: &FrozenStore,
        stack: &[LayerId],
        index: &mut Index,
    ) -> Result<u64, DiskError> {
        let top = stack[stack.len() - 1];
        let Some(patches) = frozen.generation.get(&top) else { return Ok(0) };
        let mut lookup = Lookup::new(stack, &[&frozen.generation], &frozen.snapshot);
        let edits = self.write_blocks(patches, &mut lookup)?;
        index.edit(self, top, &edits, Cause::Rewritten)?;
        Ok(edits.entries.len() as u64)
    }

    fn write_blocks(&mut self, patches: &Patches, lookup: &mut Lookup) -> Result<Edits, DiskError> {
        let mut edits = Edits::default();
        let partial = patches.partial_blocks();
        let mut ahead = partial.chunks(READS_AT_ONCE).peekable();
        // The first block that has not been dealt with.
        let mut next = 0;
        for (start, content) in patches.iter() {
            let end = start + content.len();
            let whole = start.div_ceil(BLOCK)..end / BLOCK;
            while let Some(blocks) = ahead.next_if(|blocks| blocks[0] <= end / BLOCK) {
                let extents =
                    Vec::from_iter(blocks.iter().map(|at| Extent::of_blocks(*at..at + 1)));
                lookup.prefetch(self.disk, &extents, usize::MAX)?;
            }
            if !start.is_multiple_of(BLOCK) && start / BLOCK >= next {
                self.complete(start / BLOCK, lookup, &mut edits)?;
            }
            match content {
                _ if whole.is_empty() => {}
                Content::Zero(_) => edits.zeros.insert(whole.clone()),
                Content::Lost(_) => edits.lost.insert(whole.clone()),
                Content::Data(data) => {
                    for block in whole.clone() {
                        let from = (block * BLOCK - start) as usize;
                        let bytes = data.slice(from..from + BLOCK as usize);
                        edits.entries.push(self.put(block, bytes, 0)?);
                    }
                }
            }
            if !end.is_multiple_of(BLOCK) && whole.end >= whole.start {
                self.complete(whole.end, lookup, &mut edits)?;
            }
            next = end.div_ceil(BLOCK);
        }
        Ok(edits)
    }

    /// Read-modify-write for a block that no single patch covers.
    fn complete(
        &mut self,
        block: u64,
        lookup: &mut Lookup,
        edits: &mut Edits,
    ) -> Result<(), DiskError> {
        match lookup.block(self.disk, block)? {
            Some((bytes, lost)) => {
                edits.entries.push(self.put(block, Bytes::copy_from_slice(&bytes), lost)?);
            }
            None => edits.zeros.insert(block..block + 1),
        }
        Ok(())
    }

    fn put(&mut self, block: u64, bytes: Bytes, lost: u8) -> Result<Entry, DiskError> {
        let sum = checksum::of_block(bytes.first_chunk().expect("it is a whole block"));
        Ok(Entry { block, address: self.data.put(self.disk, bytes)?, sum, lost })
    }

    /// Moves sections from the upper layers into the bottom one, until `budget` entries have been
    /// moved. When an upper layer is empty, the bottom one takes its id, because new writes are
    /// addressed to that id. Returns how many ids at the bottom of `stack` are no longer in use.
    fn fold(
        &mut self,
        stack: &[LayerId],
        index: &mut Index,
        budget: &mut u64,
    ) -> Result<usize, DiskError> {
        let mut bottom = 0;
        while let [lower, upper, ..] = stack[bottom..] {
            if index.has_content(lower) {
                while *budget > 0
                    && let Some(section) = index.take_first(upper)
                {
                    self.index.drain(self.disk)?;
                    let edits = section.into_edits(self)?;
                    *budget = budget.saturating_sub(edits.entries.len() as u64);
                    index.edit(self, lower, &edits, Cause::Dropped)?;
                }
                if index.has_layer(upper) {
                    break;
                }
                // The chain must save every renamed leaf again.
                *budget = budget.saturating_sub(index.rename(lower, upper) as u64);
            }
            while index.take_first(lower).is_some() {}
            bottom += 1;
        }
        // The bottom layer needs no ranges of zeros, because there is no data beneath it to hide.
        index.forget_zeros(stack[bottom]);
        Ok(bottom)
    }

    fn free_dropped_leaves(&mut self) -> Result<(), DiskError> {
        self.index.drain(self.disk)?;
        let kept = self.to_free.len().saturating_sub(self.shape().free_leaves);
        for leaf in self.to_free.split_off(kept) {
            for entry in self.free_page(&leaf, Cause::Dropped)?.unwrap_or_default() {
                self.data.free(entry.address, Cause::Dropped);
            }
        }
        Ok(())
    }

    fn search_for_leaks(&mut self) -> Result<(), DiskError> {
        let Some(search) = &mut self.leak_search else { return Ok(()) };
        let progress = search.advance(self.disk, &mut self.data)?;
        self.leak_search.take_if(|_| progress != Progress::Unfinished);
        self.has_leaks = progress != Progress::Finished;
        Ok(())
    }
}
