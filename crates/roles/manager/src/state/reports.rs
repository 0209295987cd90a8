//! The latest report from each node, gateway and witness.
//!
//! A node reports all its lanes at once. So a question about the process may name any of its lanes,
//! and a lane that it does not run counts as heard, and as empty.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::SystemTime;

use twinsite_api::sync::wire::{Changes, RunId};
use twinsite_api::sync::{DiskUse, DivergedStatus, GatewayStatus, Removals};
use twinsite_identity::Identity;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Lane, NodeId, Peer, Site, VolumeId, WitnessId,
};
use twinsite_protocol::types::scope::Scopes;
use twinsite_protocol::types::status::{GroupStatus, ReplicaState, ReplicaStatus, Unsaved};
use twinsite_protocol::util::tables::{Map, SmallVec};

use super::report_cache::{
    Moment, NodeCache, ReportCache, Timestamped, is_recent, too_much, weight,
};
use crate::catalog::Group;
use crate::error::Error;

/// The most that one node's statuses of diverged extents may [weigh](weight) beyond its allowance.
const DIVERGED_WEIGHT_MAX: usize = 128 << 20;

const INDEXED_GROUPS_MAX: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Reports {
    pub(super) nodes: Map<NodeId, NodeCache>,
    /// How many lanes each node runs.
    pub(super) lanes: Map<NodeId, u8>,
    /// The diverged extents that each node has saved, by group and lane.
    diverged: Map<NodeId, Map<(GroupId, Lane), DivergedStatus>>,
    /// The lanes that have said anything of each group, in order of id.
    reporters: Map<GroupId, SmallVec<NodeId, 4>>,
    pub(super) disks: Map<NodeId, DiskUse>,
    pub(super) starts: Map<NodeId, super::counted_time::Start>,
    /// The version of the orders that each node had applied before its latest report.
    pub(super) applied: Map<NodeId, u64>,
    pub(super) applied_by_witnesses: Map<WitnessId, u64>,
    pub(super) witnesses: BTreeMap<WitnessId, ReportCache<GroupStatus>>,
    pub(super) gateways: BTreeMap<GatewayId, GatewayCall>,
    /// Each gateway's latest status, which was gathered after the given moment.
    gateway_statuses: BTreeMap<GatewayId, (Moment, GatewayStatus)>,
    /// The certificate of each process, as of its latest call.
    pub certificates: BTreeMap<Peer, Certificate>,
    pub twins: super::twins::Twins,
    /// The node removals that each process enforces, with the time of its latest accepted call.
    pub removals: BTreeMap<Peer, (Moment, Removals)>,
    /// The nodes whose present run has reported its disk.
    pub(super) measured: std::collections::BTreeSet<NodeId>,
    /// How many of the revoked names it had saved by that call.
    pub revocations: BTreeMap<Peer, usize>,
    /// The revisions of the scopes that each has saved, added up.
    pub scopes: BTreeMap<Peer, u128>,
    /// The list that each process has shown with a manager's signature, if it has anything new.
    pub(super) proven_removals: BTreeMap<Peer, Removals>,
    /// For each witness, its run and the last notice taken from it.
    pub(super) notices_taken: Map<WitnessId, (RunId, u64)>,
}

pub(crate) struct Certificate {
    pub holder: Identity,
    pub expires: SystemTime,
    pub shown_at: Moment,
}

/// A gateway's latest call.
pub(super) struct GatewayCall {
    pub at: Moment,
    pub directory_version: u64,
}

fn revisions_of(scopes: &Scopes) -> u128 {
    scopes.gateways.values().map(|it| it.0).chain([scopes.enforcement.0]).map(u128::from).sum()
}

impl Reports {
    /// Whether the node's latest report is fresh.
    pub(crate) fn hears(&self, node: NodeId, now: Moment) -> bool {
        self.nodes.get(&node.disk()).is_some_and(|report_cache| report_cache.is_fresh(now))
    }

    /// Whether the node has reported what it holds, at any time since this manager started.
    pub(crate) fn has_heard(&self, node: NodeId) -> bool {
        self.applied.contains_key(&node.disk())
    }

    /// The groups that any node or witness has reported. A group may come more than once.
    pub(crate) fn groups(&self) -> impl Iterator<Item = GroupId> {
        let of_witnesses = self.witnesses.values().flat_map(|it| it.groups.keys());
        self.reporters.keys().chain(of_witnesses).copied()
    }

    /// The group's newest configuration in the latest reports of the nodes and witnesses.
    pub(crate) fn newest_config(&self, group: GroupId) -> Option<&Config> {
        let of_copies = self.all_copies(group).filter_map(|(_, copy)| copy.config.as_ref());
        let of_witnesses = self.witness_statuses(group).map(|it| &it.status.config);
        of_copies.chain(of_witnesses).max_by_key(|config| config.id)
    }

    /// The site in the certificate of a node that is calling, whether or not its calls are accepted.
    pub(crate) fn certified_site(&self, node: NodeId, now: Moment) -> Option<Site> {
        let certificate = self.certificates.get(&Peer::Node(node))?;
        certificate.holder.role().site().filter(|_| is_recent(certificate.shown_at, now))
    }

    /// Whether every reachable process enforces these removals, apart from the removed nodes
    /// themselves.
    pub(crate) fn all_enforce(&self, removals: &Removals, now: Moment) -> bool {
        let refused = |peer| removals.removed_nodes().any(|node| Peer::Node(node) == peer);
        let mut in_reach = self.removals.iter().filter(|(_, (at, _))| is_recent(*at, now));
        in_reach.all(|(peer, (_, enforced))| enforced.includes(removals) || refused(*peer))
    }

    /// Whether every reachable process refuses this many revoked names.
    pub(crate) fn all_refuse(&self, count: usize, now: Moment) -> bool {
        let mut in_reach = self.removals.iter().filter(|(_, (at, _))| is_recent(*at, now));
        in_reach.all(|(peer, _)| self.revocations.get(peer) >= Some(&count))
    }

    pub(crate) fn hear_scopes(&mut self, peer: Peer, saved: Option<&Scopes>) {
        self.scopes.insert(peer, saved.map_or(0, revisions_of));
    }

    /// Whether every reachable process has saved these.
    pub(crate) fn all_have_scopes(&self, scopes: &Scopes, now: Moment) -> bool {
        let wanted = revisions_of(scopes);
        let mut in_reach = self.removals.iter().filter(|(_, (at, _))| is_recent(*at, now));
        in_reach.all(|(peer, _)| self.scopes.get(peer) >= Some(&wanted))
    }

    pub(crate) fn any_refuses(&self, node: NodeId) -> bool {
        self.removals.values().any(|(_, it)| it.get(node).is_some_and(|removal| removal.removed))
    }

    /// Whether some other role says that `node` was added again after its removal in `revision`.
    pub(crate) fn knows_of_return(&self, node: NodeId, revision: u64) -> bool {
        let others = self.removals.iter().filter(|(peer, _)| **peer != Peer::Node(node));
        let mut known = others.filter_map(|(_, (_, enforced))| enforced.get(node));
        known.any(|removal| !removal.removed && removal.revision > revision)
    }

    pub(crate) fn version_applied_by(&self, node: NodeId) -> u64 {
        self.applied.get(&node.disk()).copied().unwrap_or_default()
    }

    pub(crate) fn disk(&self, node: NodeId) -> Option<DiskUse> {
        self.disks.get(&node).copied()
    }

    /// How many lanes the node ran when it last reported. Every node has one.
    pub(crate) fn lanes(&self, node: NodeId) -> u8 {
        self.lanes.get(&node.disk()).copied().unwrap_or(1)
    }

    pub(super) fn note_reporter(&mut self, node: NodeId, group: GroupId) {
        let reporters = self.reporters.entry(group).or_default();
        if let Err(index) = reporters.binary_search(&node) {
            reporters.insert(index, node);
        }
    }

    /// Drops the index of a deleted group, and returns the nodes that have reported on it.
    pub(super) fn forget(&mut self, group: GroupId) -> Vec<NodeId> {
        self.reporters.swap_remove(&group).unwrap_or_default().into_vec()
    }

    /// Drops what a removed node has reported. It may have been a thief, and can correct nothing.
    pub(super) fn forget_node(&mut self, node: NodeId) {
        self.nodes.swap_remove(&node);
        self.diverged.swap_remove(&node);
        self.applied.swap_remove(&node);
    }

    fn reporters(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.reporters.get(&group).into_iter().flatten().copied()
    }

    pub(super) fn forget_diverged(&mut self, node: NodeId) {
        self.diverged.swap_remove(&node);
    }

    /// Merges one lane's diverged extents from an accepted report, and returns the groups that have a
    /// new status.
    pub(super) fn merge_diverged(
        &mut self,
        node: NodeId,
        changes: Changes<DivergedStatus>,
        allowance: &LazyCell<usize, impl FnOnce() -> usize>,
    ) -> Result<Vec<GroupId>, Error> {
        let kept = self.diverged.entry(node.disk()).or_default();
        changes.gone.iter().for_each(|group| _ = kept.swap_remove(&(*group, node.lane())));
        let changed: Vec<_> = changes.changed.iter().map(|status| status.group).collect();
        kept.extend(
            changes.changed.into_iter().map(|status| ((status.group, node.lane()), status)),
        );
        let total = if changed.is_empty() { 0 } else { kept.values().map(weight).sum::<usize>() };
        if total > DIVERGED_WEIGHT_MAX && total - DIVERGED_WEIGHT_MAX > **allowance {
            self.diverged.swap_remove(&node.disk());
            self.nodes.swap_remove(&node.disk());
            return Err(too_much());
        }
        Ok(changed)
    }

    /// Once the index is far larger than any deployment, drops the groups that no node still reports.
    pub(super) fn prune_reporters(&mut self) {
        let Reports { reporters, nodes, diverged, .. } = self;
        if reporters.len() > INDEXED_GROUPS_MAX {
            reporters.retain(|group, reporters| {
                reporters.iter().any(|node| {
                    let (disk, key) = (node.disk(), (*group, node.lane()));
                    nodes.get(&disk).is_some_and(|it| it.groups.contains_key(&key))
                        || diverged.get(&disk).is_some_and(|it| it.contains_key(&key))
                })
            });
        }
    }

    /// Each node's latest report of the group's diverged extents, however old, and whether or not
    /// the node has a placement.
    pub(crate) fn diverged(
        &self,
        group: &Group,
    ) -> impl Iterator<Item = (NodeId, &DivergedStatus)> {
        let nodes = self.reporters(group.id);
        nodes.filter_map(|node| Some((node, self.diverged_at(node, group.id)?)))
    }

    fn diverged_at(&self, node: NodeId, group: GroupId) -> Option<&DivergedStatus> {
        self.diverged.get(&node.disk())?.get(&(group, node.lane()))
    }

    /// Whether the node's latest report, however old, lists diverged extents of the group, or sectors
    /// that it has yet to save as such.
    pub(super) fn keeps_diverged(&self, node: NodeId, group: GroupId) -> bool {
        self.diverged_at(node, group).is_some_and(|status| !status.sets.is_empty())
            || self.unsaved(group).any(|(at, _)| at == node)
    }

    /// The sectors that each node has yet to save, by its latest report, however old, and whether or
    /// not it has a placement.
    pub(crate) fn unsaved(&self, group: GroupId) -> impl Iterator<Item = (NodeId, Unsaved)> {
        self.all_copies(group).filter_map(|(node, copy)| Some((node, copy.unsaved?)))
    }

    pub(crate) fn hears_a_witness(&self, now: Moment) -> bool {
        self.witnesses(now).any(|(_, heard)| heard)
    }

    /// Each witness that has called, and whether it is heard now.
    pub(crate) fn witnesses(&self, now: Moment) -> impl Iterator<Item = (WitnessId, bool)> {
        self.witnesses.iter().map(move |(id, report_cache)| (*id, report_cache.is_fresh(now)))
    }

    pub(crate) fn gateways(&self, now: Moment) -> impl Iterator<Item = (GatewayId, bool)> {
        self.gateways.iter().map(move |(id, last_call)| (*id, is_recent(last_call.at, now)))
    }

    pub(super) fn hear_gateway(&mut self, id: GatewayId, after: Moment, status: GatewayStatus) {
        let latest = self.gateway_statuses.entry(id).or_default();
        if after > latest.0 {
            let latencies = status.latencies.or(latest.1.latencies.take());
            *latest = (after, GatewayStatus { latencies, ..status });
        }
    }

    /// The statuses of the gateways that are not silent.
    pub(crate) fn gateway_statuses(
        &self,
        now: Moment,
    ) -> impl Iterator<Item = (GatewayId, Timestamped<'_, GatewayStatus>)> {
        let all = self.gateway_statuses.iter();
        all.map(|(id, (after, status))| (*id, Timestamped { status, gathered_after: *after }))
            .filter(move |(_, it)| it.is_fresh(now))
    }

    /// The gateways that had the volume open when they were last heard.
    pub(crate) fn last_open_at(&self, volume: VolumeId) -> impl Iterator<Item = GatewayId> {
        let has_it = move |id: &GatewayId| {
            self.gateway_statuses.get(id).is_some_and(|(_, it)| it.open.contains(&volume))
        };
        self.gateways.keys().copied().filter(has_it)
    }

    /// Whether every gateway that has ever called this manager has this version of the directory.
    pub(crate) fn all_gateways_have(&self, version: u64) -> bool {
        self.gateways.values().all(|last_call| last_call.directory_version >= version)
    }

    /// Whether every gateway in reach has this version of the directory.
    pub(crate) fn gateways_have(&self, version: u64, now: Moment) -> bool {
        let mut in_reach = self.gateways.values().filter(|last_call| is_recent(last_call.at, now));
        in_reach.all(|last_call| last_call.directory_version >= version)
    }

    /// The latest status from each node that has a placement in the group, however old.
    pub(crate) fn copies(
        &self,
        group: &Group,
    ) -> impl Iterator<Item = Timestamped<'_, ReplicaStatus>> {
        group.holders().filter_map(|placement| self.copy_at(placement.node, group.id))
    }

    /// Like [`Reports::copies`], but also includes nodes that have no placement.
    pub(crate) fn all_copies(
        &self,
        group: GroupId,
    ) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
        let copy = move |node| Some((node, self.copy_at(node, group)?.status));
        self.reporters(group).filter_map(copy)
    }

    /// The lane's latest report of its copy of the group, however old.
    pub(crate) fn copy_at(
        &self,
        node: NodeId,
        group: GroupId,
    ) -> Option<Timestamped<'_, ReplicaStatus>> {
        self.nodes.get(&node.disk())?.of((group, node.lane()))
    }

    /// The same for all the lanes of the node.
    pub(crate) fn copies_on_disk(
        &self,
        node: NodeId,
        group: GroupId,
    ) -> impl Iterator<Item = &ReplicaStatus> {
        self.all_copies(group)
            .filter(move |(at, _)| at.shares_disk_with(node))
            .map(|(_, copy)| copy)
    }

    /// The copies that were in service when they last reported.
    pub(crate) fn serving_copies(&self, group: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
        let copies = self.all_copies(group).map(|(_, copy)| copy);
        copies.filter(|copy| copy.state == ReplicaState::Serving)
    }

    /// Whether a copy in service holds a volume of the group other than those that are `deleted`, or a
    /// member keeps one for a lock. That one need not serve, since the witness has been told to forget it.
    pub(crate) fn has_live_volume(&self, group: GroupId, deleted: &[VolumeId]) -> bool {
        let now = crate::clock::wall_time();
        let keeps_any = |copy: &ReplicaStatus| {
            let locks = copy.volumes.iter().map(|it| copy.lock_of_volume(it.0));
            copy.state != ReplicaState::Out
                && locks.chain([copy.contents.kept_until]).any(|it| it > Some(now))
        };
        let mut held = self.serving_copies(group).flat_map(|copy| &copy.volumes);
        held.any(|(volume, _)| !deleted.contains(volume))
            || self.all_copies(group).any(|it| keeps_any(it.1))
    }

    /// Whether a witness has the node as a member of any group.
    pub(crate) fn is_a_member(&self, node: NodeId) -> bool {
        let mut groups =
            self.witnesses.values().flat_map(|report_cache| report_cache.groups.values());
        groups.any(|status| status.config.members.iter().any(|it| it.node.shares_disk_with(node)))
    }

    /// The nodes that have no placement, but still held a copy when they last reported.
    pub(crate) fn former(&self, group: &Group) -> impl Iterator<Item = NodeId> {
        let nodes = self.all_copies(group.id).map(|(node, _)| node);
        nodes.filter(|node| group.holders().all(|placement| placement.node != *node))
    }

    /// Each witness's latest status of the group, however old.
    pub(crate) fn witness_statuses(
        &self,
        group: GroupId,
    ) -> impl Iterator<Item = Timestamped<'_, GroupStatus>> {
        self.witnesses.values().filter_map(move |report_cache| report_cache.of(group))
    }

    /// Of the witnesses heard now, the one that is best placed to decide for the group, with what
    /// it says of it.
    pub(crate) fn witness_in_charge(
        &self,
        group: GroupId,
        now: Moment,
    ) -> Option<(WitnessId, Option<&GroupStatus>)> {
        self.witnesses_by_rank(group, now).into_iter().next()
    }

    /// The reporting witnesses, with their status of the group. They are ranked by newest
    /// configuration, then by readiness to arbitrate, then by the number of members that they hear.
    pub(crate) fn witnesses_by_rank(
        &self,
        group: GroupId,
        now: Moment,
    ) -> Vec<(WitnessId, Option<&GroupStatus>)> {
        let heard = self.witnesses.iter().filter(|(_, report_cache)| report_cache.is_fresh(now));
        let mut heard: Vec<_> =
            heard.map(|(id, report_cache)| (*id, report_cache.groups.get(&group))).collect();
        heard.sort_by_key(|(_, status)| {
            std::cmp::Reverse(status.map(|status| {
                let is_ready = status.is_ready();
                (status.config.id, is_ready, status.waiting_for.is_empty(), status.heard.len())
            }))
        });
        heard
    }
}
