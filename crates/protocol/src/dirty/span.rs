//! The dirty blocks in one span of a volume.
//!
//! Scattered writes touch nearly every span between two checkpoints. If each changed its span's
//! bitmap, every checkpoint would have to copy and save all the bitmaps. So a bitmap never changes.
//! A short list says in which blocks the span differs from it, and when that list is full, a new
//! bitmap replaces both. A checkpoint saves the lists, and only those bitmaps that are new.

use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::types::store::Part;
use crate::types::validate::{Validate, Validity, require};

/// The blocks that one span covers: 8 GiB of a volume, in a bitmap of at most about 256 KiB.
pub(crate) const SPAN: u64 = 1 << 21;

/// The most blocks in which a span may differ from its bitmap. At the density of a long cut, a
/// checkpoint then writes about as much for the lists as for the new bitmaps.
const FLIPPED_MAX: usize = 512;

/// The most that one write adds to that list after it has replaced the bitmap. Only a map of sectors
/// takes a write in several steps.
const FLIPPED_BY_A_WRITE: usize = 16;

/// The most bytes that a block of that list takes when encoded.
const FLIPPED_BYTES: usize = 3;

/// A bitmap is compacted once a range has added more blocks than this. No one write of data does.
const UNCOMPACTED_MAX: u64 = 2048;

/// A set of block numbers below [`SPAN`]. A block is in it if it is in exactly one of `base` and
/// `flipped`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Span {
    base: Arc<RoaringBitmap>,
    /// In ascending order.
    flipped: Vec<u32>,
    len: u64,
}

impl Part for RoaringBitmap {
    fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::with_capacity(self.serialized_size());
        self.serialize_into(&mut encoded).expect("a vector takes any number of bytes");
        encoded
    }
}

impl From<RoaringBitmap> for Span {
    fn from(mut bitmap: RoaringBitmap) -> Span {
        if bitmap.serialized_size() as u64 > 2 * SPAN / 8 {
            // Long runs have been cut into so many short ones that plain bits are smaller.
            bitmap.optimize();
        }
        // A clone has no spare capacity, which could otherwise double the memory.
        Span { len: bitmap.len(), base: Arc::new(bitmap.clone()), flipped: Vec::new() }
    }
}

impl Span {
    pub(crate) fn len(&self) -> u64 {
        self.len
    }

    pub(crate) fn encoded_len(&self) -> usize {
        self.base.serialized_size() + FLIPPED_BYTES * self.flipped.len() + size_of::<u64>()
    }

    fn contains(&self, block: u32) -> bool {
        self.base.contains(block) != self.flipped.binary_search(&block).is_ok()
    }

    fn flipped_in(&self, blocks: &Range<u32>) -> &[u32] {
        let below = |end| self.flipped.partition_point(|block| *block < end);
        &self.flipped[below(blocks.start)..below(blocks.end)]
    }

    /// How many of `blocks` are in the set.
    pub(crate) fn count(&self, blocks: &Range<u32>) -> u64 {
        if blocks.len() == 1 {
            return self.contains(blocks.start).into();
        }
        let in_base = self.base.range_cardinality(blocks.clone());
        self.flipped_in(blocks).iter().fold(in_base, |count, block| {
            if self.base.contains(*block) { count - 1 } else { count + 1 }
        })
    }

    /// Puts `blocks` into the set, or takes them out.
    pub(crate) fn set(&mut self, blocks: Range<u32>, is_in: bool) {
        // A small bitmap is cheap to replace, and takes less memory for a block than the list does.
        let flipped_max = FLIPPED_MAX.min(2 + self.len as usize / 8);
        if blocks.len() > flipped_max {
            let mut bitmap = self.to_bitmap();
            if is_in {
                // The ends are inserted singly first. A Roaring container that begins with a range
                // is a list of runs, which never becomes a bitmap and can grow to sixteen times the
                // size of one.
                bitmap.insert(blocks.start);
                bitmap.insert(blocks.end - 1);
                if bitmap.insert_range(blocks) > UNCOMPACTED_MAX {
                    // The containers at the ends now take up to 8 KiB each, often for one run.
                    bitmap.optimize();
                }
            } else {
                bitmap.remove_range(blocks);
            }
            *self = bitmap.into();
            return;
        }
        for block in blocks {
            if self.contains(block) != is_in {
                match self.flipped.binary_search(&block) {
                    Ok(at) => _ = self.flipped.remove(at),
                    Err(at) => self.flipped.insert(at, block),
                }
                self.len = if is_in { self.len + 1 } else { self.len - 1 };
            }
        }
        if self.flipped.len() > flipped_max {
            *self = self.to_bitmap().into();
        }
    }

    pub(crate) fn remove_each(&mut self, runs: Vec<Range<u32>>) {
        if runs.iter().map(Range::len).sum::<usize>() <= FLIPPED_MAX {
            return runs.into_iter().for_each(|blocks| self.set(blocks, false));
        }
        let mut bitmap = self.to_bitmap();
        runs.into_iter().for_each(|blocks| _ = bitmap.remove_range(blocks));
        *self = bitmap.into();
    }

    pub(crate) fn to_bitmap(&self) -> RoaringBitmap {
        let mut bitmap = RoaringBitmap::clone(&self.base);
        for block in &self.flipped {
            if !bitmap.remove(*block) {
                bitmap.insert(*block);
            }
        }
        bitmap
    }

    /// The runs of the set among `blocks`, in order. No two are adjacent.
    pub(crate) fn runs(&self, blocks: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        // An edge is a block that is in a set although the one before it is not, or the reverse.
        // The edges of the span are those that its bitmap and its list have an odd number of times.
        let of_list = self.flipped_in(&blocks).iter().flat_map(|block| [*block, block + 1]);
        let mut in_base = self.base.range(blocks);
        let of_base = std::iter::from_fn(move || in_base.next_range())
            .flat_map(|run| [*run.start(), run.end() + 1]);
        let (mut of_list, mut of_base) = (of_list.peekable(), of_base.peekable());
        let mut next_edge = move || loop {
            let edge = *of_list.peek().into_iter().chain(of_base.peek()).min()?;
            let mut is_odd = false;
            while of_list.next_if_eq(&edge).or_else(|| of_base.next_if_eq(&edge)).is_some() {
                is_odd = !is_odd;
            }
            if is_odd {
                return Some(edge);
            }
        };
        std::iter::from_fn(move || Some(next_edge()?..next_edge()?))
    }

    /// The blocks of this set that are not in `other`.
    pub(crate) fn without(&self, other: &Span) -> Span {
        if !Arc::ptr_eq(&self.base, &other.base) {
            return (self.to_bitmap() - other.to_bitmap()).into();
        }
        let listed = self.flipped.iter().chain(&other.flipped);
        let ours = listed.filter(|block| self.contains(**block) && !other.contains(**block));
        RoaringBitmap::from_iter(ours).into()
    }

    /// Whether both have just got new bitmaps, which are equal, so that one could serve both.
    pub(crate) fn duplicates(&self, other: &Span) -> bool {
        self.flipped.len() <= FLIPPED_BY_A_WRITE
            && self.flipped == other.flipped
            && self.len == other.len
            && !Arc::ptr_eq(&self.base, &other.base)
            && self.base == other.base
    }

    /// The bitmap, for a checkpoint to take out and for recovery to put back.
    pub(crate) fn base_mut(&mut self) -> &mut Arc<RoaringBitmap> {
        &mut self.base
    }
}

impl Validate for Span {
    fn validate(&self) -> Validity {
        let Span { base, flipped, len } = self;
        let is_listed_well = flipped.len() <= FLIPPED_MAX && flipped.is_sorted_by(|a, b| a < b);
        require(is_listed_well, "a span's list of blocks is too long or out of order")?;
        let mut last = base.max().into_iter().chain(flipped.last().copied());
        require(last.all(|last| u64::from(last) < SPAN), "a dirty block is out of range")?;
        let counted = self.count(&(0..SPAN as u32));
        require(counted == *len && counted > 0, "a span miscounts its blocks")
    }
}
