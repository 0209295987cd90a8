//! Where blocks lie in a series of large files. The store has one heap for data and one for its
//! index. A heap is divided into **segments**, the unit in which it looks for room.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;

use super::mask::Mask;
use crate::disk::{Disk, DiskError, FileId, ReadDisk};
use crate::geometry::Shape;

/// How many reads a checkpoint has in flight. Few of a large store's blocks are cached,
/// and with one read at a time the checkpoint could not keep up with the journal.
pub(super) const READS_AT_ONCE: usize = 32;

/// The number of a block in a heap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Address(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum HeapKind {
    Data,
    Index,
}

/// Translates a heap's addresses into files and offsets.
#[derive(Clone, Copy)]
pub(super) struct Heap {
    pub(super) kind: HeapKind,
    pub(super) shape: Shape,
}

/// The free blocks of one segment, whose space can be returned to the file system.
pub struct Hole {
    file: FileId,
    offset: u64,
    blocks: Mask,
}

impl Hole {
    pub fn punch(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.blocks.runs().try_for_each(|run| {
            disk.punch(self.file, self.offset + run.start * BLOCK, (run.end - run.start) * BLOCK)
        })
    }
}

impl Heap {
    /// The file that holds a block, and where.
    pub(super) fn locate(&self, Address(block): Address) -> (FileId, u64) {
        let file_blocks = self.shape.file_blocks();
        let number = (block / file_blocks) as u32;
        let file = match self.kind {
            HeapKind::Data => FileId::Data(number),
            HeapKind::Index => FileId::Index(number),
        };
        (file, block % file_blocks * BLOCK)
    }

    pub(super) fn prefetch(&self, disk: &mut impl ReadDisk, first: Address, blocks: usize) {
        let (file, offset) = self.locate(first);
        disk.prefetch(file, offset, blocks as u64 * BLOCK);
    }

    /// Whether two blocks can be read or written together.
    pub(super) fn adjoin(&self, one: Address, next: Address) -> bool {
        one.0.checked_add(1) == Some(next.0) && !next.0.is_multiple_of(self.shape.file_blocks())
    }

    pub(super) fn address(&self, segment: u64, block: u64) -> Address {
        Address(segment * self.shape.segment_blocks + block)
    }

    /// The segment that holds a block, and a mask of that block alone.
    pub(super) fn segment_of(&self, Address(block): Address) -> (u64, Mask) {
        (block / self.shape.segment_blocks, Mask::single(block % self.shape.segment_blocks))
    }

    /// Removes a block from a bitmap of this heap, and returns whether it was there.
    pub(super) fn take(&self, bitmap: &mut [Mask], address: Address) -> bool {
        let (segment, block) = self.segment_of(address);
        let blocks = bitmap.get_mut(segment as usize);
        blocks.is_some_and(|blocks| std::mem::replace(blocks, *blocks - block) != *blocks)
    }

    pub(super) fn whole_segment(&self) -> Mask {
        Mask::of(0..self.shape.segment_blocks)
    }

    pub(super) fn hole(&self, segment: u64, blocks: Mask) -> Hole {
        let (file, offset) = self.locate(self.address(segment, 0));
        Hole { file, offset, blocks }
    }
}
