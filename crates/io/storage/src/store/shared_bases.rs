//! Frees the blocks of a shared base that no image reads any more.
//!
//! A layer on which several lie, after a rollback or under clones, cannot be folded. Once no snapshot
//! pins it, a block of it is dead if all that lie on it hide that block. Checkpoints look for those in a
//! **lap** over the zones of all such layers, and go on until a whole lap has followed the last change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::FrozenStore;
use super::edit::{CheckpointContext, layer_mut};
use super::layer::Layer;
use super::root::Layers;
use super::stacks::{LayerId, Stacks};
use crate::disk::{Disk, DiskError};
use crate::ranges::Ranges;

/// A checkpoint's share of a lap counts as freeing space if it frees this many blocks for each page that
/// it reads. Hosts that write to clones keep a lap going for ever, but seldom make it free so much.
const FRUITFUL_BLOCKS: u64 = 16;

/// It is not saved, so a start begins a lap.
#[derive(Clone, Copy)]
pub(super) struct BaseLap {
    /// The layer and the first block of the next zone.
    next: (LayerId, u64),
    zones_left: usize,
    is_fruitful: bool,
    /// Whether it has met a damaged page. Each try of that may wait, so writes then prolong no lap.
    is_hindered: bool,
}

/// One checkpoint's reading of the layers.
struct Search<'a, 'b, D> {
    context: &'a mut CheckpointContext<'b, D>,
    lying_on: &'a BTreeMap<LayerId, Vec<LayerId>>,
    pages_read: usize,
    met_damage: bool,
}

impl BaseLap {
    pub(super) fn new() -> BaseLap {
        BaseLap {
            next: Default::default(),
            zones_left: usize::MAX,
            is_fruitful: false,
            is_hindered: false,
        }
    }

    pub(super) fn is_under_way(&self) -> bool {
        (1..usize::MAX).contains(&self.zones_left)
    }

    pub(super) fn is_freeing(&self) -> bool {
        self.is_under_way() && self.is_fruitful
    }

    /// Does one checkpoint's share. `stacks` and `layers` are as that has left them.
    pub(super) fn advance<D: Disk>(
        mut self,
        context: &mut CheckpointContext<D>,
        frozen: &FrozenStore,
        stacks: &Arc<Stacks>,
        layers: &mut Layers,
    ) -> Result<BaseLap, DiskError> {
        let lying_on = &stacks.lying_on_unpinned();
        let bases = lying_on.keys().filter(|id| stacks.is_base(**id));
        let zones = Vec::from_iter(bases.flat_map(|id| {
            layers.get(id).into_iter().flat_map(|it| &it.zones).map(|zone| (*id, zone.start))
        }));
        let is_written = lying_on.values().flatten().any(|id| frozen.generation.contains_key(id));
        if !Arc::ptr_eq(stacks, &frozen.root.stacks) || is_written && !self.is_hindered {
            (self.zones_left, self.is_hindered) = (usize::MAX, false);
        }
        self.zones_left = self.zones_left.min(zones.len());

        let (pages_max, mut freed) = (context.shape().free_leaves, 0);
        let mut search = Search { context, lying_on, pages_read: 0, met_damage: false };
        let first = zones.partition_point(|zone| *zone < self.next);
        for &(base, start) in zones.iter().cycle().skip(first).take(self.zones_left) {
            let zone = search.context.shape().zone_of(start);
            let mut dead = search.hidden_in(base, layers, &zone)?;
            if !dead.is_empty() {
                dead = dead.common_with(&search.entries_of(&layers[&base], &zone)?);
            }
            if !dead.is_empty() {
                freed += dead.iter().map(|run| run.end - run.start).sum::<u64>();
                layer_mut(layers, base).forget(search.context, start, &dead)?;
            }
            (self.next, self.zones_left) = ((base, start + 1), self.zones_left - 1);
            if search.pages_read >= pages_max {
                break;
            }
        }
        self.is_fruitful = freed > FRUITFUL_BLOCKS * search.pages_read as u64;
        self.is_hindered |= search.met_damage;
        Ok(self)
    }
}

impl<D: Disk> Search<'_, '_, D> {
    /// The blocks of `zone` that no image takes from this layer or from beneath it.
    fn hidden_in(
        &mut self,
        id: LayerId,
        layers: &Layers,
        zone: &Range<u64>,
    ) -> Result<Ranges, DiskError> {
        let (mut hidden, Some(uppers)) = (Ranges::default(), self.lying_on.get(&id)) else {
            return Ok(Ranges::default());
        };
        hidden.insert(zone.clone());
        for upper in uppers {
            let mut by_upper = self.hidden_in(*upper, layers, zone)?;
            if let Some(layer) = layers.get(upper) {
                for blocks in
                    [&self.entries_of(layer, zone)?, &layer.marks.zeros, &layer.marks.lost]
                {
                    hidden.common_with(blocks).iter().for_each(|run| by_upper.insert(run));
                }
            }
            hidden = hidden.common_with(&by_upper);
            if hidden.is_empty() {
                break;
            }
        }
        Ok(hidden)
    }

    /// The blocks of `zone` for which the layer is seen to have an entry.
    fn entries_of(&mut self, layer: &Layer, zone: &Range<u64>) -> Result<Ranges, DiskError> {
        let mut blocks = Ranges::default();
        let Some(zone) = layer.zones_from(zone.start).first().filter(|it| it.start == zone.start)
        else {
            return Ok(blocks);
        };
        let mut entries = Vec::new();
        zone.all_leaves().for_each(|leaf| self.context.announce(leaf));
        for leaf in zone.all_leaves() {
            let page = self.context.read_page(leaf)?;
            self.pages_read += 1;
            self.met_damage |= page.is_none();
            entries.extend(page.into_iter().flatten().map(|entry| entry.block));
        }
        entries.extend(zone.buffered().map(|entry| entry.block));
        for run in entries.chunk_by(|one, next| one + 1 == *next) {
            blocks.insert(run[0]..run[0] + run.len() as u64);
        }
        Ok(blocks)
    }
}
