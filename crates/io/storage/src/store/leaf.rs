//! The index on disk: pages that hold the address and checksum of each of a layer's blocks.
//!
//! Memory holds only a [`Leaf`] for each page, which includes the page's checksum. Every checksum
//! is thus stored in the parent of what it covers, as in ZFS, so a write that the disk dropped or
//! misplaced is detected like any other corruption.
//!
//! A page is the only record of which blocks in its range the layer has, and of their checksums.
//! Without it no other replica could show that its own blocks are current. Each page is therefore
//! stored twice. Once one copy is found damaged, the next checkpoint writes the page anew.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;

use super::block_writer::BlockWriter;
use super::heap::{Address, Heap, decrypt};
use super::layer::BLOCKS_MAX;
use crate::checksum;
use crate::disk::{Disk, DiskError, FileId, Patience, ReadDisk, salvage};

pub(super) type Block = [u8; BLOCK as usize];

const ENTRY_LEN: usize = 16;

/// The bit position of the address in an encoded entry. Below it are the lost sectors (8 bits), the
/// block's offset in the leaf (24) and the checksum. The remaining 40 bits address 4 PiB.
const ADDRESS_SHIFT: u32 = 32 + checksum::BLOCK_SUM_BITS;

/// An index entry, which maps a block of the volume to its address in the data heap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) block: u64,
    pub(super) address: Address,
    pub(super) sum: u64,
    /// A bit for each sector that was unreadable already when the block was written.
    pub(super) lost: u8,
}

/// The reference to one index page. All of the page's entries lie in one zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Leaf {
    first: u64,
    /// The distance in blocks from the first entry to the last.
    reach: u32,
    pub(super) entries: u16,
    /// Most pages that were written in format 12 have none.
    has_copy: bool,
    pub(super) page: Address,
    #[serde(with = "postcard::fixint::le")]
    sum: u64,
}

impl Leaf {
    pub(super) fn write(
        disk: &mut impl Disk,
        index: &mut BlockWriter,
        entries: &[Entry],
    ) -> Result<Leaf, DiskError> {
        let (first, last) = (entries[0].block, entries[entries.len() - 1].block);
        let mut page: Block = [0; _];
        for (entry, bytes) in entries.iter().zip(page.as_chunks_mut::<ENTRY_LEN>().0) {
            *bytes = entry.pack(first).to_le_bytes();
        }
        let address = index.put(disk, &page)?;
        Ok(Leaf {
            first,
            reach: (last - first) as u32,
            entries: entries.len() as u16,
            has_copy: true,
            page: address,
            sum: checksum::of_block(&page),
        })
    }

    pub(super) fn first(&self) -> u64 {
        self.first
    }

    /// A leaf with the same first block and no entries, which marks this leaf as removed in a
    /// chain.
    pub(super) fn emptied(&self) -> Leaf {
        Leaf { first: self.first, reach: 0, entries: 0, has_copy: false, page: Address(0), sum: 0 }
    }

    /// The range of blocks from the first entry to the last.
    pub(super) fn blocks(&self) -> Range<u64> {
        self.first..self.first.saturating_add(u64::from(self.reach) + 1)
    }

    /// Reads the page's entries. Returns `None` if every copy is damaged, in which case all its
    /// [`blocks`](Leaf::blocks) are lost.
    pub(super) fn read(
        &self,
        disk: &mut impl ReadDisk,
        index: &Heap,
        patience: Patience,
    ) -> Result<Option<Vec<Entry>>, DiskError> {
        let (file, offset) = index.locate(self.page);
        match (self.read_from(disk, index, file, offset, patience)?, file.copy()) {
            (None, Some(copy)) if self.has_copy => {
                let entries = self.read_from(disk, index, copy, offset, patience)?;
                Ok(entries.inspect(|_| index.worn.insert(self.page)))
            }
            (entries, _) => Ok(entries),
        }
    }

    /// Reads the second copy, which [`read`](Leaf::read) does only if the first is damaged.
    pub(super) fn check_copy(
        &self,
        disk: &mut impl ReadDisk,
        index: &Heap,
        patience: Patience,
    ) -> Result<(), DiskError> {
        let (file, offset) = index.locate(self.page);
        let copy = file.copy().expect("the index has a copy");
        if !self.has_copy || self.read_from(disk, index, copy, offset, patience)?.is_none() {
            index.worn.insert(self.page);
        }
        Ok(())
    }

    fn read_from(
        &self,
        disk: &mut impl ReadDisk,
        index: &Heap,
        file: FileId,
        offset: u64,
        patience: Patience,
    ) -> Result<Option<Vec<Entry>>, DiskError> {
        let mut page: Block = [0; _];
        if !salvage(disk, file, offset, &mut page, BLOCK as usize, patience)?.is_empty() {
            return Ok(None);
        }
        decrypt(index.key.as_ref(), self.page, &mut page);
        let encoded = page.as_chunks::<ENTRY_LEN>().0.iter().take(self.entries.into());
        let unpack = |bytes: &_| Entry::unpack(u128::from_le_bytes(*bytes), self.first);
        let entries: Vec<Entry> = encoded.map(unpack).collect();
        let ends = entries.first().zip(entries.last()).map(|(a, z)| a.block..z.block + 1);
        let intact = checksum::of_block(&page) == self.sum
            && ends == Some(self.blocks())
            && entries.is_sorted_by(|one, next| one.block < next.block);
        Ok(intact.then_some(entries))
    }
}

impl Entry {
    /// Whether a page could hold it.
    pub(super) fn is_valid(&self) -> bool {
        self.block < BLOCKS_MAX
            && self.address.0 >> (u128::BITS - ADDRESS_SHIFT) == 0
            && self.sum >> checksum::BLOCK_SUM_BITS == 0
    }

    /// Its form in a page or a buffer whose blocks are counted from `first`.
    pub(super) fn pack(&self, first: u64) -> u128 {
        assert!(self.address.0 >> (u128::BITS - ADDRESS_SHIFT) == 0, "the store is too large");
        u128::from(self.address.0) << ADDRESS_SHIFT
            | u128::from(self.sum) << 32
            | u128::from(self.block - first) << 8
            | u128::from(self.lost)
    }

    pub(super) fn unpack(word: u128, first: u64) -> Entry {
        Entry {
            block: first + u64::from(word as u32 >> 8),
            address: Address((word >> ADDRESS_SHIFT) as u64),
            sum: (word >> 32) as u64 & ((1 << checksum::BLOCK_SUM_BITS) - 1),
            lost: word as u8,
        }
    }
}
