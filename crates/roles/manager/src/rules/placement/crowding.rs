//! Spreads the shards of a crowded first lane over their nodes' other lanes, busy or not.
//!
//! An upgraded node has all its shards there. Moving only the busy ones would leave the lane hot again
//! whenever others became busy. Each goes to its [`home_lane`].

use twinsite_protocol::types::ids::{GroupId, Lane, NodeId, ShardIndex};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::util::tables::Map;

use super::Placer;
use super::moves::{Move, MoveReason};
use super::relief::copy_seconds;
use crate::catalog::Group;

/// The most moves, and the most data, that a node begins together. A single move may exceed the data.
const BATCH_MOVES_MAX: usize = 16;
const BATCH_BYTES_MAX: u64 = 1 << 30;

/// A node's first lane is *crowded* if it has this many shards more than another.
const CROWD_MIN: usize = 8;

/// The lane, of so many, to which a shard moves from a crowded one.
fn home_lane(group: GroupId, shard: ShardIndex, lanes: u8) -> Lane {
    Lane((group.0.wrapping_add(shard.0.into()) % u128::from(lanes.max(1))) as u8)
}

/// A shard, and the lane to which all its copies should move.
pub(crate) struct Departure<'a> {
    pub group: &'a Group,
    pub shard: ShardIndex,
    pub lane: Lane,
}

impl Departure<'_> {
    pub(crate) fn copies(&self) -> impl Iterator<Item = Placement> {
        self.group.placements.iter().copied().filter(|it| it.shard == self.shard)
    }

    pub(super) fn moves(&self) -> (GroupId, Vec<Move>) {
        let to = |from: Placement| from.node.with_lane(self.lane);
        let step = |from| Move { from, to: to(from), reason: MoveReason::HotLane };
        (self.group.id, self.copies().map(step).collect())
    }
}

/// The departures after which no first lane is crowded, of those for which `bytes_if_ready` has a size.
pub(crate) fn departures<'a>(
    groups: &[&'a Group],
    lanes_of: impl Fn(NodeId) -> u8,
    bytes_if_ready: impl Fn(&Departure) -> Option<u64>,
) -> Vec<(Departure<'a>, u64)> {
    let mut unspread = Vec::new();
    for &group in groups {
        for shard in group.shards() {
            let stay = Departure { group, shard, lane: Lane(0) };
            let is_alone = |node: NodeId| group.placements_on(node).count() == 1;
            if stay.copies().all(|it| it.node.lane() == Lane(0) && is_alone(it.node)) {
                let lanes = stay.copies().map(|it| lanes_of(it.node)).min().unwrap_or(1);
                let lane = home_lane(group.id, shard, lanes);
                unspread.extend((lane != Lane(0)).then_some(Departure { lane, ..stay }));
            }
        }
    }
    if unspread.is_empty() {
        return Vec::new();
    }
    let mut shards = Map::<NodeId, usize>::default();
    for placement in groups.iter().flat_map(|group| &group.placements) {
        *shards.entry(placement.node).or_default() += 1;
    }
    let take = |departure: Departure<'a>| {
        let is_crowded = |Placement { node, .. }| {
            let at_home = shards.get(&node.with_lane(departure.lane)).copied().unwrap_or(0);
            shards[&node] >= at_home + CROWD_MIN.max(at_home / 8)
        };
        let is_due = departure.copies().all(is_crowded);
        let bytes = is_due.then(|| bytes_if_ready(&departure))??;
        for Placement { node, .. } in departure.copies() {
            shards[&node] -= 1;
            *shards.entry(node.with_lane(departure.lane)).or_default() += 1;
        }
        Some((departure, bytes))
    };
    unspread.into_iter().filter_map(take).collect()
}

impl Placer {
    /// Returns the next batch of these departures, on nodes that have ended their last.
    pub(crate) fn thin_out(&self, departures: &[(Departure, u64)]) -> Vec<(GroupId, Vec<Move>)> {
        let mut batches = Map::<NodeId, (usize, u64)>::default();
        let mut moves = Vec::new();
        for (departure, bytes) in departures {
            let with_it = |Placement { node, .. }| {
                let (count, total) = batches.get(&node).copied().unwrap_or_default();
                (node, (count + 1, total.saturating_add(*bytes)))
            };
            let grown = Vec::from_iter(departure.copies().map(with_it));
            if grown.iter().all(|&(node, batch)| self.can_begin(node, batch))
                && departure.copies().all(|copy| self.load_allows(departure, copy))
            {
                batches.extend(grown);
                moves.push(departure.moves());
            }
        }
        moves
    }

    fn can_begin(&self, node: NodeId, (moves, bytes): (usize, u64)) -> bool {
        let Some(node) = self.index(node).map(|index| &self.nodes[index]) else { return false };
        (moves == 1 || moves <= BATCH_MOVES_MAX && bytes <= BATCH_BYTES_MAX)
            && node.can_copy_within(bytes)
    }

    /// Whether the move would end without slowing the hosts, and would not be undone because of load.
    fn load_allows(&self, departure: &Departure, Placement { node, site, .. }: Placement) -> bool {
        let traffic = self.loads.of_copy(departure.group, node);
        let lanes = self.index(node).map_or(1, |index| self.nodes[index].starts.len());
        let after = self.loads.of_lane(node.with_lane(departure.lane)) + traffic.load_at(site);
        copy_seconds(&traffic).is_some()
            && after <= self.loads.of_lane(node).max(self.loads.lane_threshold(lanes))
    }
}
