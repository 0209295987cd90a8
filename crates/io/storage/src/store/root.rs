//! The store's part of a checkpoint.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;

use super::heap::{Heap, HeapKind, SegmentsToPunch};
use super::kept::Kept;
use super::layer::{self, Layer};
use super::leaf::Leaf;
use super::leak_search::Leaks;
use super::stacks::{LayerId, Stacks};
use crate::disk::{Disk, DiskError, FileId};
use crate::geometry::Shape;

pub(super) type Layers = BTreeMap<LayerId, Arc<Layer>>;

/// The store's state at a checkpoint: its layers, index leaves and allocation bitmaps. Neither it
/// nor any block that it refers to is ever modified.
#[derive(Serialize, Deserialize)]
pub(crate) struct Root {
    pub(super) stacks: Arc<Stacks>,
    /// An empty layer has no entry.
    pub(super) layers: Layers,
    /// Leaves that have been dropped from their layers. Each page must still be read to free its
    /// data blocks.
    pub(super) to_free: Vec<Leaf>,
    pub(super) data: Heap,
    pub(super) index: Heap,
    pub(super) leaks: Leaks,
    pub(super) kept: Kept,
}

impl Root {
    pub(crate) fn empty(shape: Shape) -> Root {
        Root {
            stacks: Arc::default(),
            layers: Layers::new(),
            to_free: Vec::new(),
            data: Heap::new(HeapKind::Data, shape),
            index: Heap::new(HeapKind::Index, shape),
            leaks: Leaks::None,
            kept: Kept::default(),
        }
    }

    /// Checks the invariants that the store relies on. A checksum shows only that a checkpoint is
    /// unchanged since it was written.
    pub(crate) fn is_valid(&self) -> bool {
        let shape = self.index.shape;
        self.data.is_valid(HeapKind::Data)
            && self.index.is_valid(HeapKind::Index)
            && self.stacks.is_valid()
            && self.kept.is_valid(shape)
            && self.layers.values().all(|layer| layer.is_valid(shape))
            && self.to_free.iter().all(|leaf| layer::is_valid(leaf.blocks(), shape))
            && self.index.holds_once_each(self.leaves().map(|leaf| leaf.page))
    }

    /// The files that are missing or end too soon, each with the offset of its last block in use.
    pub(crate) fn short_files(
        &self,
        disk: &mut impl Disk,
    ) -> Result<Vec<(FileId, u64)>, DiskError> {
        let mut short = Vec::new();
        for (file, last) in self.data.last_blocks().chain(self.index.last_blocks()) {
            // A recovery that was killed may have extended the file without making that durable.
            disk.sync(file)?;
            if disk.size(file)?.unwrap_or(0) < last + BLOCK {
                short.push((file, last));
            }
        }
        Ok(short)
    }

    fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.layers.values().flat_map(|layer| layer.all_leaves()).chain(&self.to_free)
    }

    pub(super) fn has_cleanup_work(&self) -> bool {
        let kept = LazyCell::new(|| self.kept.pages());
        self.to_free.iter().any(|leaf| !kept.contains(&leaf.page))
            || !self.index.worn.is_empty()
            || self.leaks.is_search_due()
            || self.stacks.folding().any(|(_, stack)| stack.len() > 1)
    }

    pub(super) fn heap(&self, kind: HeapKind) -> &Heap {
        match kind {
            HeapKind::Data => &self.data,
            HeapKind::Index => &self.index,
        }
    }

    pub(super) fn empty_segments(&self) -> SegmentsToPunch {
        self.data.empty_segments().chain(self.index.empty_segments()).collect()
    }
}
