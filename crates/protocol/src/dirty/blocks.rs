//! The dirty blocks of an absent replica, separated into those that hold data and those that are
//! zeroed.
//!
//! Zeroed blocks take no space at the joiner and almost no bandwidth, so the space that a resync
//! needs and its progress are measured in data alone. A wrong kind cannot corrupt anything, because
//! every block is read from the store when it is sent.
//!
//! Lost blocks take no space either, and count as zeroed until they are repaired.

use serde::{Deserialize, Serialize};

use super::dirty_map::DirtyMap;
use super::writes::Writes;
use super::written_sectors::WrittenSectors;
use crate::mutants::{self, Mutant};
use crate::types::extent::{Content, Extent, Piece};
use crate::types::ids::VolumeId;
use crate::types::validate::{Validate, Validity};
use crate::util::since_20;

/// What a dirty block holds. A pass sends the kinds in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BlockKind {
    #[default]
    Zeros,
    Data,
}

/// A set of dirty blocks for each [`BlockKind`]. No block is in both.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DirtyBlocks {
    zeros: DirtyMap,
    data: DirtyMap,
    /// It is saved and passed on with the blocks. Only the dirty log knows how a write changes it.
    pub(crate) sectors: WrittenSectors,
    /// So are these, which only the [ancestry](super::ancestry) changes. They outlast the blocks.
    #[serde(default, with = "since_20")]
    pub(crate) writes: Writes,
}

impl DirtyBlocks {
    pub(crate) fn of(&self, kind: BlockKind) -> &DirtyMap {
        match kind {
            BlockKind::Zeros => &self.zeros,
            BlockKind::Data => &self.data,
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.zeros.bytes() + self.data.bytes()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes() == 0 && self.sectors.is_empty() && self.writes.is_empty()
    }

    pub(crate) fn encoded_len(&self) -> usize {
        let blocks = self.zeros.encoded_len() + self.data.encoded_len();
        blocks + self.sectors.encoded_len() + self.writes.encoded_len()
    }

    pub(crate) fn note_written(&mut self, volume: VolumeId, piece: &Piece) {
        let extent = piece.extent();
        if !matches!(piece.content, Content::Zero(_)) {
            self.zeros.remove(volume, extent);
            self.data.insert(volume, extent);
            return self.writes.whole.share_with(&self.data, volume, extent);
        }
        let Some(whole) = extent.whole_blocks() else {
            return self.add(BlockKind::Data, volume, extent);
        };
        self.data.remove(volume, whole);
        self.zeros.insert(volume, whole);
        extent.without(whole).for_each(|edge| self.add(BlockKind::Data, volume, edge));
    }

    /// Adds the blocks that `extent` touches. Those that are dirty already keep their kind.
    pub(crate) fn add(&mut self, kind: BlockKind, volume: VolumeId, extent: Extent) {
        let (map, other) = match kind {
            BlockKind::Zeros => (&mut self.zeros, &self.data),
            BlockKind::Data => (&mut self.data, &self.zeros),
        };
        map.insert(volume, extent);
        other.within(volume, extent).for_each(|run| map.remove(volume, run));
    }

    pub(crate) fn remove(&mut self, volume: VolumeId, extent: Extent) {
        self.zeros.remove(volume, extent);
        self.data.remove(volume, extent);
    }

    pub(crate) fn remove_each(&mut self, volume: VolumeId, extents: &[Extent]) {
        self.zeros.remove_each(volume, extents);
        self.data.remove_each(volume, extents);
    }

    /// See [`DirtyMap::share_with`].
    pub(crate) fn share_with(&mut self, other: &DirtyBlocks, volume: VolumeId, extent: Extent) {
        self.zeros.share_with(&other.zeros, volume, extent);
        self.data.share_with(&other.data, volume, extent);
        self.sectors.share_with(&other.sectors, volume, extent);
        self.writes.share_with(&other.writes, volume, extent);
    }

    pub(crate) fn maps_mut(&mut self) -> impl Iterator<Item = &mut DirtyMap> {
        let blocks = [&mut self.zeros, &mut self.data].into_iter();
        blocks.chain(self.sectors.maps_mut()).chain(self.writes.maps_mut())
    }

    pub(crate) fn touches(&self, volume: VolumeId, extent: Extent) -> bool {
        [&self.zeros, &self.data].iter().any(|map| map.within(volume, extent).next().is_some())
    }

    /// The blocks that `earlier` lacks, or has as the other kind, and the changes to its sectors.
    pub(crate) fn without(&self, earlier: &DirtyBlocks) -> DirtyBlocks {
        DirtyBlocks {
            zeros: self.zeros.without(&earlier.zeros),
            data: self.data.without(&earlier.data),
            sectors: self.sectors.changes_since(&earlier.sectors),
            writes: self.writes.without(&earlier.writes),
        }
    }

    /// Adds the blocks of `later`, with the kinds that they have there, and its changes to the sectors.
    pub(crate) fn extend(&mut self, later: &DirtyBlocks) {
        self.zeros.remove_all(&later.data);
        self.data.remove_all(&later.zeros);
        self.zeros.insert_all(&later.zeros);
        self.data.insert_all(&later.data);
        self.sectors.apply(&later.sectors);
        self.writes.extend(&later.writes);
    }

    /// Takes out blocks of one kind, or else sectors, that have up to about `len` bytes when encoded.
    pub(crate) fn take_front(&mut self, len: usize) -> DirtyBlocks {
        let mut front = DirtyBlocks::default();
        match (self.zeros.bytes(), self.data.bytes()) {
            (0, 0) if self.sectors.is_empty() => front.writes = self.writes.take_front(len),
            (0, 0) => front.sectors = self.sectors.take_front(len),
            (0, _) => front.data = self.data.take_front(len),
            _ => front.zeros = self.zeros.take_front(len),
        }
        front
    }

    /// Gives one image's blocks to another. Those that it has already keep their kind.
    pub(crate) fn move_layer(&mut self, from: VolumeId, to: VolumeId) {
        let (mut moved, later) = (self.take_as(from, to), self.take_as(to, to));
        if later.bytes() > 0 {
            // The rest of such a block may have been written since.
            let forgets_all = mutants::active(Mutant::ForgetSectorsAtSnapshot);
            moved.sectors.forget_each(to, |block| later.touches(to, block) || forgets_all);
        }
        moved.extend(&later);
        self.extend(&moved);
    }

    fn take_as(&mut self, from: VolumeId, to: VolumeId) -> DirtyBlocks {
        DirtyBlocks {
            zeros: self.zeros.take_as(from, to),
            data: self.data.take_as(from, to),
            sectors: self.sectors.take_as(from, to),
            writes: Writes::default(),
        }
    }

    pub(crate) fn remove_volume(&mut self, volume: VolumeId) {
        self.zeros.remove_volume(volume);
        self.data.remove_volume(volume);
        self.sectors.remove_volume(volume);
    }
}

impl Validate for DirtyBlocks {
    fn validate(&self) -> Validity {
        let DirtyBlocks { zeros, data, sectors, writes } = self;
        zeros.validate().and(data.validate()).and(sectors.validate()).and(writes.validate())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::extent::BLOCK;

    const VOLUME: VolumeId = VolumeId(1);

    fn zero(blocks: &mut DirtyBlocks, offset: u64, len: u64) {
        blocks.note_written(VOLUME, &Piece { offset, content: Content::Zero(len) });
    }

    fn write(blocks: &mut DirtyBlocks, block: u64) {
        let content = Content::Data(bytes::Bytes::from_static(&[1; BLOCK as usize]));
        blocks.note_written(VOLUME, &Piece { offset: block * BLOCK, content });
    }

    #[test]
    fn a_block_counts_once_and_as_what_it_holds_now() {
        let mut blocks = DirtyBlocks::default();
        let counts =
            |blocks: &DirtyBlocks| [&blocks.zeros, &blocks.data].map(|it| it.bytes() / BLOCK);
        zero(&mut blocks, 512, 10 * BLOCK);
        assert_eq!(counts(&blocks), [9, 2]);
        (0..3).for_each(|_| write(&mut blocks, 5));
        assert_eq!(counts(&blocks), [8, 3]);
        zero(&mut blocks, 2 * BLOCK + 512, 512);
        blocks.add(BlockKind::Zeros, VOLUME, Extent::of_blocks(4..12));
        assert_eq!(counts(&blocks), [9, 3]);
        zero(&mut blocks, 0, 12 * BLOCK);
        assert_eq!(counts(&blocks), [12, 0]);
    }

    #[test]
    fn scattered_writes_to_a_trimmed_range_keep_its_map_small() {
        let mut blocks = DirtyBlocks::default();
        zero(&mut blocks, 0, 8 << 30);
        (0..1 << 19).for_each(|block| write(&mut blocks, 4 * block));
        assert!(blocks.encoded_len() < 800 << 10, "{}", blocks.encoded_len());
    }
}
