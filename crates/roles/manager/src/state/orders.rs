//! The orders for nodes, gateways and witnesses.
//!
//! Most orders are derived from durable catalog records, so a new leader issues them again.
//! Promotions, and orders to read or discard diverged extents, exist only in memory while their
//! command runs.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use twinsite_api::Name;
use twinsite_api::sync::wire::{GatewayOrder, NodeOrder, WitnessOrder};
use twinsite_api::sync::{
    ExportChunk, Listing, Namespace, OrderId, Portals, Registration, SnapshotNames, Upload,
};
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::config::ConfigId;
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Lane, NodeId, ShardIndex, VolumeId, WitnessId,
};
use twinsite_protocol::types::limit::VolumeLimits;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::witness::{Promotion, PromotionRefused};

use super::Moment;
use super::feed::Feed;
use crate::catalog::{Group, Tombstone, Volume};

/// What an order to a node is about. A later order on a subject replaces the earlier.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Subject {
    Group(GroupId),
    ResyncLimit,
    Probes,
    OrderId(OrderId),
}

/// The same for an order to the gateways.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Entry {
    Volume(GroupId, VolumeId),
    Snapshots(GroupId),
    Host(Name),
    Portals,
}

type NodeFeed = Feed<(Lane, Subject), (Lane, NodeOrder)>;

/// One feed of orders for each node, one for all gateways, and one for all witnesses.
#[derive(Default)]
pub(crate) struct Orders {
    pub(super) nodes: HashMap<NodeId, NodeFeed>,
    /// The highest lane of any node that has been given an order.
    last_lane: Lane,
    pub(super) gateways: Feed<Entry, GatewayOrder>,
    /// A gateway gets all its orders again unless it has applied this version, which was made then, and its own.
    pub gateways_resent: (u64, Moment),
    pub(super) gateway_resent: HashMap<GatewayId, u64>,
    /// An order that names no witness is for them all.
    pub(super) witnesses: Feed<GroupId, (Option<WitnessId>, WitnessOrder)>,
    /// A witness is sent the last known states unless it has applied more than this version.
    pub(super) recall_version: u64,
    pub(super) reminders: HashMap<WitnessId, Reminders>,
    /// The shards of which this manager has heard a copy in service.
    pub(super) seen_serving: HashMap<GroupId, BTreeSet<ShardIndex>>,
    /// The deleted groups, each with the volumes that were deleted from it.
    deleted: HashMap<GroupId, Vec<VolumeId>>,
    /// The promotions under way, each with its id, and the witness's answer once there is one.
    promotions: HashMap<GroupId, (OrderId, Option<Result<(), PromotionRefused>>)>,
    /// The transient orders under way, each with the chunk that it has fetched, if any.
    transient_orders: HashMap<OrderId, Option<Result<ExportChunk, String>>>,
}

/// The unavailable groups of which one witness has missed a configuration.
#[derive(Default)]
pub(super) struct Reminders {
    /// When the groups are next looked at.
    pub due: Moment,
    /// That configuration, and the version in the witnesses' feed at which it is sent.
    pub groups: HashMap<GroupId, (ConfigId, u64)>,
}

impl Orders {
    /// Sends the group's layout to its nodes. `others` are further nodes that need the layout, to
    /// learn that they have no placement.
    pub(super) fn publish(&mut self, group: &Group, others: impl Iterator<Item = NodeId>) {
        if self.deleted.remove(&group.id).is_some() {
            self.witnesses.remove(&group.id);
        }
        if group.is_restored() {
            return;
        }
        let layout = group.layout();
        for node in
            BTreeSet::from_iter(group.holders().map(|placement| placement.node).chain(others))
        {
            self.tell(node, Subject::Group(group.id), NodeOrder::Layout(layout.clone()));
        }
        self.withdraw(group.id, &group.deleted_volumes);
        if !group.snapshots.is_empty() {
            self.gateways.set(
                Entry::Snapshots(group.id),
                GatewayOrder::Snapshots(group.id, group.snapshot_names()),
            );
        }
    }

    /// Sends `volumes` to the gateways. Only a copy in service shows that the catalog has forgotten no
    /// detachment or undeletion, so until one of its shard has been heard, they neither get nor lose a
    /// volume, and get no attachment.
    /// Nor do they get a name that the log lacks, since the catalog could forget it.
    pub(super) fn list(&mut self, group: &Group, volumes: &[Volume], in_force: Version) {
        let placements = Vec::from_iter(group.possible_members().copied());
        for volume in volumes {
            let Some(size) = volume.committed else { continue };
            let (id, shard) = (volume.spec.id, volume.spec.shard);
            let address = VolumeAddress { group: group.id, shard, volume: id };
            let listing = Listing {
                address,
                placements: placements.clone(),
                revision: group.revision,
                hosts: volume.hosts.clone(),
                revoked: volume.fence.revoked.clone(),
                limits: VolumeLimits { own: volume.limit, group: group.limit },
                logged_name: volume.fence.presence.named,
                namespace: volume.namespace.map(|id| Namespace { id, size }),
                // A host would see half of a draft, and keep it open, so that it could never get its name.
                admissions: if volume.is_draft(in_force) {
                    BTreeMap::new()
                } else {
                    volume.admissions.clone()
                },
                pass: None,
            };
            let order = match self.is_listed(group.id, shard) && volume.former_names.is_empty() {
                _ if volume.fence.presence.is_deleted() => {
                    if !self.is_listed(group.id, shard) {
                        continue;
                    }
                    GatewayOrder::Withdraw(volume.name.clone(), group.id, id)
                }
                true if volume.fence.presence.named.is_some() => {
                    GatewayOrder::Revive(volume.name.clone(), listing)
                }
                true => GatewayOrder::Publish(volume.name.clone(), listing),
                false => GatewayOrder::Refresh(volume.name.clone(), listing),
            };
            self.gateways.set(Entry::Volume(group.id, id), order);
        }
    }

    pub(super) fn register(&mut self, host: &Name, registration: &Registration) {
        let order = GatewayOrder::Host(host.clone(), registration.clone());
        self.gateways.set(Entry::Host(host.clone()), order);
    }

    /// Has one gateway, or else each, get all its orders again.
    pub(super) fn resend_to_gateways(&mut self, only: Option<GatewayId>, now: Moment) {
        let version = self.gateways.skip_version();
        match only {
            Some(id) => _ = self.gateway_resent.insert(id, version),
            None => self.gateways_resent = (version, now),
        }
    }

    pub(super) fn list_portals(&mut self, portals: &Portals) {
        self.gateways.set(Entry::Portals, GatewayOrder::Portals(portals.clone()));
    }

    /// Whether the gateways are sent the whole listings of the shard's volumes.
    pub(crate) fn is_listed(&self, group: GroupId, shard: ShardIndex) -> bool {
        self.seen_serving.get(&group).is_some_and(|shards| shards.contains(&shard))
    }

    /// Takes back the orders about a group from the nodes and gateways that have yet to fetch them.
    pub(super) fn unpublish(&mut self, group: &Group) {
        for subject in self.lanes().map(|lane| (lane, Subject::Group(group.id))) {
            self.nodes.values_mut().for_each(|feed| drop(feed.remove(&subject)));
        }
        group.volumes.iter().for_each(|volume| self.unlist(group.id, volume.spec.id));
    }

    pub(super) fn delete_group(&mut self, tombstone: &Tombstone, others: Vec<NodeId>) {
        let group = tombstone.id;
        let volumes = tombstone.volume_ids();
        for node in tombstone.placements.iter().map(|placement| placement.node).chain(others) {
            self.tell(node, Subject::Group(group), NodeOrder::DeleteGroup(group, volumes.clone()));
        }
        self.deleted.insert(group, volumes);
        self.withdraw(group, &tombstone.deleted_volumes);
        if self.gateways.get(&Entry::Snapshots(group)).is_some() {
            let none = SnapshotNames { revision: u64::MAX, ..SnapshotNames::default() };
            self.gateways.set(Entry::Snapshots(group), GatewayOrder::Snapshots(group, none));
        }
        self.seen_serving.remove(&group);
        self.promotions.remove(&group);
        self.witnesses.set(group, (None, WitnessOrder::DeleteGroup(group)));
    }

    /// A node that was away can teach a witness a deleted group again, so the order is repeated.
    pub(super) fn repeat_deletion(&mut self, group: GroupId) {
        self.witnesses.repeat(group);
    }

    /// Has every witness told the last known states again, ahead of any later order.
    pub(super) fn repeat_recall(&mut self) {
        self.recall_version = self.witnesses.skip_version();
    }

    /// Stops listing a volume to the gateways that have yet to hear of it, and deletes nothing.
    pub(super) fn unlist(&mut self, group: GroupId, volume: VolumeId) {
        self.gateways.remove(&Entry::Volume(group, volume));
    }

    /// The volumes that a deleted group's tombstone names. None if the group has no tombstone.
    pub(crate) fn deleted_volumes(&self, group: GroupId) -> Option<&[VolumeId]> {
        self.deleted.get(&group).map(Vec::as_slice)
    }

    pub(crate) fn directory_version(&self) -> u64 {
        self.gateways.version()
    }

    /// Orders one witness to promote the group. Returns false if the witnesses already have an
    /// order about the group.
    pub(crate) fn begin_promotion(
        &mut self,
        witness: WitnessId,
        group: GroupId,
        order_id: OrderId,
        promotion: Promotion,
    ) -> bool {
        if self.witnesses.get(&group).is_some() {
            return false;
        }
        self.promotions.insert(group, (order_id, None));
        self.witnesses
            .set(group, (Some(witness), WitnessOrder::Promote(group, order_id, promotion)));
        true
    }

    /// The answer to an earlier order is dropped: it may be about another site, or other images.
    pub(super) fn answer_promotion(
        &mut self,
        group: GroupId,
        order_id: OrderId,
        answer: Result<(), PromotionRefused>,
    ) {
        if let Some((_, slot)) = self.promotions.get_mut(&group).filter(|it| it.0 == order_id) {
            *slot = Some(answer);
        }
    }

    pub(crate) fn promotion_answer(&self, group: GroupId) -> Option<Result<(), PromotionRefused>> {
        self.promotions.get(&group)?.1.clone()
    }

    /// Withdraws the promotion order. The operator's assurance that the survivor is off holds only
    /// while the command runs, so no witness may receive the order later.
    pub(crate) fn end_promotion(&mut self, group: GroupId) {
        if self.promotions.remove(&group).is_some() {
            self.witnesses.remove(&group);
        }
    }

    /// Issues an order that is valid only until [`Orders::end_transient_order`] withdraws it.
    pub(crate) fn begin_transient_order(
        &mut self,
        node: NodeId,
        order_id: OrderId,
        order: NodeOrder,
    ) {
        self.transient_orders.insert(order_id, None);
        self.tell(node, Subject::OrderId(order_id), order);
    }

    pub(crate) fn receive_upload(&mut self, (order_id, chunk): Upload) {
        self.transient_orders.entry(order_id).and_modify(|slot| *slot = Some(chunk));
    }

    pub(crate) fn chunk(&self, order_id: OrderId) -> Option<Result<ExportChunk, String>> {
        self.transient_orders.get(&order_id)?.clone()
    }

    pub(crate) fn end_transient_order(&mut self, node: NodeId, order_id: OrderId) {
        self.transient_orders.remove(&order_id);
        self.nodes
            .entry(node.disk())
            .or_default()
            .remove(&(node.lane(), Subject::OrderId(order_id)));
    }

    /// The version of the latest order to a node.
    pub(crate) fn version_for(&self, node: NodeId) -> u64 {
        self.nodes.get(&node.disk()).map_or(0, Feed::version)
    }

    /// The version of the latest order to a lane about one group.
    pub(crate) fn version_about(&self, node: NodeId, group: GroupId) -> u64 {
        self.nodes
            .get(&node.disk())
            .map_or(0, |feed| feed.version_of(&(node.lane(), Subject::Group(group))))
    }

    pub(super) fn tell(&mut self, node: NodeId, subject: Subject, order: NodeOrder) {
        let lane = node.lane();
        self.last_lane = self.last_lane.max(lane);
        self.nodes.entry(node.disk()).or_default().set((lane, subject), (lane, order));
    }

    /// The lanes that may have been given an order, on any node.
    pub(super) fn lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        (0..=self.last_lane.0).map(Lane)
    }

    fn withdraw(&mut self, group: GroupId, volumes: &[(VolumeId, Name)]) {
        for (id, name) in volumes {
            self.gateways
                .set(Entry::Volume(group, *id), GatewayOrder::Withdraw(name.clone(), group, *id));
        }
    }
}
