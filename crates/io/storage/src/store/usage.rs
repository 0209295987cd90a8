//! Estimates how much data volumes hold.

use std::sync::Arc;

use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::store::ImageId;

use super::leaf::Leaf;
use super::stacks::LayerId;
use super::{Root, Store};

/// The number of entries in a list of leaves is extrapolated from about this many of them, so that
/// an estimate costs little for each layer.
const LEAVES_SAMPLED: usize = 16;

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

    fn blocks_in(&self, layer: LayerId) -> u64 {
        self.0.layers.get(&layer).map_or(0, |layer| estimate_entries(&layer.leaves))
    }
}

fn estimate_entries(leaves: &[Leaf]) -> u64 {
    let sample = leaves.iter().step_by(leaves.len().div_ceil(LEAVES_SAMPLED).max(1));
    let sampled = sample.len().max(1) as u64;
    sample.map(|leaf| u64::from(leaf.entries)).sum::<u64>() * leaves.len() as u64 / sampled
}
