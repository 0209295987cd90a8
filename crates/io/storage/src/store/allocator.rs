//! Allocates the blocks of one heap.
//!
//! There is no compaction, so a block is never moved. New blocks fill the gaps of the emptiest
//! segments, and the heap grows only while it has little free space.
//!
//! Only a checkpoint allocates and frees, so the bitmap is changed in place. Blocks that a
//! checkpoint frees are not reused until the next, because the previous one still refers to them.

use std::collections::BTreeSet;

use twinsite_protocol::types::extent::BLOCK;

use super::heap::{Address, Heap, Hole};
use super::mask::Mask;
use super::max_tree::MaxTree;

/// A small heap may keep as many blocks free as it has in use, up to this many.
pub(super) const SPARE_BLOCKS: u64 = (2 << 30) / BLOCK;

/// A large heap may keep one block free for this many in use.
const SPARE_SHARE: u64 = 8;

/// Why a block is no longer needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// The block was overwritten. Its space is kept, because it will soon be reused.
    Rewritten,
    /// The block was deleted, so its space is returned to the file system.
    Dropped,
}

pub(super) struct Allocator {
    pub(super) heap: Heap,
    /// The blocks in use, for each segment.
    used: Vec<Mask>,
    /// The number of blocks in use.
    live: u64,
    /// The number of free blocks in each segment.
    room: MaxTree,
    /// The segments that rewriting has emptied. Their space is returned when data is next deleted.
    emptied: BTreeSet<u64>,
    /// The segments whose free space should go back to the file system.
    to_punch: BTreeSet<u64>,
    changes: Changes,
}

/// What the latest checkpoint has done to a bitmap.
#[derive(Default)]
pub(super) struct Changes {
    /// The blocks that were allocated, by segment.
    pub(super) taken: Vec<(u64, Mask)>,
    pub(super) freed: Vec<(Address, Cause)>,
    /// The blocks of the last segment in `taken` that have not been handed out yet.
    left: Mask,
    /// How many more free blocks the heap has than it may keep spare.
    excess: u64,
}

impl Allocator {
    /// The masks in `used` must lie within a segment.
    pub(super) fn new(heap: Heap, used: Vec<Mask>) -> Allocator {
        let (mut live, mut room, mut to_punch) = (0, MaxTree::default(), BTreeSet::new());
        for (segment, blocks) in used.iter().enumerate() {
            live += u64::from(blocks.count());
            room.set(segment, (heap.shape.segment_blocks as u32 - blocks.count()) as u16);
            // A crash may have kept this space from being returned.
            to_punch.extend(blocks.is_empty().then_some(segment as u64));
        }
        let (emptied, changes) = Default::default();
        Allocator { heap, used, live, room, emptied, to_punch, changes }
    }

    pub(super) fn used(&self) -> &[Mask] {
        &self.used
    }

    pub(super) fn live(&self) -> u64 {
        self.live
    }

    pub(super) fn changes(&self) -> &Changes {
        &self.changes
    }

    /// Starts a checkpoint's changes, which must end in a commit or an abort. Up to `overwritten`
    /// of the blocks in use only wait to be freed, and they take up to half of the spare space.
    pub(super) fn begin(&mut self, overwritten: u64) {
        let spare = self.used.len() as u64 * self.heap.shape.segment_blocks - self.live;
        let allowed = self.live.min(SPARE_BLOCKS).max(self.live / SPARE_SHARE);
        let allowed = allowed - overwritten.min(allowed / 2);
        self.changes = Changes { excess: spare.saturating_sub(allowed), ..Changes::default() };
    }

    pub(super) fn allocate(&mut self) -> Address {
        if self.changes.left.is_empty() {
            let segment = self.next_segment();
            let free = self.free_in(segment);
            self.set(segment, self.heap.whole_segment());
            self.changes.excess = self.changes.excess.saturating_sub(free.count().into());
            self.changes.taken.push((segment, free));
            self.changes.left = free;
        }
        let Changes { taken, left, .. } = &mut self.changes;
        let block = left.first().expect("the segment has room");
        *left = *left - Mask::single(block);
        self.heap.address(taken[taken.len() - 1].0, block)
    }

    /// The block stays in use until the commit.
    pub(super) fn free(&mut self, address: Address, cause: Cause) {
        self.changes.freed.push((address, cause));
    }

    pub(super) fn abort(&mut self) {
        for (segment, blocks) in std::mem::take(&mut self.changes).taken {
            self.release(segment, blocks);
        }
    }

    pub(super) fn commit(&mut self) {
        let mut changes = std::mem::take(&mut self.changes);
        if let Some((segment, blocks)) = changes.taken.last_mut() {
            *blocks = *blocks - changes.left;
            self.release(*segment, changes.left);
        }
        let (heap, segments) = (self.heap, self.used.len() as u64);
        changes.freed.retain(|(address, _)| heap.segment_of(*address).0 < segments);
        for (address, cause) in &changes.freed {
            let (segment, block) = heap.segment_of(*address);
            self.release(segment, block);
            if *cause == Cause::Dropped {
                self.to_punch.insert(segment);
            } else if self.used[segment as usize].is_empty() {
                self.emptied.insert(segment);
            }
        }
        if changes.freed.iter().any(|(_, cause)| *cause == Cause::Dropped) {
            self.to_punch.extend(std::mem::take(&mut self.emptied));
        }
        self.changes = changes;
    }

    pub(super) fn has_holes(&self) -> bool {
        !self.to_punch.is_empty()
    }

    pub(super) fn take_hole(&mut self) -> Option<Hole> {
        let segment = self.to_punch.pop_first()?;
        Some(self.heap.hole(segment, self.free_in(segment)))
    }

    /// The last block in use of each file that has one.
    pub(super) fn last_blocks(&self) -> impl Iterator<Item = Address> {
        let per_file = self.heap.shape.segments_per_file as usize;
        self.used.chunks(per_file).enumerate().filter_map(move |(file, segments)| {
            let last = segments.iter().rposition(|used| !used.is_empty())?;
            let block = segments[last].runs().last()?.end - 1;
            Some(self.heap.address((file * per_file + last) as u64, block))
        })
    }

    /// Short gaps are slow to fill, so they are used only to keep the heap from growing too much.
    fn next_segment(&mut self) -> u64 {
        let roomy = (self.heap.shape.segment_blocks * 7).div_ceil(8);
        let needed = if self.changes.excess > 0 { 1 } else { roomy };
        match self.room.max().filter(|(_, room)| u64::from(*room) >= needed) {
            Some((emptiest, _)) => {
                self.emptied.remove(&(emptiest as u64));
                emptiest as u64
            }
            None => {
                self.used.push(Mask::default());
                self.used.len() as u64 - 1
            }
        }
    }

    fn free_in(&self, segment: u64) -> Mask {
        self.heap.whole_segment() - self.used[segment as usize]
    }

    fn release(&mut self, segment: u64, blocks: Mask) {
        self.set(segment, self.used[segment as usize] - blocks);
    }

    fn set(&mut self, segment: u64, blocks: Mask) {
        let before = std::mem::replace(&mut self.used[segment as usize], blocks);
        self.live = self.live + u64::from(blocks.count()) - u64::from(before.count());
        let room = self.heap.shape.segment_blocks as u32 - blocks.count();
        self.room.set(segment as usize, room as u16);
    }
}
