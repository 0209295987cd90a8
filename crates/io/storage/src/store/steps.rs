//! Encodes the store's **map** (its sections, dropped leaves and allocation bitmaps) as steps.
//!
//! A checkpoint's steps give what it changed. A **sweep** gives every part of the map in full, a few
//! parts at each checkpoint. Each step sets something regardless of its old value, so the steps from
//! the start of a finished sweep onwards describe the whole map: a change to a part that the sweep
//! had not reached is replaced when it gets there.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::heap::{Address, Heap, HeapKind};
use super::index::{Index, SectionId};
use super::leaf::{Entry, Leaf};
use super::mask::Mask;
use super::pages::Pages;
use super::section::Section;
use super::snapshot::Snapshot;
use super::space::{Bitmaps, Space};
use crate::ranges::Ranges;

/// The variants' order is part of the disk format. New ones go at the end.
#[derive(Serialize, Deserialize)]
enum Step {
    /// Does nothing. It is encoded as a zero byte, so zeros can be used as padding.
    Nothing,
    /// Selects a section, and creates it if necessary.
    Section(SectionId),
    DropSection(SectionId),
    /// Replaces the selected section's zero and lost ranges.
    Ranges(Ranges, Ranges),
    /// Replaces the selected section's leaf that has the same first block.
    Leaf(Leaf),
    DropLeaf(u64),
    /// Replaces the entry for the same block in the selected section's buffer.
    Entry(Entry),
    DropEntry(u64),
    EmptyBuffer,
    /// Truncates the list of dropped leaves to this length.
    KeepToFree(usize),
    AddToFree(Leaf),
    /// Selects a heap, and the segment in it that the next [`Step::Segment`] is about.
    Heap(HeapKind, u64),
    /// Replaces the selected segment's bitmap, and selects the next segment.
    Segment(Mask),
    /// Marks blocks of a segment in the selected heap as used.
    Take(u64, Mask),
    Free(Address),
}

/// The next part of the map that a sweep will write.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Sweep(Part);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum Part {
    #[default]
    ToFree,
    Section(SectionId),
    Segment(HeapKind, u64),
}

/// A snapshot with the bitmaps that belong to it.
#[derive(Clone, Copy)]
pub(crate) struct Map<'a> {
    pub(crate) snapshot: &'a Snapshot,
    pub(crate) space: &'a Space,
}

/// Encoded steps.
#[derive(Default)]
pub(crate) struct Steps(pub(crate) Vec<u8>);

impl Map<'_> {
    /// Whether the map is small enough to be stored in the checkpoint file instead of a chain.
    pub(crate) fn is_small(&self) -> bool {
        let Map { snapshot, space } = self;
        let sections = snapshot.index.0.values();
        let items = sections.map(|section| section.pages.leaves.len() + section.buffer.len());
        let (segments, page) = (space.data.used().len(), snapshot.shape.leaf_entries);
        items.sum::<usize>() + snapshot.to_free.len() <= 2 * page && segments <= 64 * page
    }

    /// The steps that lead here from the map of the previous checkpoint, whose snapshot is `old`.
    pub(crate) fn changes_since(&self, old: &Snapshot) -> Steps {
        let (mut steps, new) = (Steps::default(), self.snapshot);
        let id = |(id, _): &(&SectionId, &Arc<Section>)| **id;
        pair_up(old.index.0.iter(), new.index.0.iter(), id, |id, old, new| match (old, new) {
            (Some((_, old)), Some((_, new))) if Arc::ptr_eq(old, new) => {}
            (Some((_, old)), Some((_, new))) => steps.section(id, old, new),
            (None, Some((_, new))) => steps.whole_section(id, new),
            (_, None) => steps.push(&Step::DropSection(id)),
        });
        steps.dropped_leaves(&old.to_free, &new.to_free);
        for kind in [HeapKind::Data, HeapKind::Index] {
            let changes = self.space.of(kind).changes();
            steps.push(&Step::Heap(kind, 0));
            changes.taken.iter().for_each(|(at, blocks)| steps.push(&Step::Take(*at, *blocks)));
            changes.freed.iter().for_each(|(address, _)| steps.push(&Step::Free(*address)));
        }
        steps
    }

    /// Continues a sweep until `steps` is at least `len` bytes long. Returns `None` if the sweep
    /// has finished.
    pub(crate) fn sweep(
        &self,
        Sweep(mut next): Sweep,
        steps: &mut Steps,
        len: usize,
    ) -> Option<Sweep> {
        while steps.0.len() < len {
            next = match next {
                Part::ToFree => {
                    steps.dropped_leaves(&[], &self.snapshot.to_free);
                    Part::Section(SectionId::default())
                }
                Part::Section(from) => match self.snapshot.index.0.range(from..).next() {
                    Some((&(layer, start), section)) => {
                        steps.whole_section((layer, start), section);
                        Part::Section((layer, start + 1))
                    }
                    None => Part::Segment(HeapKind::Data, 0),
                },
                Part::Segment(kind, from) => {
                    let rest = self.space.of(kind).used().get(from as usize..).unwrap_or_default();
                    let (count, all) =
                        (rest.len().min(self.snapshot.shape.leaf_entries), rest.len());
                    steps.push(&Step::Heap(kind, from));
                    rest[..count].iter().for_each(|used| steps.push(&Step::Segment(*used)));
                    match kind {
                        _ if count < all => Part::Segment(kind, from + count as u64),
                        HeapKind::Data => Part::Segment(HeapKind::Index, 0),
                        HeapKind::Index => return None,
                    }
                }
            };
        }
        Some(Sweep(next))
    }
}

impl Steps {
    fn push(&mut self, step: &Step) {
        let encoded = postcard::to_extend(step, std::mem::take(&mut self.0));
        self.0 = encoded.expect("a step can be encoded");
    }

    fn whole_section(&mut self, id: SectionId, section: &Section) {
        self.push(&Step::DropSection(id));
        self.section(id, &Section::default(), section);
    }

    fn section(&mut self, id: SectionId, old: &Section, new: &Section) {
        self.push(&Step::Section(id));
        if !Arc::ptr_eq(&old.pages, &new.pages) {
            let (old, new) = (&old.pages, &new.pages);
            if (&old.zeros, &old.lost) != (&new.zeros, &new.lost) {
                self.push(&Step::Ranges(new.zeros.clone(), new.lost.clone()));
            }
            self.list(&old.leaves, &new.leaves, Leaf::first, Step::Leaf, Step::DropLeaf);
        }
        if new.buffer.is_empty() {
            self.push(&Step::EmptyBuffer);
        } else {
            self.list(&old.buffer, &new.buffer, |it| it.block, Step::Entry, Step::DropEntry);
        }
    }

    /// Adds the steps from one list to another. Both are in the order of `key`.
    fn list<T: Copy + Eq>(
        &mut self,
        old: &[T],
        new: &[T],
        key: impl Fn(&T) -> u64,
        set: impl Fn(T) -> Step,
        remove: impl Fn(u64) -> Step,
    ) {
        pair_up(
            old.iter(),
            new.iter(),
            |it| key(it),
            |key, old, new| match new {
                _ if old == new => {}
                Some(new) => self.push(&set(*new)),
                None => self.push(&remove(key)),
            },
        );
    }

    fn dropped_leaves(&mut self, old: &[Leaf], new: &[Leaf]) {
        let kept = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        self.push(&Step::KeepToFree(kept));
        new[kept..].iter().for_each(|leaf| self.push(&Step::AddToFree(*leaf)));
    }
}

/// Calls `visit` for each key of either sequence, with the item that each has for it. Both must be
/// in the order of `key`.
fn pair_up<T, K: Copy + Ord>(
    old: impl Iterator<Item = T>,
    new: impl Iterator<Item = T>,
    key: impl Fn(&T) -> K,
    mut visit: impl FnMut(K, Option<T>, Option<T>),
) {
    let mut old = old.peekable();
    for item in new {
        let at = key(&item);
        while let Some(gone) = old.next_if(|old| key(old) < at) {
            visit(key(&gone), Some(gone), None);
        }
        visit(at, old.next_if(|old| key(old) == at), Some(item));
    }
    old.for_each(|gone| visit(key(&gone), Some(gone), None));
}

/// A section whose steps are being read. Each list holds changes in the order of their steps.
#[derive(Default)]
struct Loading {
    zeros: Ranges,
    lost: Ranges,
    leaves: Vec<(u64, Option<Leaf>)>,
    buffer: Vec<(u64, Option<Entry>)>,
}

impl Snapshot {
    pub(crate) fn without_map(&self) -> Snapshot {
        Snapshot {
            stacks: self.stacks.clone(),
            has_leaks: self.has_leaks,
            ..Snapshot::empty(self.shape)
        }
    }

    /// Adds the map that `steps` describe to a snapshot [without one](Snapshot::without_map).
    /// Returns `None` if they are invalid. They must include a whole sweep.
    pub(crate) fn with_map(mut self, mut steps: &[u8]) -> Option<(Snapshot, Bitmaps)> {
        let (mut sections, mut bitmaps) = (BTreeMap::<_, Loading>::new(), Bitmaps::default());
        let (mut section, mut heap, mut segment) = (None, self.data_heap(), 0);
        // Every segment has a step of its own somewhere.
        let segments_max = steps.len() as u64;
        let mut change_bitmap = |heap: Heap, segment: u64, change: &dyn Fn(Mask) -> Mask| {
            let (used, at) = (bitmaps.of_mut(heap.kind), segment as usize);
            (segment < segments_max).then(|| {
                used.resize(used.len().max(at + 1), Mask::default());
                used[at] = change(used[at]);
            })
        };
        while !steps.is_empty() {
            let step;
            (step, steps) = postcard::take_from_bytes(steps).ok()?;
            match step {
                Step::Nothing => {}
                Step::Section(id) => section = Some(sections.entry(id).or_default()),
                Step::DropSection(id) => (section, _) = (None, sections.remove(&id)),
                Step::Ranges(zeros, lost) => {
                    let section = section.as_mut()?;
                    (section.zeros, section.lost) = (zeros, lost);
                }
                Step::Leaf(leaf) => section.as_mut()?.leaves.push((leaf.first(), Some(leaf))),
                Step::DropLeaf(first) => section.as_mut()?.leaves.push((first, None)),
                Step::Entry(entry) => section.as_mut()?.buffer.push((entry.block, Some(entry))),
                Step::DropEntry(block) => section.as_mut()?.buffer.push((block, None)),
                Step::EmptyBuffer => section.as_mut()?.buffer = Vec::new(),
                Step::KeepToFree(count) => self.to_free.truncate(count),
                Step::AddToFree(leaf) => self.to_free.push(leaf),
                Step::Heap(kind, from) => (heap.kind, segment) = (kind, from),
                Step::Segment(blocks) => {
                    change_bitmap(heap, segment, &|_| blocks)?;
                    segment += 1;
                }
                Step::Take(at, blocks) => change_bitmap(heap, at, &|used| used | blocks)?,
                Step::Free(address) => {
                    let (at, block) = heap.segment_of(address);
                    change_bitmap(heap, at, &|used| used - block)?;
                }
            }
        }
        let finish = |(id, Loading { zeros, lost, leaves, buffer })| {
            let pages = Pages { leaves: latest(leaves), zeros, lost };
            (id, Arc::new(Section::new(pages, latest(buffer))))
        };
        self.index = Index(sections.into_iter().map(finish).collect());
        Some((self, bitmaps))
    }
}

/// The item that the last change to each key sets, in the order of the keys.
fn latest<T: Copy>(mut changes: Vec<(u64, Option<T>)>) -> Vec<T> {
    changes.sort_by_key(|(key, _)| *key);
    let by_key = changes.chunk_by(|one, next| one.0 == next.0);
    let mut items: Vec<T> = by_key.filter_map(|changes| changes.last()?.1).collect();
    items.shrink_to_fit();
    items
}
