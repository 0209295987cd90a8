//! Checks estimates of what layers have in common against a sample of their index entries.
//!
//! What is in memory cannot tell an overwrite from a write to a small hole between two blocks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::buffer;
use super::heap::Address;
use super::layer::Layer;
use super::leaf::Leaf;
use super::pages::leaf_from;
use super::root::Root;
use super::zone::{Tier, Zone};
use crate::disk::{FileDisk, Patience};

/// A sample is so large that a right estimate gives this many hits.
const HITS_EXPECTED: u64 = 64;

/// An estimate stands once there are so many hits, if those are at least half of what it predicts.
const HITS_ENOUGH: u64 = 8;

/// The most pages that one sampler reads, and the most steps that it takes in memory. A checkpoint may be
/// waiting for it.
const PAGES_MAX: usize = 4096;
const STEPS_MAX: usize = 1 << 22;

/// The golden ratio's fraction of 2^64, whose multiples spread evenly however few are taken.
const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

pub(super) struct Sampler {
    disk: FileDisk,
    /// The blocks in each page that has been read.
    pages: BTreeMap<Address, Vec<u64>>,
    steps_left: usize,
}

enum Part<'a> {
    Buffer(&'a Zone),
    Page(&'a Leaf),
}

impl Sampler {
    pub(super) fn new(disk: FileDisk) -> Sampler {
        Sampler { disk, pages: BTreeMap::new(), steps_left: STEPS_MAX }
    }

    /// Lowers an estimate of how many of the layers' entries are hits, if a sample shows it to be too high.
    /// Returns `None` if a page cannot be read, or the sampler has reached its bounds.
    pub(super) fn check<'a>(
        &mut self,
        root: &Root,
        estimate: u64,
        layers: impl IntoIterator<Item = &'a Layer>,
        is_hit: impl Fn(&mut Sampler, u64) -> Option<bool>,
    ) -> Option<u64> {
        let (mut parts, mut entries) = (Vec::new(), 0);
        for zone in layers.into_iter().flat_map(|it| &it.zones) {
            let pages = zone.all_leaves().map(|it| (Part::Page(it), u64::from(it.entries)));
            for (part, len) in pages.chain([(Part::Buffer(zone), zone.buffer.len() as u64)]) {
                self.step()?;
                parts.push((entries, part));
                entries += len;
            }
        }
        let (size, mut hits) = (entries.min((HITS_EXPECTED * entries).div_ceil(estimate)), 0);
        for tried in 1..=size {
            self.step()?;
            let place =
                ((u128::from(tried.wrapping_mul(STRIDE)) * u128::from(entries)) >> 64) as u64;
            let (first, part) = &parts[parts.partition_point(|it| it.0 <= place) - 1];
            let at = (place - first) as usize;
            let block = match part {
                Part::Buffer(zone) => zone.start + buffer::offset(&zone.buffer.0[at]),
                Part::Page(leaf) => *self.page(root, leaf)?.get(at)?,
            };
            hits += u64::from(is_hit(self, block)?);
            if hits >= HITS_ENOUGH && 2 * hits * entries >= estimate * tried {
                return Some(estimate);
            }
        }
        Some(estimate.min(hits * entries / size.max(1)))
    }

    /// Whether any of the layers has an entry for the block.
    pub(super) fn has<'a>(
        &mut self,
        root: &Root,
        layers: impl IntoIterator<Item = &'a Layer>,
        block: u64,
    ) -> Option<bool> {
        let start = root.shape().zone_of(block).start;
        let zones = layers.into_iter().filter_map(|it| it.zones_from(start).first());
        for zone in zones.filter(|it| it.start == start) {
            self.step()?;
            if !zone.buffered_run(block..block + 1).is_empty() {
                return Some(true);
            }
            for leaf in Tier::ALL.iter().filter_map(|tier| leaf_from(zone.leaves(*tier), block)) {
                if leaf.blocks().contains(&block) && self.page(root, leaf)?.contains(&block) {
                    return Some(true);
                }
            }
        }
        Some(false)
    }

    fn step(&mut self) -> Option<()> {
        self.steps_left = self.steps_left.checked_sub(1)?;
        Some(())
    }

    fn page(&mut self, root: &Root, leaf: &Leaf) -> Option<&[u64]> {
        let has_room = self.pages.len() < PAGES_MAX;
        let place = match self.pages.entry(leaf.page) {
            Entry::Occupied(page) => return Some(page.into_mut()),
            Entry::Vacant(place) => place,
        };
        let read = has_room.then(|| leaf.read(&mut self.disk, &root.index, Patience::Brief));
        let Some(Ok(Some(entries))) = read else {
            // Each read that fails takes long.
            self.steps_left = 0;
            return None;
        };
        Some(place.insert(entries.iter().map(|it| it.block).collect()))
    }
}
