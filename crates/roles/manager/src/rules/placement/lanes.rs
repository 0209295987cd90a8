//! Spreads a group over the lanes of the nodes that it has.

use twinsite_protocol::types::ids::{Lane, NodeId, ShardIndex};
use twinsite_protocol::types::layout::{Placement, SHARDS_MAX};

use crate::catalog::Group;

/// The other shards that a group may have are kept for its growth onto more nodes.
const SPREAD_MAX: u16 = SHARDS_MAX / 2;

/// Adds shards on the group's own nodes until it has `wanted`, or no lane is free. `former` are the
/// lanes that still hold a copy of the group without a placement.
pub(crate) fn spread(
    group: &mut Group,
    wanted: u64,
    lanes_of: impl Fn(NodeId) -> u8,
    former: &[NodeId],
) {
    while u64::from(group.shards_placed()) < wanted.min(SPREAD_MAX.into()) {
        let (bundles, shard) = (group.bundles(), ShardIndex(group.shards_placed()));
        let next_in = |bundle| {
            let first = bundles.shards_in(bundle).next()?;
            let copies = || group.placements.iter().filter(|it| it.shard == first);
            let lanes = copies().map(|it| lanes_of(it.node)).min()?;
            let start = copies().next()?.node.lane().0.min(lanes);
            let on_lane = |lane| {
                let moved =
                    |it: &Placement| Placement { shard, node: it.node.with_lane(lane), ..*it };
                Vec::from_iter(copies().map(moved))
            };
            let is_free = |it: &Placement| !group.has_holder(it.node) && !former.contains(&it.node);
            let mut candidates = (start..lanes).chain(0..start).map(Lane).map(on_lane);
            let new = candidates.find(|new| new.iter().all(is_free))?;
            Some((bundles.shards_in(bundle).count(), bundle, new))
        };
        let Some((.., new)) = (0..bundles.count()).filter_map(next_in).min() else { return };
        group.placements.extend(new);
    }
}
