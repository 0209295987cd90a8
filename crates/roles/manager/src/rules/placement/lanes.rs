//! Spreads a group over the lanes of the nodes that it has.

use twinsite_protocol::types::ids::{Lane, NodeId, ShardIndex};
use twinsite_protocol::types::layout::{Placement, SHARDS_MAX};

use crate::catalog::Group;

/// The other shards that a group may have are kept for its growth onto more nodes.
const SPREAD_MAX: u16 = SHARDS_MAX / 2;

/// A shard with no volume carries no load, and costs a failover as much as any. So many add about a tenth
/// of a second to one.
const SPARE_SHARDS_MAX: usize = 2000;

/// How many shards a new group may take before its volumes are known. It gets more with each volume.
pub(crate) fn shards_in_advance<'a>(groups: impl Iterator<Item = &'a Group>) -> u64 {
    let spare = |it: &Group| usize::from(it.options.shards).saturating_sub(it.volumes.len().max(1));
    1 + SPARE_SHARDS_MAX.saturating_sub(groups.map(spare).sum()) as u64
}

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

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::Site;

    use super::*;

    #[test]
    fn groups_take_lanes_in_advance_only_while_few_shards_are_spare() {
        let mut groups = Vec::<Group>::new();
        let create = |groups: &mut Vec<Group>| {
            let placement =
                |site: Site| Placement { shard: ShardIndex(0), site, node: NodeId(site as u64) };
            let placements = Site::BOTH.map(placement).into();
            let mut group = Group::new("g".parse().unwrap(), Site::A, <_>::default(), placements);
            spread(&mut group, shards_in_advance(groups.iter()), |_| 4, &[]);
            group.options.shards = group.shards_placed();
            groups.push(group);
            groups[groups.len() - 1].options.shards
        };
        let shards = Vec::from_iter((0..1000).map(|_| usize::from(create(&mut groups))));
        assert_eq!((shards[600], shards[999]), (4, 1));
        assert_eq!(shards.iter().sum::<usize>(), 1000 + SPARE_SHARDS_MAX);
        for shard in (0..4).map(ShardIndex) {
            groups[0].add_volume("v".parse().unwrap(), shard, 512);
        }
        assert_eq!(create(&mut groups), 4);
    }
}
