//! What a manager would tell the nodes and gateways.

use twinsite_protocol::gateway::RouterInput;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Layout, Placement, VolumeSpec};
use twinsite_protocol::{Event, Machine};

use super::{A, B, Cluster, VOLUME, WITH_SPARES, placement};
use crate::common::layout;

impl Cluster {
    pub(crate) fn create_volume(&mut self) {
        self.change_layout(|layout| (layout.founded, layout.volumes) = (true, vec![VOLUME]));
        self.run_for(2000);
    }

    /// Gives every process a layout with these placements.
    pub(crate) fn place(&mut self, wanted: &[NodeId], vacating: &[NodeId]) {
        self.place_at(&WITH_SPARES, wanted, vacating);
    }

    /// The same, but of the nodes only those in `told` hear of it.
    pub(crate) fn place_at(&mut self, told: &[NodeId], wanted: &[NodeId], vacating: &[NodeId]) {
        let placements = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().map(placement));
        self.layout.revision += 1;
        (self.layout.placements, self.layout.vacating) = (placements(wanted), placements(vacating));
        told.iter()
            .for_each(|node| self.tell(*node, NodeInput::Layout(self.layout.clone().into())));
        for gateway in &mut self.gateways {
            let input = RouterInput::Placements(self.layout.group, placements(&WITH_SPARES));
            gateway.handle(self.now, Event::Local(input));
        }
    }

    /// Changes the preferred site in the next layout.
    pub(crate) fn prefer(&mut self, site: Site) {
        self.layout.prefer = site;
    }

    /// Adds a second shard on these nodes. The gateways do not hear of it.
    pub(crate) fn add_shard(&mut self, nodes: &[NodeId]) {
        let added = nodes.iter().map(|it| Placement { shard: ShardIndex(1), ..placement(*it) });
        self.layout.revision += 1;
        self.layout.placements.extend(added);
        WITH_SPARES
            .into_iter()
            .for_each(|node| self.tell(node, NodeInput::Layout(self.layout.clone().into())));
    }

    pub(crate) fn create_volume_in_second_shard(&mut self) {
        self.layout.volumes.push(VolumeSpec { id: VolumeId(2), shard: ShardIndex(1), ..VOLUME });
        self.add_shard(&[]);
        self.run_for(2000);
    }

    /// Founds more groups on [`A`] and [`B`], and has each verified. Their volumes show the same image
    /// as the first group's.
    pub(crate) fn verify_other_groups(&mut self, count: u128) {
        let founded = Layout { revision: 2, founded: true, volumes: vec![VOLUME], ..layout() };
        let verified = Layout { revision: 3, verify: 1, ..founded.clone() };
        for layout in [layout(), founded, verified] {
            for group in (1..=count).map(GroupId) {
                for node in [A, B] {
                    self.tell(node, NodeInput::Layout(Layout { group, ..layout.clone() }.into()));
                }
            }
            self.run_for(1000);
        }
    }

    /// Gives [`A`] and [`B`] a changed layout.
    pub(crate) fn change_layout(&mut self, change: impl FnOnce(&mut Layout)) {
        change(&mut self.layout);
        self.place(&[A, B], &[]);
    }
}
