//! Says which nodes may be given placements, and tells nodes of the placements that they gain or
//! lose.

use std::collections::HashSet;
use std::time::Duration;

use twinsite_api::admin::{AdminState, EventKind};
use twinsite_api::sync::NodeOrder;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::version::Version;

use super::orders::Subject;
use super::{REPORT_TTL, State};
use crate::catalog::{Disregard, Group};
use crate::rules::attachments;
use crate::rules::fences;

/// A site must have counted as silent for this long before groups are founded without it.
const SITE_DOWN_AFTER: Duration = Duration::from_secs(2);

impl State {
    /// How often the group is known to have been promoted.
    pub(crate) fn promotions(&self, group: GroupId) -> u32 {
        self.config(group).map_or(0, |it| it.id.timeline.promotions)
    }

    /// The group's newest configuration that any node or witness has reported.
    pub(crate) fn config(&self, group: GroupId) -> Option<&Config> {
        self.last_known_states.get(&group).map(|last_known| &last_known.config)
    }

    /// Whether the group has a tombstone, and its nodes do not contradict it.
    pub(crate) fn is_deleted(&self, group: GroupId) -> bool {
        let deleted = self.orders.deleted_volumes(group);
        deleted.is_some_and(|volumes| !self.reports.has_live_volume(group, volumes))
    }

    /// Whether the group was deleted while no node held it, and none has been heard to hold it since.
    pub(crate) fn was_deleted_empty(&self, group: GroupId) -> bool {
        self.disregarded.get(&group) == Some(&Disregard::Deleted)
    }

    /// Whether every node that might have data of the group has said that it has none. That is so if
    /// all its disks were lost, or if it comes from a backup and had been deleted since.
    pub(crate) fn is_held_nowhere(&self, group: &Group) -> bool {
        let is_present =
            |node| self.fleet.get(node).is_some_and(|it| it.duty != AdminState::Removed);
        let is_empty =
            |copy: &ReplicaStatus| copy.state == ReplicaState::Out && copy.volumes.is_empty();
        let (mut copies, mut kept) =
            (self.reports.all_copies(group.id), self.reports.diverged(group));
        // A group may have moved to nodes that an old catalog does not list.
        let mut placed = self.config(group.id).into_iter().flat_map(|config| config.placements());
        let is_known = |node| {
            self.reports.hears(node, self.now)
                || self.fleet.duty(node) == AdminState::Removed
                || group.holders().any(|placement| placement.node == node)
        };
        // The witness may have forgotten such a move too, so any node could have the last image.
        group.founded
            && self.has_heard_all_nodes()
            && placed.all(|placement| is_known(placement.node))
            && group
                .holders()
                .all(|it| !is_present(it.node) || self.reports.hears(it.node, self.now))
            && copies.all(|(node, copy)| !is_present(node) || is_empty(copy))
            && kept.all(|(node, kept)| !is_present(node) || kept.sets.is_empty())
    }

    /// Drops a group from the state, without ordering any process to delete data.
    pub(super) fn forget(&mut self, id: GroupId) {
        self.wanted.get(id).into_iter().for_each(|group| self.orders.unpublish(group));
        self.wanted.remove(id);
        self.disregarded.remove(&id);
        self.meters.swap_remove(&id);
        self.reconfig_debounce.forget(id);
    }

    /// Whether every node has reported what it holds, at some time since this manager started.
    pub(crate) fn has_heard_all_nodes(&self) -> bool {
        self.fleet.present().all(|node| self.reports.has_heard(node.id))
    }

    /// Whether any lane of the node may hold a copy of the group that its latest report does not list.
    /// A silent node may have had a layout since that report.
    pub(crate) fn may_have_unreported_copy(&self, node: NodeId, group: GroupId) -> bool {
        self.orders.lanes().map(|lane| node.with_lane(lane)).any(|node| {
            let is_up_to_date = self.reports.hears(node, self.now)
                || self.reports.version_applied_by(node) >= self.orders.version_about(node, group);
            self.reports.copy_at(node, group).is_none()
                && !(self.reports.has_heard(node) && is_up_to_date)
        })
    }

    /// Whether a node may be given placements. It must be reporting, so that the copies that it
    /// still holds are known.
    pub(crate) fn is_open(&self, node: NodeId) -> bool {
        self.fleet.duty(node) == AdminState::InService
            && self.reports.hears(node, self.now)
            && !self.is_under_maintenance(node)
    }

    /// The site that has no open node, if the other has one and groups may be founded there alone.
    pub(crate) fn site_that_is_down(&self) -> Option<Site> {
        let lately = self.now.saturating_sub(SITE_DOWN_AFTER);
        let was_open = |id| self.reports.hears(id, lately) && !self.is_under_maintenance(id);
        let is_up = |site| self.fleet.in_service(site).any(|node| was_open(node.id));
        // A new manager has yet to hear the nodes that are up.
        let can_tell = lately > REPORT_TTL || self.has_heard_all_nodes();
        let down = Site::BOTH.into_iter().find(|site| !is_up(*site) && is_up(site.other()));
        down.filter(|_| can_tell && self.versions.in_force.get() >= Version::TAGGED)
    }

    /// A node of a site that is `down` may never have been heard. It starts as many lanes as it is given.
    pub(crate) fn lanes_for_new_groups(&self, node: NodeId, down: Option<Site>) -> u8 {
        let stand_ins = down.filter(|_| !self.reports.has_heard(node)).into_iter();
        let stand_ins = stand_ins.flat_map(|site| self.fleet.in_service(site.other()));
        stand_ins.map(|it| self.reports.lanes(it.id)).max().unwrap_or(self.reports.lanes(node))
    }

    pub(crate) fn is_under_maintenance(&self, node: NodeId) -> bool {
        self.fleet.get(node).is_some_and(|node| self.maintenance.covers(&node.name))
    }

    /// The number of nodes that may be given placements, in the site that has fewer. All count in one that is `down`.
    pub(crate) fn open_nodes(&self, down: Option<Site>) -> usize {
        let open = |site| {
            crate::rules::encryption::nodes_for_new_shards(self, site)
                .filter(|it| down == Some(site) || self.is_open(it.id))
                .count()
        };
        open(Site::A).min(open(Site::B))
    }

    /// Returns whether the catalog's list of them is out of date.
    pub(crate) fn detect_lost_nodes(&mut self, repair_after: Duration) -> bool {
        let planned = Vec::from_iter(
            self.fleet.present().map(|it| it.id).filter(|it| self.is_under_maintenance(*it)),
        );
        let hears = |node| self.reports.hears(node, self.now) || planned.contains(&node);
        self.failure_detector.recall(&self.versions.roster.lost_nodes);
        for node in
            self.failure_detector.detect_lost_nodes(&self.fleet, hears, self.now, repair_after)
        {
            let (name, away) = (self.fleet.name(node), humantime::format_duration(repair_after));
            let message = format!("{name} has been away for {away}, and counts as lost");
            self.record_as(EventKind::Placement, None, message);
        }
        self.failure_detector.once_lost() != Some(&self.versions.roster.lost_nodes)
    }

    /// Sends the group's new layout to the nodes that have a placement, are losing one, or still
    /// hold a former copy.
    pub(super) fn publish(&mut self, group: &Group) {
        let listed = group.volumes.iter().filter(|volume| volume.committed.is_some());
        let listed: HashSet<_> = listed.map(|volume| volume.spec.id).collect();
        let old_volumes = self.wanted.get(group.id).into_iter().flat_map(|old| &old.volumes);
        for volume in old_volumes.filter(|volume| !listed.contains(&volume.spec.id)) {
            self.orders.unlist(group.id, volume.spec.id);
        }
        let before = self.wanted.get(group.id).into_iter().flat_map(Group::holders);
        let others = before.map(|placement| placement.node).chain(self.reports.former(group));
        self.orders.publish(group, others);
        self.list_volumes(group);
    }

    /// Sends the nodes the reported fences that the catalog lacks, and may be unable to save. They
    /// take them under the revision that they have. Returns whether there are any.
    pub(crate) fn send_unsaved_fences(&mut self, id: GroupId) -> bool {
        let Some(saved) = self.wanted.get(id) else { return false };
        let Some(followed) = fences::follow(self, saved) else { return false };
        let group = Group { revision: saved.revision, ..followed };
        self.orders.publish(&group, std::iter::empty());
        true
    }

    /// Sends the group's volumes to the gateways, with the reported fences and the attachments that are being
    /// regained, which may be unsaved.
    fn list_volumes(&mut self, group: &Group) {
        let serving = Vec::from_iter(self.serving_shards(group));
        self.orders.seen_serving.entry(group.id).or_default().extend(serving);
        let followed = fences::follow(self, group);
        let followed = followed.as_ref().unwrap_or(group);
        let recovered = attachments::with_remembered(self, followed);
        self.orders.list(
            group,
            &recovered.as_ref().unwrap_or(followed).volumes,
            self.versions.in_force.get(),
        );
    }

    /// Lists the volumes of a shard that has just been heard in service for the first time.
    pub(super) fn list_if_newly_serving(&mut self, id: GroupId) {
        let is_new = |group: &&Group| {
            self.serving_shards(group).any(|shard| !self.orders.is_listed(id, shard))
        };
        if let Some(group) = self.wanted.get(id).filter(is_new).cloned() {
            self.list_volumes(&group);
        }
    }

    fn serving_shards(&self, group: &Group) -> impl Iterator<Item = ShardIndex> {
        let copies = self.reports.copies(group).map(|copy| copy.status);
        copies.filter(|copy| copy.state == ReplicaState::Serving).map(|copy| copy.placement.shard)
    }

    /// Tells a node that has reported a copy without a placement of the current layout, or of the
    /// group's deletion. The catalog does not list former copies, so this relies on the node's own
    /// report, which works however long it was away and whatever disk it has.
    pub(super) fn notify_if_former(&mut self, node: NodeId, id: GroupId) {
        let order = match self.wanted.get(id) {
            Some(group) if group.is_restored() => return,
            Some(group) if group.holders().any(|placement| placement.node == node) => return,
            Some(group) => NodeOrder::Layout(group.layout()),
            None => match self.orders.deleted_volumes(id) {
                Some(volumes) => NodeOrder::DeleteGroup(id, volumes.to_vec()),
                None => return,
            },
        };
        self.orders.tell(node, Subject::Group(id), order);
    }
}
