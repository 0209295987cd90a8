//! The allocators of the store's two heaps, and the form in which they are saved.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;

use super::allocator::Allocator;
use super::heap::{HeapKind, Hole};
use super::leak_search::LeakSearch;
use super::mask::Mask;
use super::snapshot::Snapshot;
use crate::disk::{Disk, DiskError, FileId};

/// The store's free space. Reads do not need it, so it belongs to the checkpoint that is being
/// saved, and to the store between checkpoints.
pub(crate) struct Space {
    pub(super) data: Allocator,
    pub(super) index: Allocator,
    pub(super) leak_search: Option<LeakSearch>,
}

/// The blocks in use, for each segment of each heap.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bitmaps {
    pub(super) data: Vec<Mask>,
    pub(super) index: Vec<Mask>,
}

impl Space {
    /// The bitmaps must be [valid](Bitmaps::are_valid) for `snapshot`.
    pub(crate) fn new(snapshot: &Snapshot, Bitmaps { data, index }: Bitmaps) -> Space {
        Space {
            data: Allocator::new(snapshot.data_heap(), data),
            index: Allocator::new(snapshot.index_heap(), index),
            leak_search: None,
        }
    }

    pub(crate) fn bitmaps(&self) -> Bitmaps {
        Bitmaps { data: self.data.used().to_vec(), index: self.index.used().to_vec() }
    }

    /// The files that are missing or end too soon, each with the offset of its last block in use.
    pub(crate) fn short_files(
        &self,
        disk: &mut impl Disk,
    ) -> Result<Vec<(FileId, u64)>, DiskError> {
        let mut short = Vec::new();
        for allocator in [&self.data, &self.index] {
            for (file, last) in allocator.last_blocks().map(|last| allocator.heap.locate(last)) {
                // A recovery that was killed may have extended the file without making that durable.
                disk.sync(file)?;
                if disk.size(file)?.unwrap_or(0) < last + BLOCK {
                    short.push((file, last));
                }
            }
        }
        Ok(short)
    }

    pub(super) fn of(&self, kind: HeapKind) -> &Allocator {
        match kind {
            HeapKind::Data => &self.data,
            HeapKind::Index => &self.index,
        }
    }

    pub(super) fn both(&mut self) -> impl Iterator<Item = &mut Allocator> {
        [&mut self.data, &mut self.index].into_iter()
    }

    pub(super) fn has_holes(&self) -> bool {
        self.data.has_holes() || self.index.has_holes()
    }

    pub(super) fn take_hole(&mut self) -> Option<Hole> {
        self.data.take_hole().or_else(|| self.index.take_hole())
    }
}

impl Bitmaps {
    /// Whether no block lies beyond its segment, and every page of `snapshot` is in use and has one
    /// owner. The snapshot must be valid.
    pub(crate) fn are_valid(&self, snapshot: &Snapshot) -> bool {
        let heap = snapshot.index_heap();
        let (whole, mut unclaimed) = (heap.whole_segment(), self.index.clone());
        self.data.iter().chain(&self.index).all(|used| (*used - whole).is_empty())
            && snapshot.leaves().all(|leaf| heap.take(&mut unclaimed, leaf.page))
    }

    pub(super) fn of_mut(&mut self, kind: HeapKind) -> &mut Vec<Mask> {
        match kind {
            HeapKind::Data => &mut self.data,
            HeapKind::Index => &mut self.index,
        }
    }
}
