//! Writes one checkpoint's blocks to a heap, joining those that are adjacent.

use std::collections::BTreeSet;

use super::allocator::{Allocator, Cause};
use super::heap::{Address, Heap};
use crate::disk::{Disk, DiskError, FileId};

/// The longest single write, in bytes.
const RUN_MAX: usize = 64 << 10;

pub(super) struct BlockWriter<'a> {
    pub(super) heap: &'a Heap,
    pub(super) allocator: &'a mut Allocator,
    /// Adjacent blocks that have not been written yet. `ends` holds their first and last addresses.
    run: Vec<u8>,
    ends: Option<(Address, Address)>,
    unsynced: BTreeSet<FileId>,
}

impl<'a> BlockWriter<'a> {
    pub(super) fn new(heap: &'a Heap, allocator: &'a mut Allocator) -> BlockWriter<'a> {
        BlockWriter { heap, allocator, run: Vec::new(), ends: None, unsynced: BTreeSet::new() }
    }

    /// Allocates an address for `block`. It can be read there after
    /// [`make_readable`](BlockWriter::make_readable).
    pub(super) fn put(&mut self, disk: &mut impl Disk, block: &[u8]) -> Result<Address, DiskError> {
        let address = self.allocator.allocate();
        let continues = self.ends.is_some_and(|(_, last)| self.heap.adjoin(last, address));
        if !continues || self.run.len() >= RUN_MAX {
            self.drain(disk)?;
        }
        self.ends = Some((self.ends.map_or(address, |(first, _)| first), address));
        self.run.extend_from_slice(block);
        Ok(address)
    }

    pub(super) fn free(&mut self, address: Address, cause: Cause) {
        self.allocator.free(address, cause);
    }

    pub(super) fn make_readable(
        &mut self,
        disk: &mut impl Disk,
        address: Address,
    ) -> Result<(), DiskError> {
        match self.ends {
            Some((first, last)) if (first..=last).contains(&address) => self.drain(disk),
            _ => Ok(()),
        }
    }

    /// Makes the blocks durable.
    pub(super) fn finish(mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.drain(disk)?;
        self.unsynced.iter().try_for_each(|file| disk.sync(*file))
    }

    fn drain(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        let Some((first, _)) = self.ends.take() else { return Ok(()) };
        let (file, offset) = self.heap.locate(first);
        for file in [file].into_iter().chain(file.copy()) {
            self.unsynced.insert(file);
            disk.write_at(file, offset, &self.run)?;
        }
        self.run.clear();
        Ok(())
    }
}
