//! Allocates the blocks of the heaps.
//!
//! There is no compaction, so a block is never moved. New blocks fill gaps, and a heap grows only
//! while it has little free space. Each gap costs a request to the disk, so a gap of one block is left
//! to grow for as long as there are longer ones.
//!
//! Only a checkpoint allocates and frees, so the bitmaps are changed in place. Blocks that a
//! checkpoint frees are not reused until the next, because the previous one still refers to them.
//!
//! A free block is **spare** for as long as it takes space in the file system. While the disk is short
//! of space none is kept so, and each checkpoint gives back as many blocks as it has taken.

use std::collections::BTreeSet;

use twinsite_protocol::types::extent::BLOCK;

use super::bitmap::Bitmap;
use super::heap::{Address, Heap, HeapKind, Hole};
use super::mask::Mask;
use super::max_tree::MaxTree;
use super::root::Root;
use super::usage::FEW_HOLES;
use crate::disk::{Disk, DiskError, FileId};

/// A small heap may keep as many blocks free as it has in use, up to this many.
const SPARE_BLOCKS: u64 = (2 << 30) / BLOCK;

/// A large heap may keep one block free for this many in use.
const SPARE_SHARE: u64 = 8;

/// Single blocks are filled too if the best segment's longer gaps save fewer requests than this.
/// Each visit to a segment is a step in the map's log.
const SAVED_REQUESTS_MIN: u32 = 8;

/// Why a block is no longer needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// The block was overwritten. Its space is kept, because it will soon be reused.
    Rewritten,
    /// The block was deleted, so its space is returned to the file system.
    Dropped,
}

/// The allocators of both heaps.
pub(crate) struct Space {
    pub(super) data: Allocator,
    pub(super) index: Allocator,
}

pub(super) struct Allocator {
    bitmap: Bitmap,
    /// The number of blocks in use.
    live: u64,
    /// The [`worth`] of each segment.
    room: MaxTree,
    /// The segments that rewriting has emptied. Their space is returned when data is next deleted.
    emptied: BTreeSet<usize>,
    /// The segments whose free space should go back to the file system.
    to_punch: BTreeSet<usize>,
    /// About how many spare blocks each segment has. A start knows only which segments may have one.
    spare: MaxTree,
    /// How many of the blocks that the last checkpoint took from a short disk are still to be made up for.
    owed: u64,
    changes: Changes,
}

/// What the latest checkpoint has done to a bitmap.
#[derive(Default)]
pub(super) struct Changes {
    /// The blocks that were allocated, by segment.
    pub(super) taken: Vec<(usize, Mask)>,
    pub(super) freed: Vec<(Address, Cause)>,
    /// The blocks of the last segment in `taken` that have not been handed out yet.
    left: Mask,
    /// How many more free blocks the heap has than it may keep spare.
    excess: u64,
    is_committed: bool,
}

impl Space {
    pub(super) fn of(&self, kind: HeapKind) -> &Allocator {
        match kind {
            HeapKind::Data => &self.data,
            HeapKind::Index => &self.index,
        }
    }

    /// Starts a checkpoint's changes, having undone any that were not committed.
    pub(super) fn begin(&mut self) {
        self.data.begin();
        self.index.begin();
    }

    pub(super) fn commit(&mut self, is_short: bool) {
        self.data.commit(is_short);
        self.index.commit(is_short);
    }

    /// How many segments have space to return to the file system.
    pub(super) fn holes(&self) -> usize {
        self.data.to_punch.len() + self.index.to_punch.len()
    }

    /// The free blocks in those segments, or in the first few of each heap.
    pub(super) fn hole_blocks(&self) -> u64 {
        let blocks = |it: &Allocator| -> u32 {
            it.to_punch.iter().take(FEW_HOLES).map(|segment| it.free_in(*segment).count()).sum()
        };
        (blocks(&self.data) + blocks(&self.index)).into()
    }

    pub(super) fn has_spare_blocks(&self) -> bool {
        self.data.most_spare().or(self.index.most_spare()).is_some()
    }

    pub(super) fn owes_holes(&self) -> bool {
        self.data.owes_holes() || self.index.owes_holes()
    }

    pub(super) fn take_hole(&mut self, root: &Root, is_short: bool) -> Option<Hole> {
        let urgency = |it: &Allocator| {
            (it.owes_holes(), !it.to_punch.is_empty(), it.most_spare().map(|(_, blocks)| blocks))
        };
        match urgency(&self.data) >= urgency(&self.index) {
            true => self.data.take_hole(&root.data, is_short),
            false => self.index.take_hole(&root.index, is_short),
        }
    }

    /// Cuts off what a checkpoint that never ended has added to the heaps' files.
    pub(super) fn cut_files(&self, root: &Root, disk: &mut impl Disk) -> Result<(), DiskError> {
        for (heap, Allocator { bitmap, .. }) in
            [(&root.data, &self.data), (&root.index, &self.index)]
        {
            let (file, end) = heap.locate(bitmap.address(bitmap.used.len(), 0));
            [file].into_iter().chain(file.copy()).try_for_each(|it| disk.shorten(it, end))?;
        }
        Ok(())
    }

    /// The files that are missing or end too soon, each with the offset of its last block in use.
    pub(crate) fn short_files(
        &self,
        root: &Root,
        disk: &mut impl Disk,
    ) -> Result<Vec<(FileId, u64)>, DiskError> {
        let mut short = Vec::new();
        for (heap, allocator) in [(&root.data, &self.data), (&root.index, &self.index)] {
            for (file, last) in allocator.bitmap.last_blocks().map(|last| heap.locate(last)) {
                // A recovery that was killed may have extended the file without making that durable.
                disk.sync(file)?;
                if disk.size(file)?.unwrap_or(0) < last + BLOCK {
                    short.push((file, last));
                }
            }
        }
        Ok(short)
    }
}

/// Ranks segments by the requests that their gaps save by being long, and then by their `free` blocks.
fn worth(free: Mask) -> u16 {
    (free.followers().count() << 8 | free.count().min(255)) as u16
}

fn to_fill(free: Mask) -> Mask {
    if free.followers().count() >= SAVED_REQUESTS_MIN { free.without_singles() } else { free }
}

impl Allocator {
    /// The bitmap must be valid.
    pub(super) fn new(bitmap: Bitmap) -> Allocator {
        let (mut live, mut room, mut to_punch) = (0, MaxTree::default(), BTreeSet::new());
        let mut spare = MaxTree::default();
        for (segment, used) in bitmap.used.iter().enumerate() {
            live += u64::from(used.count());
            room.set(segment, worth(bitmap.whole_segment() - *used));
            spare.set(segment, (*used != bitmap.whole_segment()).into());
            // A crash may have kept this space from being returned.
            to_punch.extend(used.is_empty().then_some(segment));
        }
        let (emptied, changes) = Default::default();
        Allocator { bitmap, live, room, emptied, to_punch, spare, owed: 0, changes }
    }

    pub(super) fn bitmap(&self) -> &Bitmap {
        &self.bitmap
    }

    pub(super) fn changes(&self) -> &Changes {
        &self.changes
    }

    pub(super) fn to_punch(&self) -> &BTreeSet<usize> {
        &self.to_punch
    }

    /// Has the free space of these segments returned to the file system.
    pub(super) fn punch_later(&mut self, is_due: impl Fn(usize) -> bool) {
        self.to_punch.extend((0..self.bitmap.used.len()).filter(|segment| is_due(*segment)));
    }

    pub(super) fn allocate(&mut self) -> Address {
        if self.changes.left.is_empty() {
            let segment = self.next_segment();
            let free = to_fill(self.free_in(segment));
            self.set(segment, self.bitmap.used[segment] | free);
            self.changes.excess = self.changes.excess.saturating_sub(free.count().into());
            self.changes.taken.push((segment, free));
            self.changes.left = free;
        }
        let Changes { taken, left, .. } = &mut self.changes;
        let block = left.first().expect("the segment has room");
        *left = *left - Mask::single(block);
        self.bitmap.address(taken[taken.len() - 1].0, block)
    }

    /// The block stays in use until the commit.
    pub(super) fn free(&mut self, address: Address, cause: Cause) {
        self.changes.freed.push((address, cause));
    }

    /// Takes back the frees of these blocks.
    pub(super) fn keep(&mut self, kept: &BTreeSet<Address>) {
        self.changes.freed.retain(|(address, _)| !kept.contains(address));
    }

    fn begin(&mut self) {
        let last = std::mem::take(&mut self.changes);
        if !last.is_committed {
            last.taken.into_iter().for_each(|(segment, blocks)| self.release(segment, blocks));
        }
        let spare = self.bitmap.used.len() as u64 * self.bitmap.shape.segment_blocks - self.live;
        let allowed = self.live.min(SPARE_BLOCKS).max(self.live / SPARE_SHARE);
        self.changes.excess = spare.saturating_sub(allowed);
    }

    fn commit(&mut self, is_short: bool) {
        let mut changes = std::mem::take(&mut self.changes);
        if let Some((segment, blocks)) = changes.taken.last_mut() {
            *blocks = *blocks - changes.left;
            self.release(*segment, changes.left);
        }
        self.owed = 0;
        for (segment, blocks) in &changes.taken {
            self.add_spare(*segment, 0);
            self.owed += u64::from(is_short) * u64::from(blocks.count());
        }
        changes.freed.retain(|(address, _)| self.bitmap.is_used(*address));
        for (address, cause) in &changes.freed {
            let (segment, block) = self.bitmap.segment_of(*address);
            self.release(segment, block);
            self.add_spare(segment, 1);
            if *cause == Cause::Dropped || is_short {
                self.to_punch.insert(segment);
            } else if self.bitmap.used[segment].is_empty() {
                self.emptied.insert(segment);
            }
        }
        if changes.freed.iter().any(|(_, cause)| *cause == Cause::Dropped) {
            self.to_punch.extend(std::mem::take(&mut self.emptied));
        }
        self.changes = Changes { is_committed: true, ..changes };
    }

    /// No more blocks are spare than are free.
    fn add_spare(&mut self, segment: usize, blocks: u16) {
        let free = self.free_in(segment).count() as u16;
        self.spare.set(segment, free.min(self.spare.get(segment) + blocks));
    }

    fn most_spare(&self) -> Option<(usize, u16)> {
        self.spare.max().filter(|(_, blocks)| *blocks > 0)
    }

    fn owes_holes(&self) -> bool {
        self.owed > 0 && !self.to_punch.is_empty()
    }

    fn take_hole(&mut self, heap: &Heap, is_short: bool) -> Option<Hole> {
        let due = self.to_punch.pop_first();
        let segment = due.or_else(|| Some(self.most_spare().filter(|_| is_short)?.0))?;
        self.owed = self.owed.saturating_sub(self.spare.get(segment).into());
        self.spare.set(segment, 0);
        Some(heap.hole(segment as u64, self.free_in(segment)))
    }

    /// Short gaps are slow to fill, so they are used only to keep the heap from growing too much.
    fn next_segment(&mut self) -> usize {
        let roomy = (self.bitmap.shape.segment_blocks * 7).div_ceil(8);
        let needed = if self.changes.excess > 0 { 1 } else { roomy };
        let has_room = |it: &(usize, _)| u64::from(self.free_in(it.0).count()) >= needed;
        let Some((best, _)) = self.room.max().filter(has_room) else {
            self.bitmap.used.push(Mask::default());
            self.spare.set(self.bitmap.used.len() - 1, 0);
            return self.bitmap.used.len() - 1;
        };
        self.emptied.remove(&best);
        best
    }

    fn free_in(&self, segment: usize) -> Mask {
        self.bitmap.whole_segment() - self.bitmap.used[segment]
    }

    fn release(&mut self, segment: usize, blocks: Mask) {
        self.set(segment, self.bitmap.used[segment] - blocks);
    }

    fn set(&mut self, segment: usize, blocks: Mask) {
        let before = std::mem::replace(&mut self.bitmap.used[segment], blocks);
        self.live = self.live + u64::from(blocks.count()) - u64::from(before.count());
        self.room.set(segment, worth(self.free_in(segment)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Geometry, checksum};

    #[test]
    fn a_heap_that_is_rewritten_at_random_fills_its_longer_gaps() {
        const LIVE: u64 = 4 * SPARE_BLOCKS;
        const CHECKPOINT: u64 = LIVE / 128;
        let mut heap = Allocator::new(Bitmap::new(HeapKind::Data, Geometry::PRODUCTION.store));
        let mut places = Vec::from_iter((0..LIVE).map(|_| heap.allocate()));
        let (mut requests, mut last) = (0, Address(0));
        for write in 0..LIVE {
            if write.is_multiple_of(CHECKPOINT) {
                heap.commit(false);
                heap.begin();
                requests = 0;
            }
            let (block, new) =
                (checksum::of_bytes(0, &write.to_le_bytes()) % LIVE, heap.allocate());
            heap.free(std::mem::replace(&mut places[block as usize], new), Cause::Rewritten);
            requests += u64::from(new.0 != std::mem::replace(&mut last, new).0 + 1);
        }
        heap.commit(false);
        assert!(heap.live == LIVE && heap.bitmap.holds_once_each(places.into_iter()));
        assert!(heap.bitmap.used.len() as u64 * 256 <= LIVE + SPARE_BLOCKS + 2 * CHECKPOINT);
        // Filling every gap of a segment takes 62.
        assert!(100 * requests / CHECKPOINT <= 56, "{}", 100 * requests / CHECKPOINT);
    }
}
