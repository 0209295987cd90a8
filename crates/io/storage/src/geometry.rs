//! The sizes of things on disk.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::{BLOCK, Piece, SECTOR};

/// The sizes of the journal and the store. The journal's may change at any start, while the store's
/// are fixed when a folder is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// The size of the ring. Any size works with records of any length, but a small one is slow.
    /// It also bounds the writes and the index entries that the store holds in memory.
    pub journal_bytes: u64,
    /// Batches start at multiples of this many bytes, so that none shares a physical sector with
    /// another.
    pub journal_align: u64,
    /// A batch takes no further record once it is this long.
    pub batch_bytes: u64,
    pub store: Shape,
}

/// The store's sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The blocks in a segment, the unit in which a heap looks for room. At most 256.
    pub segment_blocks: u64,
    pub segments_per_file: u32,
    /// The entries in a page of the index. At most 256.
    pub leaf_entries: usize,
    /// The size of a zone in blocks. An index page never spans two zones, which bounds the range
    /// that is lost if the page is damaged.
    pub zone_blocks: u64,
    /// How many index entries one checkpoint merges into lower layers, beyond those that it adds.
    pub fold_entries: u64,
    /// How many dropped leaves one checkpoint frees.
    pub free_leaves: usize,
}

impl Geometry {
    /// Segments of 1 MiB in files of 1 TiB, and zones of 1 GiB.
    pub const PRODUCTION: Geometry = Geometry {
        journal_bytes: 512 << 20,
        journal_align: 4096,
        batch_bytes: 1 << 20,
        store: Shape {
            segment_blocks: 256,
            segments_per_file: 1 << 20,
            leaf_entries: 256,
            zone_blocks: 1 << 18,
            fold_entries: 1 << 15,
            free_leaves: 1 << 10,
        },
    };

    /// Small enough that a short simulation crosses every kind of boundary many times.
    pub const TINY: Geometry = Geometry {
        journal_bytes: 64 << 10,
        journal_align: SECTOR,
        batch_bytes: 16 << 10,
        store: Shape {
            segment_blocks: 4,
            segments_per_file: 5,
            leaf_entries: 3,
            zone_blocks: 8,
            fold_entries: 3,
            free_leaves: 2,
        },
    };

    /// The same with a ring of about `bytes`.
    pub fn with_journal_bytes(self, bytes: u64) -> Geometry {
        Geometry { journal_bytes: (bytes / self.journal_align).max(4) * self.journal_align, ..self }
    }

    /// The journal space, in bytes, that a write is charged in addition to its length. It accounts
    /// for checkpoint and replay work that the length does not show. A write with no payload still
    /// rewrites an index page, and each partly covered block must be read and rewritten.
    ///
    /// Each 512 blocks that it adds to a dirty map also replace a bitmap of up to 64 blocks, which the
    /// next checkpoint saves. Without a charge, a few thousand trims could make that save the whole map.
    pub(crate) fn replay_cost(&self, write: &Piece) -> u64 {
        let (extent, unit) = (write.extent(), BLOCK.min(self.journal_bytes / 128));
        let whole = (extent.end() / BLOCK).saturating_sub(extent.offset.div_ceil(BLOCK));
        let partial = extent.blocks().end - extent.blocks().start - whole;
        let unpaid = if write.payload() == 0 { 1 + whole.min(512) / 8 } else { 0 };
        unit * (3 * partial + unpaid)
    }

    /// The most index entries that wait in memory, besides the last checkpoint's: an eighth of a page
    /// for each block of the ring. That also bounds what a checkpoint copies of them for each write.
    pub(crate) fn buffered_entries(&self) -> usize {
        (self.journal_bytes / BLOCK) as usize * self.store.leaf_entries / 8
    }

    pub(crate) fn is_valid(&self) -> bool {
        (SECTOR..=1 << 20).contains(&self.journal_align)
            && self.journal_align.is_multiple_of(SECTOR)
            && self.journal_bytes > 0
            && self.journal_bytes.is_multiple_of(self.journal_align)
            && self.batch_bytes > 0
            && self.store.is_valid()
    }
}

impl Shape {
    pub(crate) fn is_valid(&self) -> bool {
        (1..=256).contains(&self.segment_blocks)
            && self.segments_per_file > 0
            && (1..=256).contains(&self.leaf_entries)
            && (1..=1 << 24).contains(&self.zone_blocks)
            && (1..=1 << 32).contains(&self.fold_entries)
            && self.free_leaves > 0
    }

    pub(crate) fn file_blocks(&self) -> u64 {
        self.segment_blocks * u64::from(self.segments_per_file)
    }

    /// The bytes that the entries of a full page take.
    pub(crate) fn page_bytes(&self) -> usize {
        size_of::<u128>() * self.leaf_entries
    }

    /// The longest part of the durable state that is saved in the checkpoint file itself: half a
    /// page of the index, which is 2 KiB in production.
    pub(crate) fn inline_part_bytes(&self) -> usize {
        self.page_bytes() / 2
    }

    /// The most pages that are kept in memory for hosts' reads. In production they take 16 MiB.
    pub(crate) fn cached_pages(&self) -> usize {
        8 * self.leaf_entries
    }

    /// The most leaves of a map that is saved in the checkpoint file itself.
    pub(crate) fn small_map_leaves(&self) -> usize {
        2 * self.leaf_entries
    }

    pub(crate) fn zone_of(&self, block: u64) -> Range<u64> {
        let start = block - block % self.zone_blocks;
        start..start + self.zone_blocks
    }
}
