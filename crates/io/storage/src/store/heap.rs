//! Allocates blocks in a series of large files. The store has one heap for data and one for its
//! index.
//!
//! There is no compaction, so a block is never moved. A heap is divided into **segments**, and new
//! blocks fill the gaps of the emptiest ones. The heap grows only while it has little free space.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;

use super::mask::Mask;
use super::worn::WornPages;
use crate::disk::{Disk, DiskError, FileId, ReadDisk};
use crate::geometry::Shape;

/// A small heap may keep as many blocks free as it has in use, up to this many.
const SPARE_BLOCKS: u64 = (2 << 30) / BLOCK;

/// A large heap may keep one block free for this many in use.
const SPARE_SHARE: u64 = 8;

/// The longest single write, in bytes.
const RUN_MAX: usize = 64 << 10;

/// How many reads a checkpoint has in flight. Few of a large store's blocks are cached, and with
/// one read at a time the checkpoint could not keep up with the journal.
pub(super) const READS_AT_ONCE: usize = 32;

/// The number of a block in a heap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Address(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum HeapKind {
    Data,
    Index,
}

/// The segments whose free space should go back to the file system.
pub(super) type SegmentsToPunch = BTreeSet<(HeapKind, u64)>;

/// The allocation bitmap of the data files or the index files.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Heap {
    kind: HeapKind,
    pub(super) shape: Shape,
    /// The blocks in use, for each segment.
    pub(super) used: Vec<Mask>,
    #[serde(skip)]
    pub(super) worn: WornPages,
}

/// The free blocks of one segment, whose space can be returned to the file system.
pub struct Hole {
    file: FileId,
    offset: u64,
    blocks: Mask,
}

impl Hole {
    pub fn punch(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        for file in [self.file].into_iter().chain(self.file.copy()) {
            for run in self.blocks.runs() {
                disk.punch(file, self.offset + run.start * BLOCK, (run.end - run.start) * BLOCK)?;
            }
        }
        Ok(())
    }
}

impl Heap {
    pub(super) fn new(kind: HeapKind, shape: Shape) -> Heap {
        Heap { kind, shape, used: Vec::new(), worn: WornPages::default() }
    }

    /// The file that holds a block, and where.
    pub(super) fn locate(&self, Address(block): Address) -> (FileId, u64) {
        let file_blocks = self.shape.file_blocks();
        let number = (block / file_blocks) as u32;
        let file = match self.kind {
            HeapKind::Data => FileId::Data(number),
            HeapKind::Index => FileId::Index(number),
        };
        (file, block % file_blocks * BLOCK)
    }

    pub(super) fn prefetch(&self, disk: &mut impl ReadDisk, address: Address) {
        let (file, offset) = self.locate(address);
        disk.prefetch(file, offset);
    }

    /// Whether two blocks can be read or written together.
    pub(super) fn adjoin(&self, one: Address, next: Address) -> bool {
        one.0.checked_add(1) == Some(next.0) && !next.0.is_multiple_of(self.shape.file_blocks())
    }

    pub(super) fn hole(&self, segment: u64) -> Hole {
        let (file, offset) = self.locate(Address(segment * self.shape.segment_blocks));
        Hole { file, offset, blocks: self.free_in(segment) }
    }

    pub(super) fn empty_segments(&self) -> impl Iterator<Item = (HeapKind, u64)> {
        (0..).zip(&self.used).filter(|(_, used)| used.is_empty()).map(|(at, _)| (self.kind, at))
    }

    /// For each file that has a block in use, the offset of the last such block.
    pub(super) fn last_blocks(&self) -> impl Iterator<Item = (FileId, u64)> {
        let per_file = self.shape.segments_per_file as usize;
        self.used.chunks(per_file).enumerate().filter_map(move |(file, segments)| {
            let last = segments.iter().rposition(|used| !used.is_empty())?;
            let first_block = (file * per_file + last) as u64 * self.shape.segment_blocks;
            Some(self.locate(Address(first_block + segments[last].runs().last()?.end - 1)))
        })
    }

    pub(super) fn is_valid(&self, kind: HeapKind) -> bool {
        let whole = || Mask::of(0..self.shape.segment_blocks);
        self.kind == kind
            && self.shape.is_valid()
            && self.used.iter().all(|used| (*used - whole()).is_empty())
    }

    /// Whether these blocks are in use, and all different.
    pub(super) fn holds_once_each(&self, mut blocks: impl Iterator<Item = Address>) -> bool {
        let (mut unclaimed, size) = (self.used.clone(), self.shape.segment_blocks);
        blocks.all(|Address(block)| {
            let claim = Mask::of(block % size..block % size + 1);
            let left = unclaimed.get_mut((block / size) as usize);
            left.is_some_and(|left| std::mem::replace(left, *left - claim) != *left)
        })
    }

    pub(super) fn is_used(&self, Address(block): Address) -> bool {
        let size = self.shape.segment_blocks;
        let used = self.used.get((block / size) as usize);
        used.is_some_and(|used| (Mask::of(block % size..block % size + 1) - *used).is_empty())
    }

    /// Marks a block as free, and returns whether it was in use.
    pub(super) fn release(&mut self, address: Address) -> bool {
        let (was_used, size) = (self.is_used(address), self.shape.segment_blocks);
        if was_used {
            let (used, block) = (&mut self.used[(address.0 / size) as usize], address.0 % size);
            *used = *used - Mask::of(block..block + 1);
        }
        was_used
    }

    /// The blocks in use.
    pub(super) fn addresses(&self) -> impl Iterator<Item = Address> {
        let starts = (0..).step_by(self.shape.segment_blocks as usize);
        let blocks =
            |(start, used): (u64, &Mask)| used.runs().flatten().map(move |it| Address(start + it));
        starts.zip(&self.used).flat_map(blocks)
    }

    fn free_in(&self, segment: u64) -> Mask {
        Mask::of(0..self.shape.segment_blocks) - self.used[segment as usize]
    }
}

/// Why a block is no longer needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// The block was overwritten. Its space is kept, because it will soon be reused.
    Rewritten,
    /// The block was deleted, so its space is returned to the file system.
    Dropped,
}

/// Allocates and writes one checkpoint's blocks in a heap. Blocks that this checkpoint frees are
/// not reused until the next, because the previous checkpoint still refers to them.
pub(super) struct BlockWriter {
    pub(super) heap: Heap,
    /// The segments that had room, the emptiest last.
    candidates: Vec<u64>,
    /// How many more free blocks the heap has than it may keep spare.
    excess: u64,
    segment: u64,
    room: Mask,
    /// Adjacent blocks that have not been written yet. `ends` holds their first and last addresses.
    run: Vec<u8>,
    ends: Option<(Address, Address)>,
    unsynced: BTreeSet<FileId>,
    freed: Vec<(Address, Cause)>,
}

impl BlockWriter {
    pub(super) fn new(heap: Heap) -> BlockWriter {
        // There may be millions of segments, so they are ordered with a bucket sort.
        let (mut by_room, mut live) = (vec![Vec::new(); heap.shape.segment_blocks as usize], 0);
        for (segment, used) in heap.used.iter().enumerate().rev() {
            let count = u64::from(used.count());
            if let Some(bin) = (heap.shape.segment_blocks - count).checked_sub(1) {
                by_room[bin as usize].push(segment as u64);
            }
            live += count;
        }
        let candidates = by_room.concat();
        let spare = heap.used.len() as u64 * heap.shape.segment_blocks - live;
        BlockWriter {
            excess: spare.saturating_sub(live.min(SPARE_BLOCKS).max(live / SPARE_SHARE)),
            heap,
            candidates,
            segment: 0,
            room: Mask::default(),
            run: Vec::new(),
            ends: None,
            unsynced: BTreeSet::new(),
            freed: Vec::new(),
        }
    }

    /// Allocates an address for `block` and buffers the write. It can be read after
    /// [`drain`](BlockWriter::drain).
    pub(super) fn put(&mut self, disk: &mut impl Disk, block: &[u8]) -> Result<Address, DiskError> {
        let address = self.allocate();
        let continues = self.ends.is_some_and(|(_, last)| self.heap.adjoin(last, address));
        if !continues || self.run.len() >= RUN_MAX {
            self.drain(disk)?;
        }
        self.ends = Some((self.ends.map_or(address, |(first, _)| first), address));
        self.run.extend_from_slice(block);
        Ok(address)
    }

    pub(super) fn free(&mut self, address: Address, cause: Cause) {
        self.freed.push((address, cause));
    }

    /// Takes back the frees of these blocks.
    pub(super) fn spare(&mut self, kept: &BTreeSet<Address>) {
        self.freed.retain(|(address, _)| !kept.contains(address));
    }

    pub(super) fn drain(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        let Some((first, _)) = self.ends.take() else { return Ok(()) };
        let (file, offset) = self.heap.locate(first);
        for file in [file].into_iter().chain(file.copy()) {
            self.unsynced.insert(file);
            disk.write_at(file, offset, &self.run)?;
        }
        self.run.clear();
        Ok(())
    }

    /// Syncs the written blocks, applies the frees, and returns the new root's heap.
    pub(super) fn finish(
        mut self,
        disk: &mut impl Disk,
        to_punch: &mut SegmentsToPunch,
    ) -> Result<Heap, DiskError> {
        self.drain(disk)?;
        self.unsynced.iter().try_for_each(|file| disk.sync(*file))?;
        let BlockWriter { mut heap, freed, .. } = self;
        let mut shrank = false;
        for (Address(block), cause) in freed {
            let (segment, block) =
                (block / heap.shape.segment_blocks, block % heap.shape.segment_blocks);
            let Some(used) = heap.used.get_mut(segment as usize) else { continue };
            *used = *used - Mask::of(block..block + 1);
            if cause == Cause::Dropped {
                to_punch.insert((heap.kind, segment));
                shrank = true;
            }
        }
        if shrank {
            to_punch.extend(heap.empty_segments());
        }
        Ok(heap)
    }

    pub(super) fn allocate(&mut self) -> Address {
        if self.room.is_empty() {
            self.segment = self.next_segment();
            self.room = self.heap.free_in(self.segment);
            self.excess = self.excess.saturating_sub(self.room.count().into());
        }
        let block = self.room.first().expect("the segment has room");
        let taken = Mask::of(block..block + 1);
        self.room = self.room - taken;
        let used = &mut self.heap.used[self.segment as usize];
        *used = *used | taken;
        Address(self.segment * self.heap.shape.segment_blocks + block)
    }

    /// Short gaps are slow to fill, so they are used only to keep the heap from growing too much.
    fn next_segment(&mut self) -> u64 {
        let BlockWriter { heap, candidates, excess, .. } = self;
        let is_roomy =
            |at: u64| u64::from(heap.free_in(at).count()) * 8 >= heap.shape.segment_blocks * 7;
        candidates.pop_if(|emptiest| *excess > 0 || is_roomy(*emptiest)).unwrap_or_else(|| {
            heap.used.push(Mask::default());
            heap.used.len() as u64 - 1
        })
    }
}
