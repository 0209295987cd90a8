//! The map from a volume's blocks to the slots that hold them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::mask::Mask;
use super::slots::Slot;
use crate::ranges::Ranges;

/// The spans whose fragments are kept, and copied on write, together.
const REGION_SPANS: u64 = 256;

/// Some blocks of one span, each at its natural place in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fragment {
    pub(super) span: u64,
    pub(super) slot: Slot,
    pub(super) blocks: Mask,
}

/// Fragments by span. Those of one span share no block, and usually there is only one.
///
/// A clone shares its regions, so a checkpoint captures terabytes without stalling the store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Layer {
    regions: BTreeMap<u64, Arc<Vec<Fragment>>>,
}

/// What resync has brought for one volume: fragments, on top of blocks that are to become zeros.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Overlay {
    pub(super) layer: Layer,
    pub(super) zeros: Ranges,
}

impl Layer {
    pub(super) fn is_empty(&self) -> bool {
        self.regions.is_empty()
    }

    pub(super) fn fragments(&self) -> impl Iterator<Item = &Fragment> {
        self.regions.values().flat_map(|region| region.iter())
    }

    /// Whether each fragment is where [`get`](Layer::get) looks, and shares no block with another.
    pub(super) fn is_in_order(&self) -> bool {
        let disjoint = |span: &[Fragment]| {
            let all = span.iter().fold(Mask::default(), |all, held| all | held.blocks);
            all.count() == span.iter().map(|held| held.blocks.count()).sum::<u32>()
        };
        self.regions.iter().all(|(key, region)| {
            region.iter().all(|fragment| fragment.span / REGION_SPANS == *key)
                && region.is_sorted_by_key(|fragment| fragment.span)
                && region.chunk_by(|one, next| one.span == next.span).all(disjoint)
                && !region.is_empty()
        })
    }

    pub(super) fn get(&self, span: u64) -> &[Fragment] {
        let region = self.regions.get(&(span / REGION_SPANS));
        region.map_or(&[], |region| &region[position(region, span)])
    }

    /// The first span from `from` on that has a fragment.
    pub(super) fn next_span(&self, from: u64) -> Option<u64> {
        self.regions.range(from / REGION_SPANS..).find_map(|(_, region)| {
            region.get(position(region, from).start).map(|fragment| fragment.span)
        })
    }

    /// Gives a slot more blocks of a span, none of which another slot has.
    pub(super) fn add(&mut self, added: Fragment) {
        let region = Arc::make_mut(self.regions.entry(added.span / REGION_SPANS).or_default());
        let position = position(region, added.span);
        match region[position.clone()].iter_mut().find(|fragment| fragment.slot == added.slot) {
            Some(fragment) => fragment.blocks = fragment.blocks | added.blocks,
            None => {
                // Doubling would waste up to half of the store's memory.
                if region.len() == region.capacity() {
                    region.reserve_exact(1 + region.len() / 8);
                }
                region.insert(position.end, added);
            }
        }
    }

    /// Takes `blocks` out of a span, and says what each slot lost.
    pub(super) fn remove(&mut self, span: u64, blocks: Mask) -> Vec<Loss> {
        let losses: Vec<Loss> = (self.get(span).iter())
            .map(|held| Loss {
                lost: Fragment { blocks: held.blocks & blocks, ..*held },
                emptied: (held.blocks - blocks).is_empty(),
            })
            .filter(|loss| !loss.lost.blocks.is_empty())
            .collect();
        let key = span / REGION_SPANS;
        if let Some(region) = self.regions.get_mut(&key).filter(|_| !losses.is_empty()) {
            let region = Arc::make_mut(region);
            for index in position(region, span).rev() {
                region[index].blocks = region[index].blocks - blocks;
                if region[index].blocks.is_empty() {
                    region.remove(index);
                }
            }
            if region.is_empty() {
                self.regions.remove(&key);
            }
        }
        losses
    }
}

pub(super) struct Loss {
    pub(super) lost: Fragment,
    /// Whether the slot holds nothing any more.
    pub(super) emptied: bool,
}

impl Overlay {
    pub(super) fn is_empty(&self) -> bool {
        self.layer.is_empty() && self.zeros.is_empty()
    }
}

fn position(region: &[Fragment], span: u64) -> Range<usize> {
    let start = region.partition_point(|fragment| fragment.span < span);
    start..start + region[start..].iter().take_while(|fragment| fragment.span == span).count()
}
