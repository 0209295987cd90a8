//! Which blocks of a heap are in use.

use serde::{Deserialize, Serialize};

use super::heap::{Address, HeapKind};
use super::mask::Mask;
use crate::geometry::Shape;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Bitmap {
    pub(super) kind: HeapKind,
    pub(super) shape: Shape,
    /// The blocks in use, for each segment.
    pub(super) used: Vec<Mask>,
}

impl Bitmap {
    pub(super) fn new(kind: HeapKind, shape: Shape) -> Bitmap {
        Bitmap { kind, shape, used: Vec::new() }
    }

    pub(super) fn whole_segment(&self) -> Mask {
        Mask::of(0..self.shape.segment_blocks)
    }

    /// A block's segment, and its place in that.
    pub(super) fn segment_of(&self, Address(block): Address) -> (usize, Mask) {
        let size = self.shape.segment_blocks;
        ((block / size) as usize, Mask::single(block % size))
    }

    pub(super) fn address(&self, segment: usize, block: u64) -> Address {
        Address(segment as u64 * self.shape.segment_blocks + block)
    }

    pub(super) fn is_used(&self, address: Address) -> bool {
        let (segment, block) = self.segment_of(address);
        self.used.get(segment).is_some_and(|used| (block - *used).is_empty())
    }

    /// Marks a block as free, and returns whether it was in use.
    pub(super) fn release(&mut self, address: Address) -> bool {
        let (segment, block) = self.segment_of(address);
        let used = self.used.get_mut(segment);
        used.is_some_and(|used| std::mem::replace(used, *used - block) != *used)
    }

    /// The blocks in use.
    pub(super) fn addresses(&self) -> impl Iterator<Item = Address> {
        self.used.iter().enumerate().flat_map(move |(segment, used)| {
            used.runs().flatten().map(move |block| self.address(segment, block))
        })
    }

    /// The last block in use of each file that has one.
    pub(super) fn last_blocks(&self) -> impl Iterator<Item = Address> {
        let per_file = self.shape.segments_per_file as usize;
        self.used.chunks(per_file).enumerate().filter_map(move |(file, segments)| {
            let last = segments.iter().rposition(|used| !used.is_empty())?;
            Some(self.address(file * per_file + last, segments[last].runs().last()?.end - 1))
        })
    }

    /// Whether these blocks are in use, and all different.
    pub(super) fn holds_once_each(&self, mut blocks: impl Iterator<Item = Address>) -> bool {
        let mut unclaimed = self.clone();
        blocks.all(|block| unclaimed.release(block))
    }

    /// Its shape must be valid.
    pub(super) fn is_valid(&self, kind: HeapKind) -> bool {
        let whole = self.whole_segment();
        self.kind == kind && self.used.iter().all(|used| (*used - whole).is_empty())
    }
}
