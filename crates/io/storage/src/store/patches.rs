//! The changes to one layer that are still in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::summed::Summed;
use twinsite_protocol::util::prefetch::prefetch;

/// What is left of one write. It keeps all of the write, since that is what the checksums cover.
#[derive(Clone)]
pub(super) struct Patch {
    pub(super) extent: Extent,
    pub(super) write: Summed,
}

impl From<Summed> for Patch {
    fn from(write: Summed) -> Patch {
        Patch { extent: write.extent(), write }
    }
}

impl Patch {
    /// The part of it that lies in `bytes`, which must overlap it.
    pub(super) fn clip(&self, bytes: Range<u64>) -> Patch {
        let offset = self.extent.offset.max(bytes.start);
        let extent = Extent { offset, len: self.extent.end().min(bytes.end) - offset };
        Patch { extent, write: self.write.clone() }
    }

    /// Starts to load its first bytes, which have left the processor's caches by the time of a checkpoint.
    /// The processor goes on from there, and asking for all of a block is slower.
    pub(super) fn prefetch(&self) {
        let first = self.write.blocks(self.extent).next();
        first.and_then(|block| block.bytes.first_chunk::<256>()).inspect(|start| prefetch(*start));
    }

    /// Its contents, in which the blocks that have changed in memory are lost.
    pub(super) fn verified(&self) -> Vec<Piece> {
        let (mut pieces, mut offset) = (Vec::new(), self.extent.offset);
        for spoilt in self.write.blocks(self.extent).filter(|it| !it.is_intact()) {
            let lost = self.clip(spoilt.block * BLOCK..(spoilt.block + 1) * BLOCK).extent;
            pieces.extend(self.write.clip(Extent { offset, len: lost.offset - offset }));
            pieces.push(Piece { offset: lost.offset, content: Content::Lost(lost.len) });
            offset = lost.end();
        }
        pieces.extend(self.write.clip(Extent { offset, len: self.extent.end() - offset }));
        pieces
    }
}

/// The pending contents of a layer, by byte offset. Each patch consists of whole sectors, and none
/// overlaps another.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "SavedPatches", into = "SavedPatches")]
pub(super) struct Patches(BTreeMap<u64, Patch>);

/// In a checkpoint, the checkpoint's own checksum covers them.
type SavedPatches = BTreeMap<u64, Content>;

impl From<SavedPatches> for Patches {
    fn from(saved: SavedPatches) -> Patches {
        let patch = |(offset, content)| (offset, Summed::from(Piece { offset, content }).into());
        Patches(saved.into_iter().map(patch).collect())
    }
}

impl From<Patches> for SavedPatches {
    fn from(patches: Patches) -> SavedPatches {
        patches.iter().flat_map(Patch::verified).map(|it| (it.offset, it.content)).collect()
    }
}

impl Patches {
    pub(super) fn insert(&mut self, patch: Patch) {
        let (start, end) = (patch.extent.offset, patch.extent.end());
        if start == end {
            return;
        }
        while let Some((&from, old)) = self.0.range_mut(..end).next_back() {
            let to = old.extent.end();
            if to <= start {
                break;
            }
            if (from, to) == (start, end) {
                *old = patch;
                return;
            }
            let head = (from < start).then(|| (from, old.clip(from..start)));
            let tail = (to > end).then(|| (end, old.clip(end..to)));
            self.0.remove(&from);
            self.0.extend(head.into_iter().chain(tail));
        }
        self.0.insert(start, patch);
    }

    /// Inserts `patch` with a buffer of its own.
    pub(super) fn insert_copy(&mut self, patch: &Patch) {
        for mut piece in patch.verified() {
            if let Content::Data(data) = &mut piece.content {
                *data = Bytes::copy_from_slice(data);
            }
            self.insert(Summed::from(piece).into());
        }
    }

    /// Whether the patches are whole sectors of `bytes`, and none overlaps another.
    pub(super) fn are_valid_in(&self, bytes: Range<u64>) -> bool {
        let edges = || self.iter().flat_map(|it| [it.extent.offset, it.extent.end()]);
        self.iter().all(|it| it.extent.len > 0)
            && edges().all(|edge| edge.is_multiple_of(SECTOR))
            && [bytes.start].into_iter().chain(edges()).chain([bytes.end]).is_sorted()
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn pop(&mut self) -> Option<Patch> {
        self.0.pop_last().map(|(_, patch)| patch)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Patch> {
        self.0.values()
    }

    /// The parts of patches that lie in `bytes`, in order.
    pub(super) fn within(&self, bytes: Range<u64>) -> impl Iterator<Item = Patch> {
        let Range { start, end } = bytes;
        let reaching = self.0.range(..start).next_back().filter(|(_, it)| it.extent.end() > start);
        reaching.into_iter().chain(self.0.range(start..end)).map(move |(_, it)| it.clip(start..end))
    }

    /// The parts of patches that lie in `extents`, each with a buffer of its own.
    pub(super) fn copy_of(&self, extents: &[Extent]) -> Patches {
        let mut copy = Patches::default();
        let parts = extents.iter().flat_map(|extent| self.within(extent.offset..extent.end()));
        parts.for_each(|part| copy.insert_copy(&part));
        copy
    }

    /// The blocks inside which a patch begins or ends, in order.
    pub(super) fn partial_blocks(&self) -> Vec<u64> {
        let edges = self.iter().flat_map(|it| [it.extent.offset, it.extent.end()]);
        let inner = edges.filter(|edge| !edge.is_multiple_of(BLOCK));
        let mut blocks: Vec<u64> = inner.map(|edge| edge / BLOCK).collect();
        blocks.dedup();
        blocks
    }

    /// An estimate of the bytes that the patches will take in the data heap.
    pub(super) fn data_bytes(&self) -> u64 {
        let mut next = 0;
        let new_blocks = self.iter().filter(|it| it.write.payload() > 0).map(|patch| {
            let blocks = patch.extent.blocks();
            blocks.end - blocks.start.max(std::mem::replace(&mut next, blocks.end))
        });
        new_blocks.sum::<u64>() * BLOCK
    }
}
