//! What each role is to be told. Only durable edits of the catalog, and promotions, get here.

use std::collections::HashMap;

use twinsite_api::Name;
use twinsite_api::sync::Listing;
use twinsite_api::sync::wire::{GatewayOrder, NodeOrder, WitnessOrder};
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::ids::{GroupId, NodeId, Site, VolumeId, WitnessId};
use twinsite_protocol::witness::PromotionRefused;

use super::feed::Feed;
use crate::catalog::{Group, Tombstone};

#[derive(Default)]
pub(crate) struct Orders {
    pub(super) nodes: HashMap<NodeId, Feed<GroupId, NodeOrder>>,
    pub(super) gateways: Feed<VolumeId, GatewayOrder>,
    /// An order that names no witness is for them all.
    pub(super) witnesses: Feed<GroupId, (Option<WitnessId>, WitnessOrder)>,
    /// The promotions under way, each with the witness's answer once there is one.
    promotions: HashMap<GroupId, Option<Result<(), PromotionRefused>>>,
}

impl Orders {
    pub(super) fn publish(&mut self, group: &Group) {
        let layout = group.layout();
        for seat in &group.seats {
            self.node_feed(seat.node).set(group.id, NodeOrder::Layout(layout.clone()));
        }
        for volume in &group.volumes {
            let Some(size) = volume.committed else { continue };
            let (id, shard) = (volume.spec.id, volume.spec.shard);
            let address = VolumeAddress { group: group.id, shard, volume: id };
            let listing = Listing { address, size, seats: group.seats.clone() };
            self.gateways.set(id, GatewayOrder::Publish(volume.name.clone(), listing));
        }
        self.withdraw(&group.deleted_volumes);
    }

    pub(super) fn bury(&mut self, tombstone: &Tombstone) {
        let group = tombstone.id;
        for seat in &tombstone.seats {
            self.node_feed(seat.node).set(group, NodeOrder::DeleteGroup(group));
        }
        self.withdraw(&tombstone.deleted_volumes);
        self.promotions.remove(&group);
        self.witnesses.set(group, (None, WitnessOrder::DeleteGroup(group)));
    }

    /// A node that was away can teach a witness a deleted group again, so the order is repeated.
    pub(super) fn repeat_burial(&mut self, group: GroupId) {
        if let Some((_, WitnessOrder::DeleteGroup(_))) = self.witnesses.get(&group) {
            self.witnesses.repeat(group);
        }
    }

    pub(crate) fn directory_version(&self) -> u64 {
        self.gateways.version()
    }

    /// Refused while the witnesses have another order about the group.
    pub(crate) fn begin_promotion(
        &mut self,
        witness: WitnessId,
        group: GroupId,
        site: Site,
    ) -> bool {
        if self.witnesses.get(&group).is_some() {
            return false;
        }
        self.promotions.insert(group, None);
        self.witnesses.set(group, (Some(witness), WitnessOrder::Promote { group, site }));
        true
    }

    pub(super) fn answer_promotion(
        &mut self,
        group: GroupId,
        answer: Result<(), PromotionRefused>,
    ) {
        if let Some(slot) = self.promotions.get_mut(&group) {
            *slot = Some(answer);
        }
    }

    pub(crate) fn promotion_answer(&self, group: GroupId) -> Option<Result<(), PromotionRefused>> {
        self.promotions.get(&group)?.clone()
    }

    /// The operator's word holds only while the command runs, so no witness may find it later.
    pub(crate) fn end_promotion(&mut self, group: GroupId) {
        if self.promotions.remove(&group).is_some() {
            self.witnesses.remove(&group);
        }
    }

    fn node_feed(&mut self, node: NodeId) -> &mut Feed<GroupId, NodeOrder> {
        self.nodes.entry(node).or_default()
    }

    fn withdraw(&mut self, volumes: &[(VolumeId, Name)]) {
        for (id, name) in volumes {
            self.gateways.set(*id, GatewayOrder::Withdraw(name.clone(), *id));
        }
    }
}
