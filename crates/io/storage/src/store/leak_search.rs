//! Finds the data blocks that a damaged index page referred to, so that they can be freed.
//!
//! Nothing else says which blocks those were. The search starts from all the blocks that are in use
//! at one checkpoint, and strikes out each one that a buffer or a page of that checkpoint refers to.
//! It reads a few pages at each checkpoint, and is shown any page that is freed before it gets
//! there. It is not saved, so a restart begins it again.

use std::sync::Arc;

use super::allocator::Cause;
use super::block_writer::BlockWriter;
use super::heap::{Heap, READS_AT_ONCE};
use super::leaf::{Entry, Leaf};
use super::pages::Pages;
use super::snapshot::Snapshot;
use super::space::Bitmaps;
use crate::disk::{DiskError, ReadDisk};

pub(super) struct LeakSearch {
    /// The data blocks to which no reference has been found, and the pages that have not been freed.
    left: Bitmaps,
    unread: Vec<Arc<Pages>>,
    data: Heap,
    index: Heap,
    /// Whether a damaged page has been freed since the search began. It may have been read before.
    must_repeat: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Unfinished,
    /// The search is over, but another is needed.
    Repeat,
    Finished,
}

impl LeakSearch {
    /// The bitmaps must be those of `snapshot`.
    pub(super) fn new(snapshot: &Snapshot, bitmaps: Bitmaps) -> LeakSearch {
        let sections = snapshot.index.0.values();
        let dropped = Arc::new(Pages { leaves: snapshot.to_free.clone(), ..Pages::default() });
        let unread = sections.clone().map(|it| it.pages.clone()).chain([dropped]).collect();
        let (data, index) = (snapshot.data_heap(), snapshot.index_heap());
        let mut search = LeakSearch { left: bitmaps, unread, data, index, must_repeat: false };
        sections.for_each(|section| search.strike_out(&section.buffer));
        search
    }

    /// Takes note of a page that is being freed. Its entries are `None` if it is damaged.
    pub(super) fn note_freed(&mut self, leaf: &Leaf, entries: Option<&[Entry]>) {
        self.index.take(&mut self.left.index, leaf.page);
        self.strike_out(entries.unwrap_or_default());
        self.must_repeat |= entries.is_none();
    }

    /// Does one checkpoint's share of reading pages or, after that, of freeing blocks.
    pub(super) fn advance(
        &mut self,
        disk: &mut impl ReadDisk,
        data: &mut BlockWriter,
    ) -> Result<Progress, DiskError> {
        let shape = self.data.shape;
        let mut budget = shape.free_leaves;
        while let Some(pages) = self.unread.pop_if(|_| budget > 0) {
            budget = budget.saturating_sub(pages.leaves.len());
            for leaves in pages.leaves.chunks(READS_AT_ONCE) {
                if !self.read(disk, leaves)? {
                    // The page is still in use and may yet be readable, so its blocks must not be
                    // freed. If it stays damaged, its repair starts another search.
                    return Ok(Progress::Finished);
                }
            }
        }
        let mut budget = budget.saturating_mul(shape.leaf_entries);
        while let Some(leaked) = self.left.data.pop_if(|_| budget > 0) {
            let segment = self.left.data.len() as u64;
            for block in leaked.runs().flatten() {
                data.free(self.data.address(segment, block), Cause::Dropped);
            }
            budget = budget.saturating_sub(leaked.count() as usize);
        }
        Ok(match self.left.data.is_empty() {
            false => Progress::Unfinished,
            true if self.must_repeat => Progress::Repeat,
            true => Progress::Finished,
        })
    }

    /// Reads those of the pages that have not been freed. Returns false if one is damaged.
    fn read(&mut self, disk: &mut impl ReadDisk, leaves: &[Leaf]) -> Result<bool, DiskError> {
        let is_in_use = |leaf: &&Leaf| self.index.take(&mut self.left.index, leaf.page);
        let in_use: Vec<&Leaf> = leaves.iter().filter(is_in_use).collect();
        in_use.iter().for_each(|leaf| self.index.prefetch(disk, leaf.page, 1));
        for leaf in in_use {
            let Some(entries) = leaf.read(disk, &self.index)? else { return Ok(false) };
            self.strike_out(&entries);
        }
        Ok(true)
    }

    fn strike_out(&mut self, entries: &[Entry]) {
        entries.iter().for_each(|entry| _ = self.data.take(&mut self.left.data, entry.address));
    }
}
