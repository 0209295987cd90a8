//! Writes one checkpoint's blocks to a heap, joining adjacent ones into longer writes.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::allocator::{Allocator, Cause};
use super::heap::{Address, Heap, HeapKind};
use crate::disk::{Disk, DiskError, FileId};

/// The most blocks in a single write.
const RUN_MAX: usize = 16;

pub(super) struct BlockWriter<'a> {
    allocator: &'a mut Allocator,
    /// Adjacent blocks that have not been written yet. `ends` holds their first and last addresses.
    run: Vec<Bytes>,
    ends: Option<(Address, Address)>,
    unsynced: BTreeSet<FileId>,
}

impl BlockWriter<'_> {
    pub(super) fn new(allocator: &mut Allocator) -> BlockWriter<'_> {
        BlockWriter { allocator, run: Vec::new(), ends: None, unsynced: BTreeSet::new() }
    }

    pub(super) fn heap(&self) -> &Heap {
        &self.allocator.heap
    }

    /// Allocates an address for `block` and buffers the write. An index page can be read after
    /// [`drain`](BlockWriter::drain), and a data block after [`sync`](BlockWriter::sync).
    pub(super) fn put(&mut self, disk: &mut impl Disk, block: Bytes) -> Result<Address, DiskError> {
        let address = self.allocator.allocate();
        let continues = self.ends.is_some_and(|(_, last)| self.heap().adjoin(last, address));
        if !continues || self.run.len() >= RUN_MAX {
            self.drain(disk)?;
        }
        self.ends = Some((self.ends.map_or(address, |(first, _)| first), address));
        self.run.push(block);
        Ok(address)
    }

    pub(super) fn free(&mut self, address: Address, cause: Cause) {
        self.allocator.free(address, cause);
    }

    pub(super) fn drain(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        let Some((first, _)) = self.ends.take() else { return Ok(()) };
        let ((file, offset), run) = (self.heap().locate(first), std::mem::take(&mut self.run));
        self.unsynced.insert(file);
        match self.heap().kind {
            HeapKind::Data => disk.start_write(file, offset, run),
            HeapKind::Index => disk.write_at(file, offset, &run.concat()),
        }
    }

    pub(super) fn sync(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.drain(disk)?;
        self.unsynced.iter().try_for_each(|file| disk.sync(*file))
    }
}
