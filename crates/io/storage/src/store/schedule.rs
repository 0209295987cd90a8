//! Chooses the zones whose buffers a checkpoint writes to pages.
//!
//! The longer entries wait, the more of them share a page. But they take memory, and the blocks that
//! they hide take space. The work is in proportion to the checkpoint's own writes, so it comes in
//! no bursts. See `journal/batched-index.md`.

use std::collections::{BTreeMap, BinaryHeap};

use super::root::Layers;
use super::stacks::LayerId;
use super::zone::{Tier, Zone};
use crate::geometry::Shape;

/// A zone is **ripe** once it has this many waiting entries for each page of its base, and enough to
/// fill a page. So they hide at most about a tenth of a large zone's blocks.
const RIPE_ENTRIES: usize = 16;

/// For each layer, the positions of the zones to write out, and the tier for each.
pub(super) type Due = BTreeMap<LayerId, BTreeMap<usize, Tier>>;

/// A zone's layer, and its position there.
type Place = (LayerId, usize);

/// What a checkpoint has left for the next ones to write out.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    pub(super) has_ripe_zone: bool,
    /// Whether waiting entries may hide blocks at all, and whether a fold has left such entries.
    pub(super) hides_blocks: bool,
    pub(super) hides_dropped: bool,
}

impl Backlog {
    pub(super) fn of(layers: &Layers, shape: Shape) -> Backlog {
        let mut backlog = Backlog::default();
        for (_, zone) in unmerged(layers) {
            backlog.has_ripe_zone |= has_for_each_page(zone, ripe_entries(shape), shape);
            backlog.hides_blocks |= zone.may_hide_blocks();
            backlog.hides_dropped |= zone.hides_dropped && zone.may_hide_blocks();
        }
        backlog
    }
}

/// The better of two is the greater.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    /// The entries that it moves for every 256 pages that it writes.
    gain: usize,
    place: Place,
    tier: Tier,
    pages: usize,
    buffered: usize,
}

/// What a checkpoint writes out before its `blocks` of data, so that its pace can make up for the time
/// that this takes. At most `buffered_max` entries stay in the buffers.
pub(super) fn before_data(
    layers: &Layers,
    shape: Shape,
    blocks: usize,
    buffered_max: usize,
) -> Due {
    let mut due = Due::new();
    let merged = choose_ripe(layers, shape, ripe_entries(shape), blocks, &mut due);
    let buffered: usize = unmerged(layers).map(|(_, zone)| zone.buffer.len()).sum();
    let mut excess = (buffered - merged).saturating_sub(buffered_max);
    if excess == 0 {
        return due;
    }
    let is_due = |(layer, at): Place| due.get(&layer).is_some_and(|it| it.contains_key(&at));
    let others = unmerged(layers).filter(|(place, zone)| zone.buffer.len() > 0 && !is_due(*place));
    let candidate = |(place, zone)| Candidate::new(place, zone, cheaper_tier(zone, shape), shape);
    let mut candidates = BinaryHeap::from_iter(others.map(candidate));
    while let Some(best) = candidates.pop().filter(|_| excess > 0) {
        excess = excess.saturating_sub(best.buffered);
        add(&mut due, best.place, best.tier);
    }
    due
}

/// What it writes out once it has buffered `added` entries: the zones that would gain nothing by
/// waiting, or all if that takes few pages. The map of a small store then stays in the checkpoint file.
pub(super) fn after_data(layers: &Layers, shape: Shape, added: usize) -> Due {
    let mut due = Due::new();
    let take = |left: usize, (_, zone)| left.checked_sub(pages_for(zone, Tier::Base, shape));
    match unmerged(layers).try_fold(shape.small_map_leaves(), take) {
        Some(_) => unmerged(layers).for_each(|(place, _)| add(&mut due, place, Tier::Base)),
        None => _ = choose_ripe(layers, shape, shape.leaf_entries, added, &mut due),
    }
    due
}

/// What it writes out only to free the blocks that entries hide: those that have been deleted or, if the
/// disk `is_short` of space, all. Such zones may never ripen, least of all on a node that refuses writes.
pub(super) fn to_free(layers: &Layers, shape: Shape, is_short: bool, buffered_max: usize) -> Due {
    let (mut due, pages) =
        (Due::new(), shape.small_map_leaves().max(buffered_max / shape.leaf_entries));
    let is_due = |zone: &Zone| (zone.hides_dropped || is_short) && zone.may_hide_blocks();
    choose(layers, shape, is_due, pages, &mut due);
    due
}

/// Chooses among the zones with `per_page` entries for each page. It allows half as many pages again as
/// keep up with `added` entries, so zones that ripen together take turns. Returns how many buffered
/// entries they have.
fn choose_ripe(
    layers: &Layers,
    shape: Shape,
    per_page: usize,
    added: usize,
    due: &mut Due,
) -> usize {
    let pages = shape.small_map_leaves() + 3 * added / (2 * per_page);
    choose(layers, shape, |zone| has_for_each_page(zone, per_page, shape), pages, due)
}

/// Chooses the best of the zones that qualify, until their bases take about so many `pages`.
fn choose(
    layers: &Layers,
    shape: Shape,
    qualifies: impl Fn(&Zone) -> bool,
    mut pages: usize,
    due: &mut Due,
) -> usize {
    let (zones, mut buffered) = (unmerged(layers).filter(|(_, zone)| qualifies(zone)), 0);
    let candidate = |(place, zone)| Candidate::new(place, zone, Tier::Base, shape);
    let mut candidates = BinaryHeap::from_iter(zones.map(candidate));
    while let Some(best) = candidates.pop().filter(|_| pages > 0) {
        (buffered, pages) = (buffered + best.buffered, pages.saturating_sub(best.pages));
        add(due, best.place, best.tier);
    }
    buffered
}

impl Candidate {
    fn new(place: Place, zone: &Zone, tier: Tier, shape: Shape) -> Candidate {
        let (pages, buffered) = (pages_for(zone, tier, shape), zone.buffer.len());
        let moved = if tier == Tier::Base { zone.waiting() } else { buffered };
        Candidate { gain: 256 * moved / pages, place, tier, pages, buffered }
    }
}

fn add(due: &mut Due, (layer, position): Place, tier: Tier) {
    due.entry(layer).or_default().insert(position, tier);
}

fn unmerged(layers: &Layers) -> impl Iterator<Item = (Place, &Zone)> {
    layers.iter().flat_map(|(id, layer)| {
        let zones = layer.zones.iter().enumerate().filter(|(_, zone)| !zone.is_merged());
        zones.map(|(position, zone)| ((*id, position), zone))
    })
}

fn ripe_entries(shape: Shape) -> usize {
    RIPE_ENTRIES.min(shape.leaf_entries)
}

fn has_for_each_page(zone: &Zone, entries: usize, shape: Shape) -> bool {
    zone.waiting() >= shape.leaf_entries.max(entries * zone.base.len())
}

/// Spilled entries are written again later, and cost a read a second page.
fn cheaper_tier(zone: &Zone, shape: Shape) -> Tier {
    let [spill, base] = Tier::ALL.map(|tier| pages_for(zone, tier, shape));
    if 2 * spill < base { Tier::Spill } else { Tier::Base }
}

/// An estimate of the pages that are written if a zone with waiting entries is written out to `tier`.
fn pages_for(zone: &Zone, tier: Tier, shape: Shape) -> usize {
    let moved = if tier == Tier::Base { zone.waiting() } else { zone.buffer.len() };
    (moved.min(zone.leaves(tier).len()) + moved.div_ceil(shape.leaf_entries)).max(1)
}
