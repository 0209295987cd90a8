//! Lets the data of large writes reach the disk once. See `journal/large-writes-once.md`.
//!
//! While such writes stream in, each checkpoint **lends** the journal some empty segments of the data heap.
//! A batch with much of that data **places** it there, and keeps only its addresses in the ring. The next
//! checkpoint **adopts** the blocks that it would otherwise write.
//!
//! No loan is saved. In every checkpoint a lent block is free until it has been adopted, and the allocator
//! merely leaves its segment alone until the journal has returned that. Recovery reads the data back into
//! its batch, and treats the segments that it read as lent.

use std::collections::BTreeMap;

use bytes::Bytes;
use twinsite_protocol::types::extent::BLOCK;

/// Data that is durable in consecutive blocks of one lent segment.
#[derive(Clone)]
pub(crate) struct Placed {
    pub(crate) data: Bytes,
    pub(crate) address: u64,
}

/// What the journal tells a checkpoint that begins.
#[derive(Default)]
pub(crate) struct Settlement {
    /// By where the data is in memory, which it keeps any other data from being. Those places are only
    /// looked up, so nothing on the disk depends on them.
    placed: BTreeMap<usize, Placed>,
    /// The segments that no replay from this checkpoint needs.
    pub(crate) returned: Vec<usize>,
    /// How many more segments the journal asks for.
    pub(crate) wanted: usize,
}

impl Settlement {
    pub(crate) fn new(placed: impl IntoIterator<Item = Placed>, returned: Vec<usize>, wanted: usize) -> Settlement {
        let placed = placed.into_iter().map(|it| (it.data.as_ptr().addr(), it)).collect();
        Settlement { placed, returned, wanted }
    }

    pub(crate) fn placed_bytes(&self) -> u64 {
        self.placed.values().map(|it| it.data.len() as u64).sum()
    }

    /// The address at which this very block has been placed.
    pub(crate) fn address_of(&self, block: &[u8]) -> Option<u64> {
        let (start, placed) = self.placed.range(..=block.as_ptr().addr()).next_back()?;
        let offset = (block.as_ptr().addr() - start) as u64;
        (offset < placed.data.len() as u64 && offset.is_multiple_of(BLOCK))
            .then(|| placed.address + offset / BLOCK)
    }
}
