//! Writes one checkpoint's blocks to a heap. The disk joins those that are adjacent.

use std::collections::BTreeSet;

use super::allocator::{Allocator, Cause};
use super::heap::{Address, Heap};
use crate::disk::{Disk, DiskError, FileId};

pub(super) struct BlockWriter<'a> {
    pub(super) heap: &'a Heap,
    pub(super) allocator: &'a mut Allocator,
    unsynced: BTreeSet<FileId>,
}

impl<'a> BlockWriter<'a> {
    pub(super) fn new(heap: &'a Heap, allocator: &'a mut Allocator) -> BlockWriter<'a> {
        BlockWriter { heap, allocator, unsynced: BTreeSet::new() }
    }

    /// Allocates an address for `block`, and writes it there.
    pub(super) fn put(&mut self, disk: &mut impl Disk, block: &[u8]) -> Result<Address, DiskError> {
        let address = self.allocator.allocate();
        let (file, offset) = self.heap.locate(address);
        for file in [file].into_iter().chain(file.copy()) {
            self.unsynced.insert(file);
            disk.write_at(file, offset, block)?;
        }
        Ok(address)
    }

    pub(super) fn free(&mut self, address: Address, cause: Cause) {
        self.allocator.free(address, cause);
    }

    /// Makes the blocks durable.
    pub(super) fn finish(self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.unsynced.iter().try_for_each(|file| disk.sync(*file))
    }
}
