//! Index entries that are kept in the map, because their zone has too few to be worth a page.
//!
//! Without them, each write that is scattered over a large, thin volume would cost two pages besides
//! its block. A zone has either leaves or **loose** entries, so no entry ever hides another.

use super::FrozenStore;
use super::leaf::{Entry, Leaf};
use crate::geometry::Shape;

/// About the most loose entries in a store. They take 32 MiB, and a checkpoint may copy them all.
const STORE_MAX: usize = 1 << 20;

/// The most in one layer. Replaying a change to them moves half of them in memory.
const LAYER_MAX: usize = 1 << 12;

/// The most loose entries that this checkpoint leaves in a layer that it edits. A store with few
/// pages gets none, so that its map stays [small](super::Root::is_small).
pub(super) fn allowance(frozen: &FrozenStore) -> usize {
    let shape = frozen.root.shape();
    let zones = frozen.generation.values().flat_map(|patches| {
        let mut last = None;
        let zones = patches.iter().map(|patch| patch.extent.blocks().start / shape.zone_blocks);
        zones.filter(move |zone| last.replace(*zone) != Some(*zone))
    });
    let few = shape.small_map_leaves();
    match frozen.root.is_small() && zones.take(few + 1).count() <= few {
        true => 0,
        false => LAYER_MAX.min(STORE_MAX / frozen.stacks.layers().count().max(1)),
    }
}

/// Divides the `entries` of a layer with these `leaves` into those that stay loose, and those that go
/// to pages. If the `allowance` is short, the fullest zones go.
pub(super) fn divide(
    entries: &[Entry],
    leaves: &[Leaf],
    shape: Shape,
    allowance: usize,
) -> (Vec<Entry>, Vec<Entry>) {
    let may_stay = |zone: &[Entry]| {
        zone.len() <= shape.leaf_entries.div_ceil(4) && !has_leaf(zone, leaves, shape)
    };
    let zones = Vec::from_iter(by_zone(entries, shape));
    let mut by_size = Vec::from_iter((0..zones.len()).filter(|at| may_stay(zones[*at])));
    by_size.sort_by_key(|at| zones[*at].len());
    let (mut stays, mut count) = (vec![false; zones.len()], 0);
    for at in by_size {
        stays[at] = count + zones[at].len() <= allowance;
        count += if stays[at] { zones[at].len() } else { 0 };
    }
    let (mut loose, mut paged) = (Vec::with_capacity(count), Vec::new());
    for (zone, stays) in zones.into_iter().zip(stays) {
        (if stays { &mut loose } else { &mut paged }).extend_from_slice(zone);
    }
    (loose, paged)
}

pub(super) fn are_valid(loose: &[Entry], leaves: &[Leaf], shape: Shape) -> bool {
    loose.iter().all(Entry::is_valid)
        && loose.is_sorted_by(|one, next| one.block < next.block)
        && by_zone(loose, shape).all(|zone| !has_leaf(zone, leaves, shape))
}

fn by_zone(mut entries: &[Entry], shape: Shape) -> impl Iterator<Item = &[Entry]> {
    std::iter::from_fn(move || {
        let end = shape.zone_of(entries.first()?.block).end;
        entries.split_off(..entries.partition_point(|entry| entry.block < end))
    })
}

fn has_leaf(zone: &[Entry], leaves: &[Leaf], shape: Shape) -> bool {
    let blocks = shape.zone_of(zone[0].block);
    let next = leaves.get(leaves.partition_point(|leaf| leaf.first() < blocks.start));
    next.is_some_and(|leaf| leaf.first() < blocks.end)
}

#[test]
fn the_fullest_zones_get_pages_when_the_allowance_is_short() {
    let shape = crate::Geometry::PRODUCTION.store;
    let entry = |block| Entry { block, address: super::heap::Address(block), sum: 0, lost: 0 };
    let zone = |(zone, count)| (0..count).map(move |at| entry(zone * shape.zone_blocks + at));
    let entries = Vec::from_iter((0..).zip([9, 65, 2, 64, 3]).flat_map(zone));
    for (allowance, staying) in [(1000, 78), (77, 14), (13, 5), (0, 0)] {
        let (loose, paged) = divide(&entries, &[], shape, allowance);
        assert_eq!((loose.len(), paged.len()), (staying, entries.len() - staying));
    }
}
