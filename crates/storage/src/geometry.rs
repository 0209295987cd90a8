//! The sizes of things on disk.

use serde::{Deserialize, Serialize};
use twinsite_protocol::extent::SECTOR;

/// The journal's sizes may change at any start. The store's are fixed when a folder is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// The size of the ring. Any size works with records of any length, but a small one is slow.
    pub journal_bytes: u64,
    /// Batches start at multiples of this, so that none shares a physical sector with another.
    pub journal_align: u64,
    /// A batch takes no further record once it is this long.
    pub batch_bytes: u64,
    /// The blocks in a span, the unit in which the store hands out room. At most 256.
    pub span_blocks: u64,
    pub slots_per_file: u32,
}

impl Geometry {
    /// Spans of 1 MiB, in data files of 1 TiB.
    pub const PRODUCTION: Geometry = Geometry {
        journal_bytes: 512 << 20,
        journal_align: 4096,
        batch_bytes: 1 << 20,
        span_blocks: 256,
        slots_per_file: 1 << 20,
    };

    /// Small enough that a short simulation crosses every kind of boundary many times.
    pub const TINY: Geometry = Geometry {
        journal_bytes: 64 << 10,
        journal_align: SECTOR,
        batch_bytes: 16 << 10,
        span_blocks: 4,
        slots_per_file: 16,
    };

    /// The same with a ring of about `bytes`.
    pub fn with_journal_bytes(self, bytes: u64) -> Geometry {
        Geometry { journal_bytes: (bytes / self.journal_align).max(4) * self.journal_align, ..self }
    }

    pub(crate) fn is_valid(&self) -> bool {
        (SECTOR..=1 << 20).contains(&self.journal_align)
            && self.journal_align.is_multiple_of(SECTOR)
            && self.journal_bytes > 0
            && self.journal_bytes.is_multiple_of(self.journal_align)
            && self.batch_bytes > 0
            && (1..=256).contains(&self.span_blocks)
            && self.slots_per_file > 0
    }
}
