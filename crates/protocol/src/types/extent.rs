//! Ranges of a volume, and what they hold.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The smallest unit that is read, written and checksummed.
pub const SECTOR: u64 = 512;

/// The unit of dirty tracking, staging and comparison.
pub const BLOCK: u64 = 4096;

/// The largest volume, in bytes.
pub const VOLUME_SIZE_MAX: u64 = 1 << 50;

/// A range of bytes in a volume, aligned to sectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u64,
}

impl Extent {
    pub fn of_blocks(blocks: std::ops::Range<u64>) -> Extent {
        Extent { offset: blocks.start * BLOCK, len: (blocks.end - blocks.start) * BLOCK }
    }

    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.len)
    }

    pub fn overlaps(self, other: Extent) -> bool {
        self.offset < other.end() && other.offset < self.end()
    }

    /// The parts of it that lie before and after `other`.
    pub fn without(self, other: Extent) -> impl Iterator<Item = Extent> {
        let parts =
            [self.offset..self.end().min(other.offset), self.offset.max(other.end())..self.end()];
        let parts = parts.into_iter().filter(|bytes| !bytes.is_empty());
        parts.map(|bytes| Extent { offset: bytes.start, len: bytes.end - bytes.start })
    }

    /// The blocks that it touches.
    pub fn blocks(self) -> std::ops::Range<u64> {
        self.offset / BLOCK..self.end().div_ceil(BLOCK)
    }

    /// The blocks that it covers, if any.
    pub fn whole_blocks(self) -> Option<Extent> {
        let blocks = self.offset.div_ceil(BLOCK)..self.end() / BLOCK;
        (!blocks.is_empty()).then(|| Extent::of_blocks(blocks))
    }

    /// What it has of its first and its last block, unless it covers them.
    pub fn parts_of_blocks(self) -> impl Iterator<Item = Extent> {
        let head_end = self.offset.next_multiple_of(BLOCK).min(self.end());
        let parts = [self.offset..head_end, head_end.max(self.end() / BLOCK * BLOCK)..self.end()];
        let parts = parts.into_iter().filter(|bytes| !bytes.is_empty());
        parts.map(|bytes| Extent { offset: bytes.start, len: bytes.end - bytes.start })
    }

    /// Whether it is a whole, non-zero number of sectors inside a volume of `size` bytes.
    pub fn fits(self, size: u64) -> bool {
        self.len > 0 && (self.offset | self.len).is_multiple_of(SECTOR) && self.end() <= size
    }
}

/// What a range holds.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Data(Bytes),
    /// This many bytes of zeros, which take no space.
    Zero(u64),
    /// This many bytes that failed their checksum. They stay unreadable until they are written.
    Lost(u64),
}

#[allow(clippy::len_without_is_empty)]
impl Content {
    pub fn len(&self) -> u64 {
        match self {
            Content::Data(data) => data.len() as u64,
            Content::Zero(len) | Content::Lost(len) => *len,
        }
    }

    pub fn slice(&self, bytes: std::ops::Range<u64>) -> Content {
        match self {
            Content::Data(data) => {
                Content::Data(data.slice(bytes.start as usize..bytes.end as usize))
            }
            Content::Zero(_) => Content::Zero(bytes.end - bytes.start),
            Content::Lost(_) => Content::Lost(bytes.end - bytes.start),
        }
    }
}

impl std::fmt::Debug for Content {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Content::Data(data) => write!(f, "Data({})", data.len()),
            Content::Zero(len) => write!(f, "Zero({len})"),
            Content::Lost(len) => write!(f, "Lost({len})"),
        }
    }
}

/// Content at an offset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub offset: u64,
    pub content: Content,
}

impl Piece {
    pub fn extent(&self) -> Extent {
        Extent { offset: self.offset, len: self.content.len() }
    }

    /// The part of it that lies in `extent`, if any does.
    pub fn clip(&self, extent: Extent) -> Option<Piece> {
        let (start, end) = (self.offset.max(extent.offset), self.extent().end().min(extent.end()));
        let content = || self.content.slice(start - self.offset..end - self.offset);
        (start < end).then(|| Piece { offset: start, content: content() })
    }

    /// The bytes that it takes to carry.
    pub fn payload(&self) -> u64 {
        match &self.content {
            Content::Data(data) => data.len() as u64,
            Content::Zero(_) | Content::Lost(_) => 0,
        }
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.content, Content::Lost(_))
    }
}

/// A run of a volume that is either a hole, which reads as zeros, or may hold data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub len: u64,
    pub hole: bool,
    /// A bit for each of the [`Bitmaps`](super::snapshot::Bitmaps) that were asked for.
    pub written: u8,
}
