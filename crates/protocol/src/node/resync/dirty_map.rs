//! A sparse set of block addresses.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::types::extent::{BLOCK, Extent, VOLUME_SIZE_MAX};
use crate::types::ids::VolumeId;
use crate::wire::validate::{Validate, Validity, require};

/// A volume and a block in it.
pub(super) type Address = (VolumeId, u64);

/// The blocks that one bitmap covers: 8 GiB of a volume, in about 256 KiB. That bounds what a write
/// must copy while a checkpoint shares the bitmap.
const SPAN: u64 = 1 << 21;

/// A set of blocks, kept as compressed bitmaps that are shared copy-on-write with checkpoints.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DirtyMap {
    spans: BTreeMap<(VolumeId, u64), Arc<RoaringBitmap>>,
    blocks: u64,
}

/// Cuts a range of blocks where it crosses from one bitmap to the next.
fn by_span(blocks: Range<u64>) -> impl Iterator<Item = (u64, Range<u32>)> {
    (blocks.start / SPAN..blocks.end.div_ceil(SPAN)).map(move |span| {
        let within = |block: u64| block.saturating_sub(span * SPAN).min(SPAN) as u32;
        (span, within(blocks.start)..within(blocks.end))
    })
}

impl DirtyMap {
    pub fn bytes(&self) -> u64 {
        self.blocks * BLOCK
    }

    pub fn encoded_len(&self) -> usize {
        self.spans.values().map(|bitmap| size_of::<Address>() + bitmap.serialized_size()).sum()
    }

    pub fn insert(&mut self, volume: VolumeId, extent: Extent) {
        for (span, blocks) in by_span(extent.blocks()) {
            let bitmap = Arc::make_mut(self.spans.entry((volume, span)).or_default());
            self.blocks += match blocks.len() {
                1 => u64::from(bitmap.insert(blocks.start)),
                // The ends are inserted singly first. A Roaring container that begins with a range
                // is a list of runs, which never becomes a bitmap and can grow to sixteen times the
                // size of one.
                _ => {
                    let ends =
                        [blocks.start, blocks.end - 1].map(|end| u64::from(bitmap.insert(end)));
                    ends[0] + ends[1] + bitmap.insert_range(blocks)
                }
            };
        }
    }

    pub(super) fn remove(&mut self, volume: VolumeId, extent: Extent) {
        for (span, blocks) in by_span(extent.blocks()) {
            let Some(bitmap) = self.spans.get_mut(&(volume, span)).map(Arc::make_mut) else {
                continue;
            };
            self.blocks -= match blocks.len() {
                1 => u64::from(bitmap.remove(blocks.start)),
                _ => bitmap.remove_range(blocks),
            };
            if bitmap.is_empty() {
                self.spans.remove(&(volume, span));
            } else if bitmap.serialized_size() as u64 > 2 * SPAN / 8 {
                // Long runs have been cut into so many short ones that plain bits are smaller.
                bitmap.optimize();
            }
        }
    }

    /// The runs of blocks in the map among those that `extent` touches.
    pub(super) fn within(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = Extent> {
        let bitmaps = by_span(extent.blocks()).filter_map(move |(span, blocks)| {
            Some((span, self.spans.get(&(volume, span))?.range(blocks)))
        });
        bitmaps.flat_map(|(span, mut blocks)| {
            let at = move |block: &u32| span * SPAN + u64::from(*block);
            let runs = std::iter::from_fn(move || blocks.next_range());
            runs.map(move |run| Extent::of_blocks(at(run.start())..at(run.end()) + 1))
        })
    }

    pub(super) fn remove_volume(&mut self, volume: VolumeId) {
        let spans = self.spans.extract_if((volume, 0)..=(volume, u64::MAX), |_, _| true);
        self.blocks -= spans.map(|(_, bitmap)| bitmap.len()).sum::<u64>();
    }

    /// The number of runs of blocks, unless it is above `limit`.
    pub(super) fn run_count(&self, limit: usize) -> Option<usize> {
        let runs = self.spans.values().flat_map(|bitmap| {
            let mut blocks = bitmap.iter();
            std::iter::from_fn(move || blocks.next_range())
        });
        Some(runs.take(limit + 1).count()).filter(|count| *count <= limit)
    }

    /// The blocks of this map that are not in `other`.
    pub(super) fn without(&self, other: &DirtyMap) -> DirtyMap {
        let mut rest = DirtyMap::default();
        for (key, ours) in &self.spans {
            match other.spans.get(key) {
                None => rest.put(*key, ours.clone()),
                Some(theirs) if Arc::ptr_eq(ours, theirs) => {}
                Some(theirs) => rest.put(*key, Arc::new(&**ours - &**theirs)),
            }
        }
        rest
    }

    pub(super) fn insert_all(&mut self, other: &DirtyMap) {
        for (key, theirs) in &other.spans {
            let union =
                self.take(*key).map(|ours| Arc::new(Arc::unwrap_or_clone(ours) | &**theirs));
            self.put(*key, union.unwrap_or_else(|| theirs.clone()));
        }
    }

    pub(super) fn remove_all(&mut self, other: &DirtyMap) {
        for (key, theirs) in &other.spans {
            if let Some(ours) = self.take(*key) {
                self.put(*key, Arc::new(Arc::unwrap_or_clone(ours) - &**theirs));
            }
        }
    }

    /// Takes bitmaps from the front until they have at least `len` bytes when encoded.
    pub(super) fn take_front(&mut self, mut len: usize) -> DirtyMap {
        let mut front = DirtyMap::default();
        while len > 0
            && let Some((key, bitmap)) = self.spans.pop_first()
        {
            self.blocks -= bitmap.len();
            len = len.saturating_sub(size_of::<Address>() + bitmap.serialized_size());
            front.put(key, bitmap);
        }
        front
    }

    fn take(&mut self, key: (VolumeId, u64)) -> Option<Arc<RoaringBitmap>> {
        self.spans.remove(&key).inspect(|bitmap| self.blocks -= bitmap.len())
    }

    /// Adds the bitmap of a span that has none.
    fn put(&mut self, key: (VolumeId, u64), bitmap: Arc<RoaringBitmap>) {
        if !bitmap.is_empty() {
            self.blocks += bitmap.len();
            self.spans.insert(key, bitmap);
        }
    }

    /// Up to `limit` blocks in up to `runs` extents, at or after `from` and all in one volume.
    pub(super) fn next(
        &self,
        from: Address,
        limit: u64,
        runs: u64,
    ) -> Option<(VolumeId, Vec<Extent>)> {
        let first = (from.0, from.1 / SPAN);
        self.spans.range(first..).find_map(|(key @ (volume, span), bitmap)| {
            let mut blocks = bitmap.range(if *key == first { (from.1 % SPAN) as u32 } else { 0 }..);
            let (mut extents, mut left) = (Vec::new(), limit);
            while left > 0
                && (extents.len() as u64) < runs
                && let Some(run) = blocks.next_range()
            {
                let start = span * SPAN + u64::from(*run.start());
                let len = left.min(u64::from(run.end() - run.start()) + 1);
                extents.push(Extent::of_blocks(start..start + len));
                left -= len;
            }
            (!extents.is_empty()).then_some((*volume, extents))
        })
    }
}

impl Validate for DirtyMap {
    fn validate(&self) -> Validity {
        let DirtyMap { spans, blocks } = self;
        let is_in_range = spans.iter().all(|((_, span), bitmap)| {
            *span < VOLUME_SIZE_MAX / BLOCK / SPAN
                && bitmap.max().is_some_and(|last| u64::from(last) < SPAN)
        });
        require(is_in_range, "a dirty block is out of range")?;
        let counted: u64 = spans.values().map(|bitmap| bitmap.len()).sum();
        require(counted == *blocks, "a dirty map miscounts its blocks")
    }
}
