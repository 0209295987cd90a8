//! How a group's shards lie on whole nodes.
//!
//! A *bundle* is the shards whose copies are on the same nodes, each on a lane of its own. Operators
//! know no lanes, so what they see as a shard is a bundle. Bundles are derived from the placements,
//! and so survive whatever those do.

use twinsite_protocol::types::ids::{NodeId, ShardIndex};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::util::tables::{Set, SmallVec};

use super::Group;

/// The bundle of each of a group's shards. Bundles are numbered in the order of their first shards.
pub(crate) struct Bundles(Vec<u16>);

impl Bundles {
    pub(crate) fn of(&self, shard: ShardIndex) -> u16 {
        self.0.get(usize::from(shard.0)).copied().unwrap_or(shard.0)
    }

    /// How many bundles the first `shards` shards make up.
    pub(crate) fn among_first(&self, shards: u16) -> u16 {
        self.0.iter().take(shards.into()).max().map_or(0, |last| last + 1)
    }

    pub(crate) fn count(&self) -> u16 {
        self.among_first(u16::MAX)
    }

    pub(crate) fn shards_in(&self, bundle: u16) -> impl Iterator<Item = ShardIndex> {
        (0..).zip(&self.0).filter(move |(_, it)| **it == bundle).map(|(shard, _)| ShardIndex(shard))
    }
}

impl Group {
    pub(crate) fn bundles(&self) -> Bundles {
        let mut disks = vec![SmallVec::<NodeId, 4>::new(); self.shards_placed().into()];
        for placement in &self.placements {
            disks[usize::from(placement.shard.0)].push(placement.node.disk());
        }
        let mut distinct = Set::default();
        Bundles(disks.iter().map(|disks| distinct.insert_full(disks).0 as u16).collect())
    }

    /// The first placement on each node. It stands for them all, because they move together.
    pub(crate) fn first_placements(&self) -> impl Iterator<Item = Placement> {
        let is_first = |it: &Placement| self.placements_on(it.node).next() == Some(*it);
        self.placements.iter().copied().filter(is_first)
    }

    /// The placements on all the lanes of the node.
    pub(crate) fn placements_on(&self, node: NodeId) -> impl Iterator<Item = Placement> {
        self.placements.iter().copied().filter(move |it| it.node.shares_disk_with(node))
    }

    pub(crate) fn is_placed_on(&self, node: NodeId) -> bool {
        self.placements_on(node).next().is_some()
    }
}
