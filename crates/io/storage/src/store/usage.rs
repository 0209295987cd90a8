//! Counts how much data volumes hold, and estimates how much of it only their snapshots have.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::store::ImageId;

use super::layer::Layer;
use super::overlap::Sampler;
use super::stacks::{Difference, LayerId};
use super::zone::Zone;
use super::{Root, Space, Store};
use crate::disk::FileDisk;

/// A layer may have millions of trims. What they hide is found for at most this many of each length.
const SAMPLE: usize = 1024;

/// The bytes in so many holes are counted. A few trims always leave some.
pub(super) const FEW_HOLES: usize = 64;

/// The store's contents at its last checkpoint, and how many holes it has yet to punch. Like a pending
/// read, it delays a later checkpoint for as long as it is kept.
pub struct Usage {
    root: Arc<Root>,
    holes: usize,
    hole_blocks: u64,
    sampler: Option<RefCell<Sampler>>,
}

impl Store {
    pub fn usage(&self) -> Usage {
        let hole_blocks =
            self.taken_hole_blocks + self.space.as_ref().map_or(0, Space::hole_blocks);
        Usage { root: self.root.clone(), holes: self.holes(), hole_blocks, sampler: None }
    }
}

impl Usage {
    /// Has the estimates of what snapshots hold checked against the index, so that they wait for the disk.
    pub(crate) fn checked_on(self, disk: FileDisk) -> Usage {
        Usage { sampler: Some(Sampler::new(disk).into()), ..self }
    }

    /// The volume's bytes of data, without the writes since the last checkpoint. It
    /// includes overwritten blocks that have not been freed yet, but not those that a clone shares with its origin.
    pub fn bytes(&self, volume: ImageId) -> u64 {
        self.root.stacks.stack(volume).iter().map(|layer| self.blocks_in(*layer) * BLOCK).sum()
    }

    /// The volumes that have been written, in order.
    pub fn volumes(&self) -> impl Iterator<Item = ImageId> {
        self.root.stacks.images().map(|(volume, _)| volume)
    }

    /// Each snapshot with its volume, and an estimate of the bytes that it is the last to have. The
    /// volume's [`bytes`](Usage::bytes) includes those. One that a rollback or a clone
    /// has put to use again counts as holding nothing.
    pub fn snapshots(&self) -> impl Iterator<Item = (ImageId, ImageId, u64)> {
        let Root { stacks, layers, .. } = &*self.root;
        let saved =
            move |ids: &[LayerId]| Vec::from_iter(ids.iter().filter_map(|id| layers.get(id)));
        stacks.snapshots().map(move |(snapshot, volume)| {
            if stacks.has_branch_on(snapshot) {
                return (snapshot, volume, 0);
            }
            let next = stacks.image_after(snapshot, volume);
            let Difference { shared, undone } = stacks.difference(&next, snapshot);
            let (mut beneath, above) = (saved(&next[..shared]), saved(&next[shared..]));
            let mut blocks: u64 = above.iter().map(|layer| self.hidden_by(layer, &beneath)).sum();
            beneath.clear();
            for layer in saved(&undone) {
                blocks += entries(layer).saturating_sub(self.hidden_by(layer, &beneath));
                beneath.push(layer);
            }
            (snapshot, volume, blocks * BLOCK)
        })
    }

    /// An estimate of the bytes that the snapshot was the first to have, and that its volume has no longer.
    pub fn replaced_bytes(&self, snapshot: ImageId, volume: ImageId) -> u64 {
        let Root { stacks, layers, .. } = &*self.root;
        let (stack, live) = (stacks.stack(snapshot), stacks.image(volume));
        let Some((_, beneath)) =
            stack.split_last().filter(|_| !stacks.has_clone_on(snapshot, volume))
        else {
            return 0;
        };
        let replaced = |id: &LayerId| {
            let (layer, blocks) = (layers.get(id)?, self.blocks_in(*id));
            let Some(at) = live.iter().position(|it| it == id) else { return Some(blocks) };
            let later = Vec::from_iter(live[at + 1..].iter().filter_map(|id| layers.get(id)));
            // What two layers have in common is estimated alike from either side.
            let mut hidden = self.overwritten_by(layer, &later);
            for trimming in later {
                hidden += if hidden < blocks { self.trimmed_by(trimming, &[layer]) } else { 0 };
            }
            Some(hidden.min(blocks))
        };
        stack[stacks.shared_depth(beneath)..].iter().filter_map(replaced).sum::<u64>() * BLOCK
    }

    /// How much of the estimate in [`snapshots`](Usage::snapshots) may be writes that only filled holes.
    pub fn doubtful_bytes(&self, snapshot: ImageId, volume: ImageId) -> u64 {
        let Root { stacks, layers, .. } = &*self.root;
        let next = stacks.image_after(snapshot, volume);
        let (beneath, above) = next.split_at(stacks.difference(&next, snapshot).shared);
        let beneath = Vec::from_iter(beneath.iter().filter_map(|id| layers.get(id)));
        let doubtful = |span: Range<u64>, entries: u64| {
            let len = span.end - span.start;
            let covered = self.entries_of(&beneath, span, len);
            entries.min(covered) - entries.min(len).saturating_sub(len - covered)
        };
        let above = above.iter().filter_map(|id| layers.get(id));
        above.flat_map(|it| &it.zones).map(|it| doubtful(it.span(), it.entries()) * BLOCK).sum()
    }

    /// Each volume, with the bytes that it and its snapshots share with no clone.
    pub fn unshared(&self) -> impl Iterator<Item = (ImageId, u64)> {
        let (stacks, mut shared) = (&self.root.stacks, BTreeSet::new());
        for (volume, stack) in stacks.images() {
            let lowest = stacks.beneath_last_of(volume.group, &stack[..stack.len().min(1)]);
            shared.extend(lowest.iter().rev().skip(1).copied());
        }
        stacks.images().map(move |(volume, stack)| {
            let own = stack.iter().filter(|layer| !shared.contains(*layer));
            (volume, own.map(|layer| self.blocks_in(*layer) * BLOCK).sum())
        })
    }

    /// The bytes in each layer that a resync has staged, with its volume.
    pub fn staged(&self) -> impl Iterator<Item = (ImageId, u64)> {
        self.root.stacks.all_staged().map(|(volume, layer)| (volume, self.blocks_in(layer) * BLOCK))
    }

    /// At most how many bytes are free in the store, and have yet to return to the file system.
    pub fn returning_bytes(&self) -> u64 {
        self.hole_blocks * BLOCK
    }

    /// Whether more than that has been deleted or replaced, and has yet to return.
    pub fn is_freeing(&self) -> bool {
        self.root.is_freeing() || self.holes > FEW_HOLES
    }

    /// Unless it is checked, it takes a layer to have replaced whatever lay in the same ranges.
    fn hidden_by(&self, layer: &Layer, beneath: &[&Arc<Layer>]) -> u64 {
        self.overwritten_by(layer, beneath) + self.trimmed_by(layer, beneath)
    }

    fn overwritten_by(&self, layer: &Layer, beneath: &[&Arc<Layer>]) -> u64 {
        let estimate =
            layer.zones.iter().map(|it| self.entries_of(beneath, it.span(), it.entries())).sum();
        self.check(estimate, [layer], |sampler, block| {
            sampler.has(&self.root, beneath.iter().map(|it| it.as_ref()), block)
        })
    }

    fn trimmed_by(&self, layer: &Layer, beneath: &[&Arc<Layer>]) -> u64 {
        let trims = Vec::from_iter(layer.marks.zeros.iter());
        let hidden = |run: &Range<u64>| self.entries_of(beneath, run.clone(), run.end - run.start);
        let estimate = sum_over_runs(trims.iter().cloned(), hidden);
        self.check(estimate, beneath.iter().map(|it| it.as_ref()), |_, block| {
            let run = trims.get(trims.partition_point(|it| it.end <= block));
            Some(run.is_some_and(|it| it.contains(&block)))
        })
    }

    fn check<'a>(
        &self,
        estimate: u64,
        layers: impl IntoIterator<Item = &'a Layer>,
        is_hit: impl Fn(&mut Sampler, u64) -> Option<bool>,
    ) -> u64 {
        let sampler = self.sampler.as_ref().filter(|_| estimate > 0);
        let checked =
            sampler.and_then(|it| it.borrow_mut().check(&self.root, estimate, layers, is_hit));
        checked.unwrap_or(estimate)
    }

    /// How many entries the layers have among `blocks`, up to `most`.
    fn entries_of(&self, layers: &[&Arc<Layer>], blocks: Range<u64>, most: u64) -> u64 {
        let zones = layers.iter().flat_map(|layer| {
            let zones = layer.zones_from(self.root.shape().zone_of(blocks.start).start);
            zones.iter().take_while(|zone| zone.start < blocks.end)
        });
        let mut within = zones.map(|zone| entries_within(zone, &blocks));
        within.try_fold(0, |sum, more| Some(sum + more).filter(|it| *it < most)).unwrap_or(most)
    }

    fn blocks_in(&self, layer: LayerId) -> u64 {
        self.root.layers.get(&layer).map_or(0, |layer| entries(layer))
    }
}

/// Estimates the sum of what `count` says of each run. A run stands only for others of about its length, since
/// a guest's trims differ in length by a factor of millions.
fn sum_over_runs(
    runs: impl Iterator<Item = Range<u64>>,
    count: impl Fn(&Range<u64>) -> u64,
) -> u64 {
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    runs.for_each(|run| {
        classes.entry((run.end - run.start).leading_zeros()).or_default().push(run)
    });
    let sum = |alike: &Vec<_>| {
        sample(alike).map(&count).sum::<u64>() * alike.len() as u64 / sample(alike).len() as u64
    };
    classes.values().map(sum).sum()
}

fn entries_within(zone: &Zone, blocks: &Range<u64>) -> u64 {
    let span = zone.span();
    let common = span.end.min(blocks.end).saturating_sub(span.start.max(blocks.start));
    zone.entries() * common / (span.end - span.start).max(1)
}

fn entries(layer: &Layer) -> u64 {
    layer.zones.iter().map(Zone::entries).sum()
}

fn sample<T>(all: &[T]) -> impl ExactSizeIterator<Item = &T> {
    all.iter().step_by(all.len().div_ceil(SAMPLE).max(1))
}

#[test]
fn one_long_trim_does_not_stand_for_many_short_ones() {
    let short = || (0..10_000).map(|it| 2000 + 2 * it..2001 + 2 * it);
    let len = |run: &Range<u64>| run.end - run.start;
    assert_eq!(sum_over_runs(std::iter::once(0..1024).chain(short()), len), 11_024);
    assert_eq!(sum_over_runs(short().chain(std::iter::once(40_000..41_024)), len), 11_024);
}
