//! Encodes a root's **map** (its layers, dropped leaves and allocation bitmaps) as a list of
//! changes to an earlier root's.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::heap::{Heap, HeapKind};
use super::layer::Layer;
use super::leaf::{Entry, Leaf};
use super::mask::Mask;
use super::overlay::Overlays;
use super::root::Root;
use super::stacks::LayerId;
use crate::geometry::Shape;
use crate::ranges::Ranges;

#[derive(Serialize, Deserialize)]
enum Step {
    /// Does nothing. It is encoded as a zero byte, so zeros can be used as padding.
    Nothing,
    /// Selects a layer, creating it if necessary, and replaces its zero and lost ranges
    /// and its overlays.
    Layer(LayerId, Ranges, Ranges, Overlays),
    /// Replaces the selected layer's leaf that has the same first block. A leaf without entries
    /// removes it.
    Leaf(Leaf),
    DropLayer(LayerId),
    /// Truncates the list of dropped leaves to this length.
    KeepToFree(usize),
    AddToFree(Leaf),
    Heap(HeapKind),
    /// Skips this many of the selected heap's segments, and flips these bits in the next one.
    Flip(usize, Mask),
    /// Gives the selected layer a loose entry, in place of any for the same block.
    Loose(Entry),
    /// Removes the selected layer's loose entry for this block.
    DropLoose(u64),
}

impl Root {
    /// Whether the map is small enough to be stored in the checkpoint file instead of a chain.
    pub(crate) fn is_small(&self) -> bool {
        let leaves: usize =
            self.layers.values().map(|it| it.leaves.len() + it.overlays.len()).sum();
        leaves + self.to_free.len() <= self.shape().small_map_leaves()
            && self.layers.values().all(|it| it.loose.is_empty())
    }

    pub(crate) fn shape(&self) -> Shape {
        self.index.shape
    }

    pub(crate) fn without_map(&self) -> Root {
        let (leaks, kept) = (self.leaks.are_possible().into(), self.kept.clone());
        Root { stacks: self.stacks.clone(), leaks, kept, ..Root::empty(self.index.shape) }
    }

    /// Passes `sink` each encoded step that leads from the map of `old` to this one.
    pub(crate) fn steps_from(&self, old: &Root, mut sink: impl FnMut(&[u8])) {
        let mut encoded = Vec::new();
        let mut emit = |step: Step| {
            let room = std::mem::take(&mut encoded);
            encoded = postcard::to_extend(&step, room).expect("a step can be encoded");
            sink(&encoded);
            encoded.clear();
        };
        let dropped = old.layers.keys().filter(|id| !self.layers.contains_key(id));
        dropped.for_each(|id| emit(Step::DropLayer(*id)));
        for (id, layer) in &self.layers {
            let before = old.layers.get(id);
            if !before.is_some_and(|before| Arc::ptr_eq(before, layer)) {
                let Layer { zeros, lost, overlays, .. } = &**layer;
                emit(Step::Layer(*id, zeros.clone(), lost.clone(), overlays.clone()));
                leaf_steps(before.map_or(&[], |it| &it.leaves), &layer.leaves, &mut emit);
                loose_steps(before.map_or(&[], |it| &it.loose), &layer.loose, &mut emit);
            }
        }
        let kept =
            old.to_free.iter().zip(&self.to_free).take_while(|(old, new)| old == new).count();
        emit(Step::KeepToFree(kept));
        self.to_free[kept..].iter().for_each(|leaf| emit(Step::AddToFree(*leaf)));
        for kind in [HeapKind::Data, HeapKind::Index] {
            emit(Step::Heap(kind));
            heap_steps(old.heap(kind), self.heap(kind), &mut emit);
        }
    }

    /// Adds the map that `steps` describe to a root [without one](Root::without_map).
    /// Returns `None` if they are invalid. They may be the concatenated steps of many checkpoints.
    pub(crate) fn with_map(mut self, mut steps: &[u8]) -> Option<Root> {
        let mut layers = BTreeMap::<LayerId, Layer>::new();
        let (mut layer, mut heap, mut segment) = (None, &mut self.data.used, 0usize);
        while !steps.is_empty() {
            let step;
            (step, steps) = postcard::take_from_bytes(steps).ok()?;
            match step {
                Step::Nothing => {}
                Step::Layer(id, zeros, lost, overlays) => {
                    let changed = layers.entry(id).or_default();
                    (changed.zeros, changed.lost, changed.overlays) = (zeros, lost, overlays);
                    layer = Some(changed);
                }
                Step::Leaf(leaf) => layer.as_mut()?.leaves.push(leaf),
                Step::Loose(entry) => {
                    let loose = &mut layer.as_mut()?.loose;
                    match loose.binary_search_by_key(&entry.block, |it| it.block) {
                        Ok(at) => loose[at] = entry,
                        Err(at) => loose.insert(at, entry),
                    }
                }
                Step::DropLoose(block) => {
                    let loose = &mut layer.as_mut()?.loose;
                    loose.remove(loose.binary_search_by_key(&block, |it| it.block).ok()?);
                }
                Step::DropLayer(id) => (layer, _) = (None, layers.remove(&id)),
                Step::KeepToFree(count) => self.to_free.truncate(count),
                Step::AddToFree(leaf) => self.to_free.push(leaf),
                Step::Heap(HeapKind::Data) => (heap, segment) = (&mut self.data.used, 0),
                Step::Heap(HeapKind::Index) => (heap, segment) = (&mut self.index.used, 0),
                Step::Flip(skip, blocks) => {
                    segment = segment.checked_add(skip)?;
                    if segment == heap.len() {
                        heap.push(Mask::default());
                    }
                    let used = heap.get_mut(segment)?;
                    *used = *used ^ blocks;
                    segment += 1;
                }
            }
        }
        layers.values_mut().for_each(|layer| keep_latest(&mut layer.leaves));
        self.layers = layers.into_iter().map(|(id, layer)| (id, Arc::new(layer))).collect();
        Some(self)
    }
}

fn leaf_steps(old: &[Leaf], new: &[Leaf], emit: &mut impl FnMut(Step)) {
    let mut old = old.iter().peekable();
    for leaf in new {
        while let Some(gone) = old.next_if(|old| old.first() < leaf.first()) {
            emit(Step::Leaf(gone.emptied()));
        }
        if old.next_if(|old| old.first() == leaf.first()) != Some(leaf) {
            emit(Step::Leaf(*leaf));
        }
    }
    old.for_each(|gone| emit(Step::Leaf(gone.emptied())));
}

fn loose_steps(old: &[Entry], new: &[Entry], emit: &mut impl FnMut(Step)) {
    let mut old = old.iter().peekable();
    for entry in new {
        while let Some(gone) = old.next_if(|old| old.block < entry.block) {
            emit(Step::DropLoose(gone.block));
        }
        if old.next_if(|old| old.block == entry.block) != Some(entry) {
            emit(Step::Loose(*entry));
        }
    }
    old.for_each(|gone| emit(Step::DropLoose(gone.block)));
}

/// A heap never has fewer segments than it had.
fn heap_steps(old: &Heap, new: &Heap, emit: &mut impl FnMut(Step)) {
    let mut next = 0;
    for (segment, used) in new.used.iter().enumerate() {
        let before = old.used.get(segment);
        if before != Some(used) {
            emit(Step::Flip(segment - next, before.map_or(*used, |before| *before ^ *used)));
            next = segment + 1;
        }
    }
}

/// Puts leaves in order, and keeps the last for each first block, unless that is empty.
fn keep_latest(leaves: &mut Vec<Leaf>) {
    leaves.sort_by_key(Leaf::first);
    leaves.dedup_by(|later, kept| {
        let replaces = later.first() == kept.first();
        if replaces {
            *kept = *later;
        }
        replaces
    });
    leaves.retain(|leaf| leaf.entries > 0);
    leaves.shrink_to_fit();
}

#[test]
fn the_format_is_pinned() {
    twinsite_formats::pin_stored::<Step>("node-map-step");
}
