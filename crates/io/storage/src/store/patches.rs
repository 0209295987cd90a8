//! The changes to one layer that are still in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};

/// The pending contents of a layer, by byte offset. Each patch consists of whole sectors, and none
/// overlaps another.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Patches(BTreeMap<u64, Content>);

impl Patches {
    pub(super) fn insert(&mut self, Piece { offset: start, content }: Piece) {
        let end = start + content.len();
        if start == end {
            return;
        }
        while let Some((&from, old)) = self.0.range_mut(..end).next_back() {
            let to = from + old.len();
            if to <= start {
                break;
            }
            if (from, to) == (start, end) {
                *old = content;
                return;
            }
            let head = (from < start).then(|| (from, old.slice(0..start - from)));
            let tail = (to > end).then(|| (end, old.slice(end - from..to - from)));
            self.0.remove(&from);
            self.0.extend(head.into_iter().chain(tail));
        }
        self.0.insert(start, content);
    }

    /// Inserts `content` with a buffer of its own.
    pub(super) fn insert_copy(&mut self, offset: u64, mut content: Content) {
        if let Content::Data(data) = &mut content {
            *data = Bytes::copy_from_slice(data);
        }
        self.insert(Piece { offset, content });
    }

    /// Whether the patches are whole sectors of `bytes`, and none overlaps another.
    pub(super) fn are_valid_in(&self, bytes: Range<u64>) -> bool {
        let edges = || self.iter().flat_map(|(at, content)| [at, at.saturating_add(content.len())]);
        self.iter().all(|(_, content)| content.len() > 0)
            && edges().all(|edge| edge.is_multiple_of(SECTOR))
            && [bytes.start].into_iter().chain(edges()).chain([bytes.end]).is_sorted()
    }

    pub(super) fn pop(&mut self) -> Option<Piece> {
        self.0.pop_last().map(|(offset, content)| Piece { offset, content })
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (u64, &Content)> {
        self.0.iter().map(|(offset, content)| (*offset, content))
    }

    /// The parts of patches that lie in `bytes`, in order.
    pub(super) fn within(&self, bytes: Range<u64>) -> impl Iterator<Item = Piece> {
        let Range { start, end } = bytes;
        let before = self.0.range(..start).next_back();
        let reaching = before.filter(|(from, content)| *from + content.len() > start);
        reaching.into_iter().chain(self.0.range(start..end)).map(move |(&from, content)| {
            let (offset, to) = (from.max(start), (from + content.len()).min(end));
            Piece { offset, content: content.slice(offset - from..to - from) }
        })
    }

    /// The parts of patches that lie in `extents`, each with a buffer of its own.
    pub(super) fn copy_of(&self, extents: &[Extent]) -> Patches {
        let mut copy = Patches::default();
        let pieces = extents.iter().flat_map(|extent| self.within(extent.offset..extent.end()));
        pieces.for_each(|Piece { offset, content }| copy.insert_copy(offset, content));
        copy
    }

    /// The blocks inside which a patch begins or ends, in order.
    pub(super) fn partial_blocks(&self) -> Vec<u64> {
        let edges = self.iter().flat_map(|(offset, content)| [offset, offset + content.len()]);
        let inner = edges.filter(|edge| !edge.is_multiple_of(BLOCK));
        let mut blocks: Vec<u64> = inner.map(|edge| edge / BLOCK).collect();
        blocks.dedup();
        blocks
    }

    /// An estimate of the bytes that the patches will take in the data heap.
    pub(super) fn data_bytes(&self) -> u64 {
        let blocks = self.iter().filter(|(_, content)| matches!(content, Content::Data(_)));
        let mut next = 0;
        let new_blocks = blocks.map(|(offset, content)| {
            let first = (offset / BLOCK).max(next);
            next = (offset + content.len()).div_ceil(BLOCK);
            next - first
        });
        new_blocks.sum::<u64>() * BLOCK
    }
}
