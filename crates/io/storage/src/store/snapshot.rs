//! The store's part of a checkpoint.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::heap::{Heap, HeapKind};
use super::index::Index;
use super::leaf::Leaf;
use super::pages;
use super::stacks::Stacks;
use crate::geometry::Shape;

/// The store's contents at a checkpoint. Neither it nor any block that it refers to is ever
/// modified.
#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub(super) shape: Shape,
    pub(super) stacks: Arc<Stacks>,
    pub(super) index: Index,
    /// Leaves that have been dropped from their layers. Each page must still be read to free its
    /// data blocks.
    pub(super) to_free: Vec<Leaf>,
    /// Whether a damaged page has been freed, whose data blocks are still allocated.
    pub(super) has_leaks: bool,
}

impl Snapshot {
    pub(crate) fn empty(shape: Shape) -> Snapshot {
        let (stacks, index, to_free) = Default::default();
        Snapshot { shape, stacks, index, to_free, has_leaks: false }
    }

    /// Checks the invariants that the store relies on. A checksum shows only that a checkpoint is
    /// unchanged since it was written.
    pub(crate) fn is_valid(&self) -> bool {
        self.shape.is_valid()
            && self.stacks.is_valid()
            && self.index.is_valid(self.shape)
            && self.to_free.iter().all(|leaf| pages::is_valid(leaf.blocks(), self.shape))
    }

    pub(super) fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.index.0.values().flat_map(|section| &section.pages.leaves).chain(&self.to_free)
    }

    pub(super) fn has_cleanup_work(&self) -> bool {
        !self.to_free.is_empty()
            || self.has_leaks
            || self.stacks.images().any(|(_, stack)| stack.len() > 1)
    }

    pub(super) fn data_heap(&self) -> Heap {
        Heap { kind: HeapKind::Data, shape: self.shape }
    }

    pub(super) fn index_heap(&self) -> Heap {
        Heap { kind: HeapKind::Index, shape: self.shape }
    }
}
