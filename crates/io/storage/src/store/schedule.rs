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

/// The better of two is the greater.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    /// The entries that it moves for every 256 pages that it writes.
    gain: usize,
    layer: LayerId,
    position: usize,
    tier: Tier,
    pages: usize,
    buffered: usize,
}

/// `added` entries have been buffered by this checkpoint, and at most `buffered_max` may stay.
pub(super) fn choose(layers: &Layers, shape: Shape, added: usize, buffered_max: usize) -> Due {
    let unmerged = || {
        layers.iter().flat_map(|(id, layer)| {
            let zones = layer.zones.iter().enumerate().filter(|(_, zone)| !zone.is_merged());
            zones.map(|(position, zone)| (*id, position, zone))
        })
    };
    let (mut due, few) = (Due::new(), shape.small_map_leaves());
    // With no entry waiting, the map of a small store stays in the checkpoint file.
    let take = |left: usize, (_, _, zone)| left.checked_sub(pages_for(zone, Tier::Base, shape));
    if unmerged().try_fold(few, take).is_some() {
        unmerged().for_each(|(id, at, _)| _ = due.entry(id).or_default().insert(at, Tier::Base));
        return due;
    }
    let buffered: usize = unmerged().map(|(_, _, zone)| zone.buffer.len()).sum();
    let mut excess = buffered.saturating_sub(buffered_max);

    // Twice the pages that keep up with the writes. Zones that ripen together take turns.
    let mut pages = few + 2 * added / ripe_entries(shape);
    let ripe = unmerged().filter(|(_, _, zone)| is_ripe(zone, shape));
    let mut candidates =
        BinaryHeap::from_iter(ripe.map(|(layer, position, zone)| {
            Candidate::new(layer, position, zone, Tier::Base, shape)
        }));
    while pages > 0
        && let Some(best) = candidates.pop()
    {
        (excess, pages) = (excess.saturating_sub(best.buffered), pages.saturating_sub(best.pages));
        due.entry(best.layer).or_default().insert(best.position, best.tier);
    }

    if excess > 0 {
        let is_due = |layer, at| due.get(&layer).is_some_and(|it| it.contains_key(&at));
        let others = unmerged().filter(|it| it.2.buffer.len() > 0);
        candidates = BinaryHeap::from_iter(others.filter(|it| !is_due(it.0, it.1)).map(
            |(layer, position, zone)| {
                Candidate::new(layer, position, zone, cheaper_tier(zone, shape), shape)
            },
        ));
    }
    while excess > 0
        && let Some(best) = candidates.pop()
    {
        excess = excess.saturating_sub(best.buffered);
        due.entry(best.layer).or_default().insert(best.position, best.tier);
    }
    due
}

impl Candidate {
    fn new(layer: LayerId, position: usize, zone: &Zone, tier: Tier, shape: Shape) -> Candidate {
        let (pages, buffered) = (pages_for(zone, tier, shape), zone.buffer.len());
        let moved = if tier == Tier::Base { zone.waiting() } else { buffered };
        Candidate { gain: 256 * moved / pages, layer, position, tier, pages, buffered }
    }
}

fn ripe_entries(shape: Shape) -> usize {
    RIPE_ENTRIES.min(shape.leaf_entries)
}

fn is_ripe(zone: &Zone, shape: Shape) -> bool {
    zone.waiting() >= shape.leaf_entries.max(ripe_entries(shape) * zone.base.len())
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
