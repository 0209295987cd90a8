//! Writes one checkpoint's blocks to a heap. The disk joins those that are adjacent.

use std::collections::BTreeSet;

use twinsite_cipher::{BlockKey, Xts};

use super::allocator::{Allocator, Cause};
use super::heap::{Address, Heap};
use super::leaf::Block;
use crate::disk::{Disk, DiskError, FileId};

pub(super) struct BlockWriter<'a> {
    pub(super) heap: &'a Heap,
    pub(super) allocator: &'a mut Allocator,
    /// What encrypts the next blocks, each with its address as the tweak.
    pub(super) cipher: Option<Xts>,
    unsynced: BTreeSet<FileId>,
}

impl<'a> BlockWriter<'a> {
    pub(super) fn new(heap: &'a Heap, allocator: &'a mut Allocator) -> BlockWriter<'a> {
        let cipher = heap.key.as_ref().map(BlockKey::encryptor);
        BlockWriter { heap, allocator, cipher, unsynced: BTreeSet::new() }
    }

    /// Allocates an address for `block`, and writes it there.
    pub(super) fn put(&mut self, disk: &mut impl Disk, block: &[u8]) -> Result<Address, DiskError> {
        let address = self.allocator.allocate();
        let mut encrypted: Block;
        let block = match &mut self.cipher {
            None => block,
            Some(cipher) => {
                encrypted = block.try_into().expect("the block is whole");
                cipher.apply(address.0.into(), block.len(), &mut encrypted);
                &encrypted
            }
        };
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
