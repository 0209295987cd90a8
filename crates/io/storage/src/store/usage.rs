//! Estimates how much data volumes hold.

use std::sync::Arc;

use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::store::ImageId;

use super::stacks::LayerId;
use super::zone::{Tier, Zone};
use super::{Root, Store};

/// The number of paged entries is extrapolated from about this many leaves of as many zones, so that
/// an estimate costs little for each layer.
const SAMPLE: usize = 16;

/// A layer with at most this many leaves, or about 4 GiB, is counted in full.
const COUNTED_LEAVES_MAX: usize = 4096;

/// The store's contents at its last checkpoint. Like a pending read, it delays a later checkpoint
/// for as long as it is kept.
pub struct Usage(Arc<Root>);

impl Store {
    pub fn usage(&self) -> Usage {
        Usage(self.root.clone())
    }
}

impl Usage {
    /// An estimate of the volume's bytes of data, without the writes since the last checkpoint. It
    /// includes overwritten blocks that have not been freed yet.
    pub fn estimate_bytes(&self, volume: ImageId) -> u64 {
        self.0.stacks.image(volume).iter().map(|layer| self.blocks_in(*layer) * BLOCK).sum()
    }

    /// The volumes that have been written, in order.
    pub fn volumes(&self) -> impl Iterator<Item = ImageId> {
        self.0.stacks.images().map(|(volume, _)| volume)
    }

    fn blocks_in(&self, layer: LayerId) -> u64 {
        self.0.layers.get(&layer).map_or(0, |layer| estimate_entries(&layer.zones))
    }
}

fn estimate_entries(zones: &[Zone]) -> u64 {
    let paged = Vec::from_iter(zones.iter().map(|it| it.leaves(Tier::Base)));
    let paged = Vec::from_iter(paged.into_iter().filter(|leaves| !leaves.is_empty()));
    let all_leaves: usize = paged.iter().map(|leaves| leaves.len()).sum();
    let waiting: usize = zones.iter().map(Zone::waiting).sum();
    if all_leaves <= COUNTED_LEAVES_MAX {
        let leaves = paged.iter().flat_map(|leaves| leaves.iter());
        return leaves.map(|leaf| u64::from(leaf.entries)).sum::<u64>() + waiting as u64;
    }
    let (mut entries, mut leaves) = (0, 0);
    for all in sample(&paged) {
        let sampled: u64 = sample(all).map(|leaf| u64::from(leaf.entries)).sum();
        entries += sampled * all.len() as u64 / sample(all).len() as u64;
        leaves += all.len() as u64;
    }
    entries * all_leaves as u64 / leaves.max(1) + waiting as u64
}

fn sample<T>(all: &[T]) -> impl ExactSizeIterator<Item = &T> {
    all.iter().step_by(all.len().div_ceil(SAMPLE).max(1))
}
