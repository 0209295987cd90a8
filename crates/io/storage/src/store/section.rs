//! A section: the part of a layer's index that covers one range of whole zones.
//!
//! A random write would cost an index page if its entry went to its page at once. A section
//! therefore collects new entries in a **buffer** in memory, and **merges** them into its pages
//! later, many to a page. The buffer is saved with the rest of the map.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::allocator::Cause;
use super::edit::CheckpointContext;
use super::leaf::Entry;
use super::pages::{self, Edits, Pages};
use crate::disk::{Disk, DiskError};
use crate::geometry::Shape;
use crate::ranges::Ranges;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Section {
    pub(super) pages: Arc<Pages>,
    /// Entries in block order, which override whatever `pages` say about their blocks. A data block
    /// that one of them hides stays allocated until the merge.
    pub(super) buffer: Arc<Vec<Entry>>,
    /// Whether the blocks that the buffer hides include those of a layer that was folded, whose
    /// space should go back to the file system. After a restart that space is only reused.
    #[serde(skip)]
    hides_dropped: bool,
}

impl Section {
    pub(super) fn new(pages: Pages, buffer: Vec<Entry>) -> Section {
        Section { pages: Arc::new(pages), buffer: Arc::new(buffer), hides_dropped: false }
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.has_content() && self.pages.zeros.is_empty()
    }

    /// Whether reading this section alone could give anything but zeros.
    pub(super) fn has_content(&self) -> bool {
        !self.buffer.is_empty() || !self.pages.leaves.is_empty() || !self.pages.lost.is_empty()
    }

    /// An estimate of the pages that [`merge`](Section::merge) would write.
    pub(super) fn merge_cost(&self, shape: Shape) -> usize {
        let buffered = self.buffer.len();
        buffered.min(self.pages.leaves.len()) + buffered.div_ceil(shape.leaf_entries)
    }

    /// Makes blocks zero or lost. Unlike new entries, this reaches the pages at once, so that the
    /// blocks' space is returned promptly.
    pub(super) fn clear<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        zeros: Ranges,
        lost: Ranges,
    ) -> Result<(), DiskError> {
        let edits = Edits { entries: Vec::new(), zeros, lost };
        let cleared = edits.cleared();
        if cleared.iter().any(|blocks| !pages::within(&self.buffer, blocks).is_empty()) {
            self.buffer = Arc::new(pages::merge(&self.buffer, &[], &cleared, |gone, _| {
                context.data.free(gone.address, Cause::Dropped);
            }));
        }
        Arc::make_mut(&mut self.pages).edit(context, &edits, Cause::Dropped)
    }

    /// Adds entries, which are in block order, to the buffer. The blocks that they replace are
    /// freed for `cause`.
    pub(super) fn add<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        entries: &[Entry],
        cause: Cause,
    ) {
        self.hides_dropped |= cause == Cause::Dropped;
        self.buffer =
            Arc::new(pages::merge(&self.buffer, entries, &Ranges::default(), |gone, _| {
                context.data.free(gone.address, cause);
            }));
    }

    /// Moves the buffer's entries into the pages.
    pub(super) fn merge<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
    ) -> Result<(), DiskError> {
        let entries = Arc::unwrap_or_clone(std::mem::take(&mut self.buffer));
        let dropped = std::mem::take(&mut self.hides_dropped);
        let cause = if dropped { Cause::Dropped } else { Cause::Rewritten };
        Arc::make_mut(&mut self.pages).edit(context, &Edits { entries, ..Edits::default() }, cause)
    }

    /// Splits off sections from the end while this one has too many leaves, and returns each with
    /// its first block. The buffer must be empty.
    pub(super) fn split(&mut self, shape: Shape) -> Vec<(u64, Section)> {
        let mut parts = Vec::new();
        while let leaves = &self.pages.leaves
            && leaves.len() > shape.section_leaves
        {
            let wanted = leaves[leaves.len() - shape.section_leaves.div_ceil(2)].first();
            let second_zone = shape.zone_of(leaves[0].first()).end;
            let start = shape.zone_of(wanted).start.max(second_zone);
            if leaves[leaves.len() - 1].first() < start {
                break;
            }
            let pages = Arc::make_mut(&mut self.pages).split_off(start);
            parts.push((start, Section::new(pages, Vec::new())));
        }
        parts
    }

    /// Frees the pages, and returns everything that the section says as edits for the layer below.
    pub(super) fn into_edits<D: Disk>(
        self,
        context: &mut CheckpointContext<D>,
    ) -> Result<Edits, DiskError> {
        let edits = Arc::unwrap_or_clone(self.pages).into_edits(context)?;
        let entries = pages::merge(&edits.entries, &self.buffer, &Ranges::default(), |gone, _| {
            context.data.free(gone.address, Cause::Dropped);
        });
        Ok(Edits { entries, ..edits })
    }

    /// Frees the buffer's blocks, and queues the leaves to be freed.
    pub(super) fn discard<D: Disk>(&self, context: &mut CheckpointContext<D>) {
        self.buffer.iter().for_each(|entry| context.data.free(entry.address, Cause::Dropped));
        context.to_free.extend(&self.pages.leaves);
    }

    pub(super) fn is_valid(&self, blocks: Range<u64>, shape: Shape) -> bool {
        self.buffer.iter().all(|entry| entry.is_valid() && blocks.contains(&entry.block))
            && self.buffer.is_sorted_by(|one, next| one.block < next.block)
            && self.pages.is_valid(blocks, shape)
    }
}
