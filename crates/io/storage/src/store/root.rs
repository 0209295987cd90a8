//! The store's part of a checkpoint.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::allocator::Space;
use super::heap::Heap;
use super::kept::Kept;
use super::layer::{self, Layer};
use super::leaf::Leaf;
use super::leak_search::Leaks;
use super::page_cache::PageCache;
use super::schedule::Backlog;
use super::shared_bases::BaseLap;
use super::stacks::{LayerId, Stacks};
use super::zone::Zone;
use crate::encryption::StoreKeys;
use crate::geometry::Shape;

/// While the index has at most this many segments, every checkpoint checks all the pages' places.
const CHECKED_SEGMENTS_MAX: usize = 64;

pub(super) type Layers = BTreeMap<LayerId, Arc<Layer>>;

/// What reads need of the store's state at a checkpoint. Neither it nor any block that it refers to
/// is ever modified.
pub(crate) struct Root {
    pub(super) stacks: Arc<Stacks>,
    /// An empty layer has no entry. One that no stack names is being moved to `to_free`.
    pub(super) layers: Layers,
    /// For each layer that has taken over another's contents in a fold, the id under which the
    /// previous root has those. That id is the lower of the two, and is no longer in use.
    pub(super) origins: BTreeMap<LayerId, LayerId>,
    pub(super) backlog: Backlog,
    pub(super) base_lap: BaseLap,
    /// Leaves that have been dropped from their layers. Each page must still be read to free its
    /// data blocks.
    pub(super) to_free: Vec<Leaf>,
    pub(super) data: Heap,
    pub(super) index: Heap,
    pub(super) cache: PageCache,
    pub(super) leaks: Leaks,
    pub(super) kept: Kept,
    pub(crate) keys: Option<Arc<StoreKeys>>,
}

impl Root {
    pub(crate) fn shape(&self) -> Shape {
        self.index.shape
    }

    /// Whether the map is small enough to be stored in the checkpoint file instead of a chain.
    pub(crate) fn is_small(&self) -> bool {
        self.leaves().nth(self.shape().small_map_leaves()).is_none()
            && self.zones().all(Zone::is_merged)
    }

    /// More bytes than the steps of its layers and leaves take.
    pub(super) fn map_bytes_max(&self) -> u64 {
        let marks = self.layers.values().map(|layer| &layer.marks);
        let marks = marks
            .map(|it| 1 + it.zeros.run_count() + it.lost.run_count() + 128 * it.overlays.len());
        let buffered = self.zones().map(|zone| zone.buffer.len());
        40 * (self.leaves().count() + marks.chain(buffered).sum::<usize>()) as u64
    }

    /// Checks the invariants that the store relies on. A checksum shows only that a checkpoint is
    /// unchanged since it was written.
    pub(super) fn is_valid(&self, space: &Space) -> bool {
        self.has_valid_parts(&Layers::new()) && self.has_its_pages_in(space)
    }

    /// The same without the work that grows with the store, given the root that this was made from.
    pub(super) fn is_valid_after(&self, valid: &Root, space: &Space) -> bool {
        let is_large = space.index.bitmap().used.len() > CHECKED_SEGMENTS_MAX;
        self.has_valid_parts(&valid.layers) && (is_large || self.has_its_pages_in(space))
    }

    /// What the layer `id` was made from, given the previous root's layers.
    pub(super) fn before<'a>(&self, id: &LayerId, old: &'a Layers) -> Option<&'a Arc<Layer>> {
        old.get(self.origins.get(id).unwrap_or(id))
    }

    fn has_valid_parts(&self, valid: &Layers) -> bool {
        let shape = self.shape();
        let is_valid = |(id, layer): (_, &Arc<Layer>)| match self.before(id, valid) {
            Some(valid) => Arc::ptr_eq(layer, valid) || layer.is_valid_after(valid, shape),
            None => layer.is_valid_after(&Layer::default(), shape),
        };
        self.stacks.is_valid()
            && self.layers.keys().next_back().is_none_or(|id| self.stacks.has_issued(*id))
            && self.kept.is_valid(shape)
            && self.layers.iter().all(is_valid)
            && self.to_free.iter().all(|leaf| layer::is_valid(leaf.blocks(), shape))
    }

    fn has_its_pages_in(&self, space: &Space) -> bool {
        space.index.bitmap().holds_once_each(self.leaves().map(|leaf| leaf.page))
    }

    pub(super) fn zones(&self) -> impl Iterator<Item = &Zone> {
        self.layers.values().flat_map(|layer| &layer.zones)
    }

    fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.layers.values().flat_map(|layer| layer.all_leaves()).chain(&self.to_free)
    }

    pub(super) fn is_freeing(&self) -> bool {
        let kept = LazyCell::new(|| self.kept.pages());
        self.to_free.iter().any(|leaf| !kept.contains(&leaf.page))
            || self.stacks.folding().any(|it| it.layers.len() > 1)
            || self.backlog.hides_dropped
            || self.base_lap.is_freeing()
    }

    pub(super) fn has_cleanup_work(&self) -> bool {
        self.is_freeing()
            || self.backlog.has_ripe_zone
            || self.base_lap.is_under_way()
            || !self.index.worn.is_empty()
            || self.leaks.is_search_due()
    }
}
