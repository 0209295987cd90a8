//! A gateway's lanes. Each is a whole [`Gateway`](super::Gateway), and owns whole shards.
//!
//! A shard's log knows the gateway by one id, and drops repeated writes by the request ids of one
//! incarnation. So a shard keeps its lane for as long as the process runs, wherever its copies move.
//! What is saved belongs to a shard and not to a lane, so the next run may have any number of lanes.

use std::num::NonZeroU8;

use super::Saved;
use super::admission::{GroupBuckets, Pool};
use super::router::Timelines;
use crate::types::ids::{GroupId, Lane, NodeId, ShardIndex, Site};
use crate::types::layout::Placement;
use crate::util::tables::Map;

/// All that the lanes of one process share. Clones share it. A small request takes no lock here
/// while its group keeps up and has no limit.
#[derive(Clone, Default)]
pub struct Commons {
    pub(super) pool: Pool,
    pub(super) buckets: GroupBuckets,
    pub(super) timelines: Timelines,
}

/// Says which lane owns each shard. The shards of one node's lane come to one lane here, which can
/// then send their requests together.
pub struct Owners {
    site: Site,
    count: NonZeroU8,
    of_shard: Map<(GroupId, ShardIndex), Lane>,
    /// The nodes' lanes are dealt out in the order of their first use.
    of_node: Map<NodeId, Lane>,
}

impl Owners {
    pub fn new(site: Site, count: NonZeroU8) -> Owners {
        Owners { site, count, of_shard: Map::default(), of_node: Map::default() }
    }

    /// `placements` are those of the shard's group. They count only the first time.
    pub fn lane_of(&mut self, shard: (GroupId, ShardIndex), placements: &[Placement]) -> Lane {
        let nth = |n: usize| Lane((n % usize::from(self.count.get())) as u8);
        *self.of_shard.entry(shard).or_insert_with(|| {
            let Some(node) = nearest(self.site, shard.1, placements) else {
                return nth(shard.1.0.into());
            };
            let next = nth(self.of_node.len());
            *self.of_node.entry(node).or_insert(next)
        })
    }

    /// Returns each lane's part of what the earlier runs have saved.
    pub fn deal<'a>(
        &mut self,
        saved: Saved,
        placements: impl Fn(GroupId) -> &'a [Placement],
    ) -> Vec<Saved> {
        let mut parts = vec![Saved::default(); self.count.get().into()];
        let mut place = |id: (GroupId, _)| usize::from(self.lane_of(id, placements(id.0)).0);
        saved.points.into_iter().for_each(|(id, it)| _ = parts[place(id)].points.insert(id, it));
        saved.cuts.into_iter().for_each(|(id, it)| _ = parts[place(id)].cuts.insert(id, it));
        parts
    }
}

fn nearest(site: Site, shard: ShardIndex, placements: &[Placement]) -> Option<NodeId> {
    let copies = placements.iter().filter(|it| it.shard == shard);
    Some(copies.min_by_key(|it| (it.site != site, it.node))?.node)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::message::CutOffIn;

    fn owners(count: u8) -> Owners {
        Owners::new(Site::B, count.try_into().unwrap())
    }

    /// Site a has every shard on one lane.
    fn on_lane(shard: u16, lane: u8) -> [Placement; 2] {
        [(Site::A, NodeId(0)), (Site::B, NodeId::new(1, Lane(lane)))]
            .map(|(site, node)| Placement { shard: ShardIndex(shard), site, node })
    }

    #[test]
    fn the_shards_of_a_local_nodes_lane_share_a_lane_and_keep_it_when_they_move() {
        let mut owners = owners(4);
        for moved_by in [0, 1] {
            for (group, shard) in (0..8).flat_map(|group| (0..4).map(move |it| (group, it))) {
                let (id, lane) = ((GroupId(group.into()), ShardIndex(shard)), group + shard as u8);
                let placements = on_lane(shard, (lane + moved_by) % 4);
                assert_eq!(owners.lane_of(id, &placements), Lane(lane % 4));
            }
        }
    }

    #[test]
    fn the_shards_of_a_node_with_one_lane_still_share_a_lane_after_a_restart() {
        let (ids, placements) = ((0..40).map(|it| (GroupId(it), ShardIndex(0))), on_lane(0, 0));
        let points = ids.clone().map(|id| (id, Default::default())).collect();
        let mut owners = owners(8);
        owners.deal(Saved { points, ..Saved::default() }, |_| &placements);
        assert!(ids.map(|id| owners.lane_of(id, &placements)).eq([Lane(0); 40]));
    }

    #[test]
    fn whatever_was_saved_goes_to_its_shards_lane_however_many_there_are() {
        let ids = (0..2).flat_map(|group| (0..8).map(move |it| (GroupId(group), ShardIndex(it))));
        let saved = Saved {
            points: ids.clone().map(|id| (id, Default::default())).collect(),
            cuts: ids.clone().map(|id| (id, CutOffIn::Unknown)).collect(),
        };
        let listed = Vec::from_iter((0..8).flat_map(|shard| on_lane(shard, shard as u8 / 2)));
        for count in 1..10 {
            let mut owners = owners(count);
            // The cached directory lacks the second group.
            let parts = owners.deal(saved.clone(), |it| if it.0 == 0 { &listed } else { &[] });
            for id in ids.clone() {
                let owner = usize::from(owners.lane_of(id, &listed).0);
                for (lane, part) in parts.iter().enumerate() {
                    let has = (part.points.contains_key(&id), part.cuts.contains_key(&id));
                    assert_eq!(has, (lane == owner, lane == owner));
                }
            }
        }
    }
}
