//! A root as the checkpoint file has it, and how it is loaded together with the steps of its chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::allocator::{Allocator, Space};
use super::bitmap::Bitmap;
use super::buffer::Buffer;
use super::heap::{Address, Heap, HeapKind};
use super::kept::Kept;
use super::layer::{Layer, Marks};
use super::leaf::{Entry, Leaf};
use super::leak_search::Leaks;
use super::mask::Mask;
use super::overlay::Overlays;
use super::page_cache::PageCache;
use super::root::Root;
use super::schedule::Backlog;
use super::shared_bases::BaseLap;
use super::stacks::{LayerId, Stacks};
use super::steps::{Map, Step};
use super::zone::Zone;
use crate::encryption::StoreKeys;
use crate::geometry::Shape;
use crate::ranges::Ranges;

/// Appends more of a chain to a buffer, and returns whether there was any.
pub(crate) type Refill<'a> = &'a mut dyn FnMut(&mut Vec<u8>) -> bool;

/// Its layers, dropped leaves and bitmaps are empty unless the root [is small](Root::is_small).
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename = "Root")]
pub(crate) struct SavedRoot {
    stacks: Arc<Stacks>,
    layers: BTreeMap<LayerId, SavedLayer>,
    to_free: Vec<Leaf>,
    data: Bitmap,
    index: Bitmap,
    leaks: Leaks,
    kept: Kept,
    /// They are saved apart, with the other secrets.
    #[serde(skip)]
    pub(crate) keys: Option<Arc<StoreKeys>>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename = "Layer")]
struct SavedLayer {
    leaves: Vec<Leaf>,
    zeros: Ranges,
    lost: Ranges,
    overlays: Overlays,
}

/// A layer whose steps are being read.
#[derive(Default)]
struct LoadingLayer {
    zones: BTreeMap<u64, LoadingZone>,
    marks: Marks,
}

/// The changes to each tier, in the order of their steps.
#[derive(Default)]
struct LoadingZone {
    buffer: Vec<(u64, Option<Entry>)>,
    spill: Vec<Leaf>,
    base: Vec<Leaf>,
}

impl SavedRoot {
    pub(super) fn empty(shape: Shape) -> SavedRoot {
        SavedRoot {
            stacks: Arc::default(),
            layers: BTreeMap::new(),
            to_free: Vec::new(),
            data: Bitmap::new(HeapKind::Data, shape),
            index: Bitmap::new(HeapKind::Index, shape),
            leaks: Leaks::None,
            kept: Kept::default(),
            keys: None,
        }
    }

    pub(crate) fn without_map(root: &Root) -> SavedRoot {
        let (leaks, kept) = (root.leaks.are_possible().into(), root.kept.clone());
        let (stacks, keys) = (root.stacks.clone(), root.keys.clone());
        SavedRoot { stacks, leaks, kept, keys, ..SavedRoot::empty(root.shape()) }
    }

    pub(crate) fn of(Map { root, space }: Map) -> SavedRoot {
        assert!(root.is_small(), "only a chain has waiting entries");
        let save = |(id, layer): (&LayerId, &Arc<Layer>)| {
            let Marks { zeros, lost, overlays } = layer.marks.clone();
            let leaves = layer.paged_leaves().copied().collect();
            (*id, SavedLayer { leaves, zeros, lost, overlays })
        };
        SavedRoot {
            layers: root.layers.iter().map(save).collect(),
            to_free: root.to_free.clone(),
            data: space.data.bitmap().clone(),
            index: space.index.bitmap().clone(),
            ..SavedRoot::without_map(root)
        }
    }

    /// Returns `None` if anything is invalid.
    pub(crate) fn open(self) -> Option<(Root, Space)> {
        self.open_with(0, &mut |_| false)
    }

    /// The same after the steps of its chain, which has `len` bytes.
    pub(crate) fn open_with(mut self, len: usize, refill: Refill) -> Option<(Root, Space)> {
        let shape = self.index.shape;
        (shape.is_valid() && self.data.shape == shape).then_some(())?;
        let mut layers = BTreeMap::<LayerId, LoadingLayer>::new();
        for (id, SavedLayer { leaves, zeros, lost, overlays }) in std::mem::take(&mut self.layers) {
            let layer = layers.entry(id).or_default();
            layer.marks = Marks { zeros, lost, overlays };
            leaves.into_iter().for_each(|leaf| layer.zone(leaf.first(), shape).base.push(leaf));
        }
        self.replay(len, refill, &mut layers)?;
        let SavedRoot { stacks, to_free, data, index, leaks, kept, keys, .. } = self;
        (data.is_valid(HeapKind::Data) && index.is_valid(HeapKind::Index)).then_some(())?;
        let space = Space { data: Allocator::new(data), index: Allocator::new(index) };
        let layers = layers.into_iter().map(|(id, layer)| (id, Arc::new(layer.finish()))).collect();
        let [data, mut index] = [HeapKind::Data, HeapKind::Index].map(|it| Heap::new(it, shape));
        index.key = keys.as_ref().map(|keys| keys.index);
        let root = Root {
            stacks,
            backlog: Backlog::of(&layers, shape),
            base_lap: BaseLap::new(),
            layers,
            origins: BTreeMap::new(),
            to_free,
            data,
            index,
            cache: PageCache::new(shape),
            leaks,
            kept,
            keys,
        };
        root.is_valid(&space).then_some((root, space))
    }

    fn replay(
        &mut self,
        len: usize,
        refill: Refill,
        layers: &mut BTreeMap<LayerId, LoadingLayer>,
    ) -> Option<()> {
        // Every segment has a step of its own somewhere.
        let (shape, segments_max) = (self.index.shape, len);
        let (mut layer, mut heap, mut next_segment) = (None, &mut self.data, 0usize);
        let mut next_block = 0u64;
        let change = |heap: &mut Bitmap, segment: usize, change: &dyn Fn(Mask) -> Mask| {
            (segment < segments_max).then(|| {
                heap.used.resize(heap.used.len().max(segment + 1), Mask::default());
                heap.used[segment] = change(heap.used[segment]);
            })
        };
        let mut buffer = Vec::new();
        let mut steps = &buffer[..];
        loop {
            let step;
            (step, steps) = match postcard::take_from_bytes(steps) {
                Err(postcard::Error::DeserializeUnexpectedEnd) => {
                    let used = buffer.len() - steps.len();
                    buffer.drain(..used);
                    if !refill(&mut buffer) {
                        return buffer.is_empty().then_some(());
                    }
                    (Step::Nothing, &buffer[..])
                }
                other => other.ok()?,
            };
            match step {
                // Padding is a long run of these.
                Step::Nothing => steps = &steps[steps.iter().take_while(|it| **it == 0).count()..],
                Step::Layer(id, zeros, lost, overlays) => {
                    let changed = layers.entry(id).or_default();
                    changed.marks = Marks { zeros, lost, overlays };
                    layer = Some(changed);
                }
                Step::DropLayer(id) => (layer, _) = (None, layers.remove(&id)),
                Step::MoveLayer(from, to) => {
                    let moved = layers.remove(&from).unwrap_or_default();
                    (layer, _) = (None, layers.insert(to, moved));
                }
                Step::Leaf(leaf) => layer.as_mut()?.zone(leaf.first(), shape).base.push(leaf),
                Step::Spilled(leaf) => layer.as_mut()?.zone(leaf.first(), shape).spill.push(leaf),
                Step::Buffered(entry) => {
                    entry.is_valid().then_some(())?;
                    layer
                        .as_mut()?
                        .zone(entry.block, shape)
                        .buffer
                        .push((entry.block, Some(entry)));
                }
                Step::Unbuffered(block) => {
                    layer.as_mut()?.zone(block, shape).buffer.push((block, None));
                }
                Step::EmptyBuffer(start) => layer.as_mut()?.zone(start, shape).buffer = Vec::new(),
                Step::KeepToFree(count) => self.to_free.truncate(count),
                Step::AddToFree(leaf) => self.to_free.push(leaf),
                Step::Heap(HeapKind::Data) => {
                    (heap, next_segment, next_block) = (&mut self.data, 0, 0)
                }
                Step::Heap(HeapKind::Index) => {
                    (heap, next_segment, next_block) = (&mut self.index, 0, 0)
                }
                Step::Flip(skip, blocks) => {
                    let segment = next_segment.checked_add(skip)?;
                    change(heap, segment, &|used| used ^ blocks)?;
                    next_segment = segment + 1;
                }
                Step::Take(segment, blocks) => change(heap, segment, &|used| used | blocks)?,
                Step::Free(skip, count) => {
                    let first = next_block.checked_add(skip)?;
                    next_block = first.checked_add(count.into())?;
                    (first..next_block).for_each(|block| _ = heap.release(Address(block)));
                }
            }
        }
    }
}

impl LoadingLayer {
    fn zone(&mut self, block: u64, shape: Shape) -> &mut LoadingZone {
        self.zones.entry(block - block % shape.zone_blocks).or_default()
    }

    fn finish(self) -> Layer {
        let leaves = |changes| {
            let mut leaves = latest(changes, Leaf::first);
            leaves.retain(|leaf| leaf.entries > 0);
            leaves.into()
        };
        let zones = self.zones.into_iter().map(|(start, LoadingZone { buffer, spill, base })| {
            let entries = latest(buffer, |it| it.0).into_iter().filter_map(|it| it.1);
            let buffer = Buffer::of(start, &Vec::from_iter(entries));
            Zone { buffer, spill: leaves(spill), base: leaves(base), ..Zone::new(start) }
        });
        Layer { zones: zones.filter(|zone| !zone.is_empty()).collect(), marks: self.marks }
    }
}

/// The last change for each key, in the order of the keys.
fn latest<T: Copy>(mut changes: Vec<T>, key: impl Fn(&T) -> u64) -> Vec<T> {
    changes.sort_by_key(&key);
    changes.dedup_by(|later, kept| {
        let replaces = key(later) == key(kept);
        if replaces {
            *kept = *later;
        }
        replaces
    });
    changes
}
