//! Encodes the store's **map** (its layers, dropped leaves and allocation bitmaps) as steps.
//!
//! A checkpoint's steps give what it changed. A **sweep** gives every part of the map, a few parts at
//! each checkpoint. Each step adds or removes something regardless of what was there, so the steps from
//! the start of a finished sweep onwards describe the whole map.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::allocator::Space;
use super::buffer;
use super::heap::{Address, HeapKind};
use super::layer::Marks;
use super::leaf::{Entry, Leaf};
use super::mask::Mask;
use super::overlay::Overlays;
use super::root::Root;
use super::stacks::LayerId;
use super::zone::{Tier, Zone};
use crate::ranges::Ranges;

#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    /// Does nothing. It is encoded as a zero byte, so zeros can be used as padding.
    Nothing,
    /// Selects a layer, creating it if necessary, and replaces its zero and lost ranges
    /// and its overlays.
    Layer(LayerId, Ranges, Ranges, Overlays),
    /// Replaces the leaf in the selected layer's bases that has the same first block. A leaf without
    /// entries removes it.
    Leaf(Leaf),
    DropLayer(LayerId),
    /// Truncates the list of dropped leaves to this length.
    KeepToFree(usize),
    AddToFree(Leaf),
    Heap(HeapKind),
    /// Skips this many of the selected heap's segments, and flips these bits in the next one. Only
    /// format 12 writes it.
    Flip(usize, Mask),
    /// As `Leaf`, for the spills.
    Spilled(Leaf),
    /// Buffers an entry in the selected layer, in place of any for the same block.
    Buffered(Entry),
    Unbuffered(u64),
    /// Empties the buffer of the selected layer's zone that has this block.
    EmptyBuffer(u64),
    /// Marks blocks of a segment in the selected heap as used.
    Take(usize, Mask),
    /// Skips so many blocks of the selected heap since the last that were freed, and frees the next few.
    Free(u64, u8),
    /// Gives the first layer's contents to the second, in place of its own. The first has the lower id,
    /// so a sweep has either finished it or not begun the second.
    MoveLayer(LayerId, LayerId),
}

/// A root with the allocators that belong to it.
#[derive(Clone, Copy)]
pub(crate) struct Map<'a> {
    pub(crate) root: &'a Root,
    pub(super) space: &'a Space,
}

/// The next part of the map that a sweep will write.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sweep(Part);

#[derive(Clone, Copy, Default)]
enum Part {
    #[default]
    ToFree,
    Zone(LayerId, u64),
    Segment(HeapKind, usize),
}

struct Encoder<'a>(&'a mut Vec<u8>);

impl Map<'_> {
    /// The steps that lead here from the map of the previous checkpoint, whose root is `old`.
    pub(crate) fn changes_since(&self, old: &Root) -> Vec<u8> {
        let (mut encoded, new, none) = (Vec::new(), self.root, Arc::default());
        let mut steps = Encoder(&mut encoded);
        new.origins.iter().for_each(|(to, from)| steps.push(Step::MoveLayer(*from, *to)));
        let dropped = old.layers.keys().filter(|id| !new.layers.contains_key(id));
        dropped.for_each(|id| steps.push(Step::DropLayer(*id)));
        for (id, layer) in &new.layers {
            let before = new.before(id, &old.layers).unwrap_or(&none);
            if !Arc::ptr_eq(before, layer) {
                steps.select(*id, &layer.marks);
                layer.pair_zones(before, |old, new| steps.zone(old, new));
            }
        }
        steps.dropped_leaves(&old.to_free, &new.to_free);
        for kind in [HeapKind::Data, HeapKind::Index] {
            let changes = self.space.of(kind).changes();
            steps.push(Step::Heap(kind));
            changes.taken.iter().for_each(|(at, blocks)| steps.push(Step::Take(*at, *blocks)));
            steps.free(changes.freed.iter().map(|(Address(block), _)| *block).collect());
        }
        encoded
    }

    /// Continues a sweep by about `len` bytes. Returns `None` if it has finished.
    pub(crate) fn sweep(&self, from: Sweep, encoded: &mut Vec<u8>, len: usize) -> Option<Sweep> {
        let (end, Sweep(mut next), mut steps) = (encoded.len() + len, from, Encoder(encoded));
        while steps.0.len() < end {
            next = match next {
                Part::ToFree => {
                    steps.dropped_leaves(&[], &self.root.to_free);
                    Part::Zone(LayerId::default(), 0)
                }
                Part::Zone(id, start) => self.sweep_zones(id, start, &mut steps, end),
                Part::Segment(kind, mut at) => {
                    let all = &self.space.of(kind).bitmap().used;
                    steps.push(Step::Heap(kind));
                    while let Some(used) = all.get(at) {
                        steps.push(Step::Take(at, *used));
                        at += 1;
                        if steps.0.len() >= end {
                            break;
                        }
                    }
                    match kind {
                        _ if at < all.len() => Part::Segment(kind, at),
                        HeapKind::Data => Part::Segment(HeapKind::Index, 0),
                        HeapKind::Index => return None,
                    }
                }
            };
        }
        Some(Sweep(next))
    }

    /// Writes at least one zone of the next layer, and stops once `steps` has reached `end`.
    ///
    /// Selecting a layer replaces its marks, which can be far longer than a part. So they follow its
    /// last zone, and until then the unfinished sweep has none.
    fn sweep_zones(&self, from: LayerId, start: u64, steps: &mut Encoder, end: usize) -> Part {
        let Some((&id, layer)) = self.root.layers.range(from..).next() else {
            return Part::Segment(HeapKind::Data, 0);
        };
        steps.select(id, &Marks::default());
        for zone in layer.zones_from(if id == from { start } else { 0 }) {
            steps.zone(&Zone::new(zone.start), zone);
            if steps.0.len() >= end {
                return Part::Zone(id, zone.start + 1);
            }
        }
        steps.select(id, &layer.marks);
        Part::Zone(id.next(), 0)
    }
}

impl Encoder<'_> {
    fn push(&mut self, step: Step) {
        let encoded = postcard::to_extend(&step, std::mem::take(self.0));
        *self.0 = encoded.expect("a step can be encoded");
    }

    fn select(&mut self, id: LayerId, marks: &Marks) {
        let Marks { zeros, lost, overlays } = marks.clone();
        self.push(Step::Layer(id, zeros, lost, overlays));
    }

    fn zone(&mut self, old: &Zone, new: &Zone) {
        for tier in Tier::ALL.into_iter().filter(|it| !old.leaves(*it).is(new.leaves(*it))) {
            let step = if tier == Tier::Base { Step::Leaf } else { Step::Spilled };
            let (old, new) = (old.leaves(tier), new.leaves(tier));
            self.list(old, new, Leaf::first, |leaf| step(*leaf), |gone| step(gone.emptied()));
        }
        let (start, old, new) = (new.start, &old.buffer.0, &new.buffer.0);
        if new.is_empty() && !old.is_empty() {
            self.push(Step::EmptyBuffer(start));
        } else if !old.is(new) {
            let set = |packed: &u128| Step::Buffered(Entry::unpack(*packed, start));
            let remove = |packed: &u128| Step::Unbuffered(start + buffer::offset(packed));
            self.list(old, new, buffer::offset, set, remove);
        }
    }

    /// Adds the steps from one list to another. Both are in the order of `key`.
    fn list<T: Eq>(
        &mut self,
        mut old: &[T],
        mut new: &[T],
        key: impl Fn(&T) -> u64,
        set: impl Fn(&T) -> Step,
        remove: impl Fn(&T) -> Step,
    ) {
        loop {
            let same = old.iter().zip(new).take_while(|(old, new)| old == new).count();
            (old, new) = (&old[same..], &new[same..]);
            match (old.first(), new.first()) {
                (None, None) => return,
                (Some(gone), next) if next.is_none_or(|next| key(gone) < key(next)) => {
                    self.push(remove(gone));
                    old = &old[1..];
                }
                (before, _) => {
                    self.push(set(&new[0]));
                    old = &old[usize::from(before.is_some_and(|it| key(it) == key(&new[0])))..];
                    new = &new[1..];
                }
            }
        }
    }

    fn free(&mut self, mut blocks: Vec<u64>) {
        blocks.sort_unstable();
        blocks.dedup();
        let (runs, mut next) = (blocks.chunk_by(|one, next| one + 1 == *next), 0);
        for run in runs.flat_map(|run| run.chunks(u8::MAX.into())) {
            self.push(Step::Free(run[0] - next, run.len() as u8));
            next = run[0] + run.len() as u64;
        }
    }

    fn dropped_leaves(&mut self, old: &[Leaf], new: &[Leaf]) {
        let kept = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        self.push(Step::KeepToFree(kept));
        new[kept..].iter().for_each(|leaf| self.push(Step::AddToFree(*leaf)));
    }
}

#[test]
fn the_format_is_pinned() {
    twinsite_formats::pin_stored::<Step>("node-map-step");
}

#[test]
fn a_deleted_volume_takes_a_few_bytes_for_each_megabyte() {
    let mut encoded = Vec::new();
    Encoder(&mut encoded).free((1 << 31..).take(256_000).collect());
    assert!(encoded.len() < 4000, "{} bytes", encoded.len());
}
