//! Gives the nodes of any scenario several lanes.
//!
//! Each shard becomes one for each lane of the disks that held it. The faults and the demands stay as
//! they were, so the wide group must do all that the narrow one does.

use std::num::NonZeroU8;

use twinsite_protocol::types::ids::{NodeId, ShardIndex};
use twinsite_protocol::types::layout::Placement;

use crate::rng::Rng;
use crate::scenario::{Scenario, Weather};

const SHARDS_MAX: u16 = 8;

/// The lanes that a campaign gives its nodes.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Lanes {
    /// Give each node up to this many lanes, and each group a shard on every lane of its nodes.
    #[arg(long = "lanes", default_value_t = 1, value_name = "LANES")]
    pub most: u8,
    /// Let no outage, rollback or move single out a lane, so that the service can be compared with one lane's.
    #[arg(long)]
    pub whole_nodes: bool,
    /// Give each witness this many lanes, whose mail to each other is sometimes late.
    #[arg(long = "witness-lanes", value_name = "LANES")]
    pub of_witness: Option<NonZeroU8>,
}

impl Scenario {
    pub(crate) fn widened(mut self, lanes: Lanes, rng: &mut Rng) -> Scenario {
        if lanes.most < 2 {
            return self;
        }
        let shards = self.placements[0].iter().map(|it| it.shard.0 + 1).max().unwrap_or(1);
        let count = rng.one_of(&[2, 2, 3, 4, 4, 8]).min(lanes.most.into()).min(SHARDS_MAX / shards);
        self.topology.lanes = count as u8;
        let is_whole = lanes.whole_nodes
            || matches!(&self.weather, Weather::Scripted(it) if it.takes_whole_nodes);
        self.lone_lanes = (!is_whole && rng.chance(0.7)).then(|| rng.seed());
        // A shard that moves between two lanes of a disk has a copy on each.
        let is_doubled = self.lone_lanes.is_some()
            && self.is_stormy()
            && self.aftershocks == 0
            && self.topology.nodes <= 4
            && rng.chance(0.15);
        let width = if is_doubled { count.div_ceil(2) } else { count };
        let topology = self.topology;
        for (layout, possible) in self.layouts.iter_mut().zip(&mut self.placements) {
            let widen = |narrow: &Placement| {
                let (Placement { shard, site, node }, turn) = (*narrow, rng.within(0..=count));
                topology.lanes_of(node).map(move |node| {
                    let offset = (u16::from(node.lane().0) + turn) % width;
                    Placement { shard: ShardIndex(shard.0 * width + offset), site, node }
                })
            };
            *possible = possible.iter().flat_map(widen).collect();
            layout.placements = on_disks_of(&layout.placements, possible);
        }
        self
    }
}

/// Those of `all` that share a disk with one of `chosen`.
pub(crate) fn on_disks_of(chosen: &[Placement], all: &[Placement]) -> Vec<Placement> {
    let is_chosen = |node: NodeId| chosen.iter().any(|it| it.node.shares_disk_with(node));
    all.iter().copied().filter(|it| is_chosen(it.node)).collect()
}

/// One placement for each disk: that of its first shard.
pub(crate) fn one_for_each_disk(all: &[Placement]) -> Vec<Placement> {
    let disks = all.chunk_by(|one, other| one.node.shares_disk_with(other.node));
    disks.filter_map(|lanes| lanes.iter().min().copied()).collect()
}
