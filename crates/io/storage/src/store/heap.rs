//! A heap is a series of large files that hold blocks. The store has one for data and one for its
//! index. Each is divided into **segments**, in which the `allocator` looks for room.

use serde::{Deserialize, Serialize};
use twinsite_cipher::BlockKey;
use twinsite_protocol::types::extent::BLOCK;

use super::mask::Mask;
use super::worn::WornPages;
use crate::disk::{Disk, DiskError, FileId, ReadDisk};
use crate::geometry::Shape;

/// How many reads a checkpoint has in flight. Few of a large store's blocks are cached, and with
/// one read at a time the checkpoint could not keep up with the journal.
pub(super) const READS_AT_ONCE: usize = 32;

/// The number of a block in a heap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Address(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum HeapKind {
    Data,
    Index,
}

/// The data files or the index files.
#[derive(Clone)]
pub(super) struct Heap {
    kind: HeapKind,
    pub(super) shape: Shape,
    pub(super) worn: WornPages,
    /// That of an encrypted index. Data has one for each group.
    pub(super) key: Option<BlockKey>,
}

/// The free blocks of one segment, whose space can be returned to the file system.
pub struct Hole {
    file: FileId,
    offset: u64,
    blocks: Mask,
}

/// Decrypts adjacent blocks, of which the first is at `address`. Zeros stand for what could not be read, so
/// they stay.
pub(super) fn decrypt(key: Option<&BlockKey>, Address(first): Address, blocks: &mut [u8]) {
    let Some(mut cipher) = key.map(BlockKey::decryptor) else { return };
    for (block, address) in blocks.chunks_exact_mut(BLOCK as usize).zip(u128::from(first)..) {
        if block.iter().any(|byte| *byte != 0) {
            cipher.apply(address, BLOCK as usize, block);
        }
    }
}

impl Hole {
    pub(super) fn blocks(&self) -> u64 {
        self.blocks.count().into()
    }

    pub fn punch(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        for file in [self.file].into_iter().chain(self.file.copy()) {
            for run in self.blocks.runs() {
                disk.punch(file, self.offset + run.start * BLOCK, (run.end - run.start) * BLOCK)?;
            }
        }
        Ok(())
    }
}

impl Heap {
    pub(super) fn new(kind: HeapKind, shape: Shape) -> Heap {
        Heap { kind, shape, worn: WornPages::default(), key: None }
    }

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

    pub(super) fn prefetch(&self, disk: &mut impl ReadDisk, address: Address) {
        let (file, offset) = self.locate(address);
        disk.prefetch(file, offset);
    }

    /// Whether two blocks can be read or written together.
    pub(super) fn adjoin(&self, one: Address, next: Address) -> bool {
        one.0.checked_add(1) == Some(next.0) && !next.0.is_multiple_of(self.shape.file_blocks())
    }

    pub(super) fn hole(&self, segment: u64, blocks: Mask) -> Hole {
        let (file, offset) = self.locate(Address(segment * self.shape.segment_blocks));
        Hole { file, offset, blocks }
    }
}
