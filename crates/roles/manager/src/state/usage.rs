//! How much data each volume holds, as the nodes last measured it.

use std::collections::BTreeMap;

use twinsite_api::sync::wire::Changes;
use twinsite_api::sync::{CopyUsage, Figure};
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, VolumeId};
use twinsite_protocol::types::snapshot::{SNAPSHOTS_MAX, SnapshotId};
use twinsite_protocol::util::tables::Map;

use super::State;
use crate::catalog::{Group, Volume};

/// The usage of each lane's copy of each group.
#[derive(Default)]
pub(crate) struct Usage(Map<(NodeId, GroupId), Sizes>);

struct Sizes {
    volumes: BTreeMap<VolumeId, u64>,
    /// The volumes that have left the log, but not yet the store.
    purged: BTreeMap<VolumeId, u64>,
    snapshots: BTreeMap<SnapshotId, u64>,
    figures: BTreeMap<Figure, u64>,
    total: u64,
    is_freeing: bool,
}

impl Usage {
    pub(crate) fn of_copy(&self, node: NodeId, group: GroupId) -> u64 {
        self.0.get(&(node, group)).map_or(0, |sizes| sizes.total)
    }

    pub(crate) fn of_snapshot(&self, node: NodeId, group: GroupId, id: SnapshotId) -> u64 {
        self.0.get(&(node, group)).and_then(|it| it.snapshots.get(&id)).copied().unwrap_or(0)
    }

    /// Whether the copy has no snapshots, or has checked their figures since its disk ran out of space.
    pub(crate) fn is_checked(&self, node: NodeId, group: GroupId) -> bool {
        self.0.get(&(node, group)).is_none_or(|it| {
            it.snapshots.keys().all(|id| it.figures.contains_key(&Figure::UpTo(*id)))
        })
    }

    pub(crate) fn of_all_snapshots(&self) -> u64 {
        self.0.values().flat_map(|it| it.snapshots.values()).copied().fold(0, u64::saturating_add)
    }

    pub(crate) fn is_freeing(&self, disk: NodeId) -> bool {
        self.0.iter().any(|((node, _), sizes)| sizes.is_freeing && node.disk() == disk)
    }

    /// The sum of [`Figure::Returning`] over the disk's lanes.
    pub(crate) fn returning(&self, disk: NodeId) -> u64 {
        let copies = self.0.iter().filter(|((node, _), _)| node.disk() == disk);
        let bytes = copies.filter_map(|(_, sizes)| sizes.figures.get(&Figure::Returning));
        bytes.copied().fold(0, u64::saturating_add)
    }

    pub(crate) fn figure(&self, node: NodeId, group: GroupId, figure: Figure) -> Option<u64> {
        self.0.get(&(node, group))?.figures.get(&figure).copied()
    }

    pub(crate) fn held(&self, node: NodeId, group: GroupId, volume: VolumeId) -> u64 {
        self.0.get(&(node, group)).and_then(|it| it.volumes.get(&volume)).copied().unwrap_or(0)
    }

    pub(crate) fn freed_by_purge(&self, node: NodeId, group: GroupId, volume: VolumeId) -> u64 {
        let unshared = self.figure(node, group, Figure::Unshared(volume));
        unshared.unwrap_or_else(|| self.held(node, group, volume))
    }

    pub(super) fn forget_node(&mut self, disk: NodeId) {
        self.0.retain(|(node, _), _| node.disk() != disk);
    }

    pub(super) fn forget_copies(&mut self, node: NodeId, groups: &[GroupId]) {
        groups.iter().for_each(|group| _ = self.0.swap_remove(&(node, *group)));
    }
}

impl State {
    /// A lane is believed only about the volumes in its accepted statuses, whose size is bounded.
    pub(super) fn hear_usage(&mut self, node: NodeId, changes: Changes<CopyUsage>) {
        self.usage.forget_copies(node, &changes.gone);
        for usage in changes.changed {
            let CopyUsage { group, volumes: ref reported, ref snapshots, is_freeing, .. } = usage;
            let Some(copy) = self.reports.copy_at(node, group) else { continue };
            let snapshots = BTreeMap::from_iter(snapshots.clone().into_iter().take(SNAPSHOTS_MAX));
            let unshared = copy.status.volumes.iter().map(|(id, _)| Figure::Unshared(*id));
            let of_snapshots = snapshots.keys().flat_map(|id| {
                [Figure::UpTo, Figure::Replaced, Figure::Doubtful].map(|it| it(*id))
            });
            let figures = unshared.chain(of_snapshots).chain([Figure::Staged, Figure::Returning]);
            let figures = figures.filter_map(|it| Some((it, usage.figure(it)?))).collect();
            let capped = |(id, size): &(VolumeId, u64)| Some((*id, *reported.get(id)?.min(size)));
            let volumes = BTreeMap::from_iter(copy.status.volumes.iter().filter_map(capped));
            let before = self.usage.0.get(&(node, group)).into_iter();
            // A full report, as to a new manager, has nothing before it.
            let tombstones = self.wanted.get(group).into_iter().flat_map(|it| &it.deleted_volumes);
            let purged = (before.flat_map(|it| it.volumes.keys().chain(it.purged.keys())))
                .chain(tombstones.map(|(id, _)| id))
                .filter(|id| !volumes.contains_key(id))
                .filter_map(|id| Some((*id, *reported.get(id)?)))
                .collect();
            let total =
                volumes.values().chain(snapshots.values()).copied().fold(0, u64::saturating_add);
            let sizes = Sizes { volumes, purged, snapshots, figures, total, is_freeing };
            self.usage.0.insert((node, group), sizes);
        }
    }

    /// The bytes that the lane last had in volumes whose purge has been ordered, if it had any such volume.
    pub(crate) fn leaving_volumes(&self, lane: NodeId, group: &Group) -> Option<u64> {
        let sizes = self.usage.0.get(&(lane, group.id))?;
        let ordered = group.volumes.iter().filter(|it| it.is_being_deleted()).map(|it| &it.spec.id);
        let leaving = ordered.chain(group.deleted_volumes.iter().map(|(id, _)| id));
        let bytes = leaving.filter_map(|id| sizes.volumes.get(id)).chain(sizes.purged.values());
        bytes.copied().reduce(u64::saturating_add)
    }

    /// The same for snapshots.
    pub(crate) fn leaving_snapshots(&self, lane: NodeId, group: &Group) -> Option<u64> {
        let sizes = self.usage.0.get(&(lane, group.id)).filter(|it| !it.snapshots.is_empty())?;
        let logged = &self.reports.copy_at(lane, group.id)?.status.snapshots;
        let ordered = group.snapshot_orders().deleted;
        let stays = |id| logged.iter().any(|it| it.id == id && !ordered.contains(&it.order));
        let leaving = sizes.snapshots.iter().filter(|(id, _)| !stays(**id));
        leaving.map(|(_, bytes)| *bytes).reduce(u64::saturating_add)
    }

    /// `None` until a member of the volume's shard has reported.
    pub(crate) fn used_by_volume(&self, group: &Group, volume: &Volume) -> Option<u64> {
        let bytes = |sizes: &Sizes| sizes.volumes.get(&volume.spec.id).copied().unwrap_or(0);
        self.most_at_a_member(group.id, volume.spec.shard, bytes)
    }

    pub(crate) fn used_by_snapshot(&self, group: &Group, id: SnapshotId) -> u64 {
        let bytes = |sizes: &Sizes| sizes.snapshots.get(&id).copied().unwrap_or(0);
        let shards =
            group.shards().filter_map(|shard| self.most_at_a_member(group.id, shard, bytes));
        shards.fold(0, u64::saturating_add)
    }

    /// `None` until the lane has counted its copy.
    pub(crate) fn used_by_copy(&self, group: GroupId, lane: NodeId) -> Option<u64> {
        Some(self.usage.0.get(&(lane, group))?.total)
    }

    pub(crate) fn used_by_shard(&self, group: GroupId, shard: ShardIndex) -> u64 {
        self.most_at_a_member(group, shard, |sizes| sizes.total).unwrap_or(0)
    }

    /// The data that the group's placements on the node hold, or will once they are in sync.
    pub(crate) fn used_by_placements(&self, group: &Group, node: NodeId) -> u64 {
        let shards = group.placements_on(node).map(|it| self.used_by_shard(group.id, it.shard));
        shards.fold(0, u64::saturating_add)
    }

    fn most_at_a_member(
        &self,
        group: GroupId,
        shard: ShardIndex,
        bytes: impl Fn(&Sizes) -> u64,
    ) -> Option<u64> {
        let members = self.config(group)?.members.iter().filter(|it| it.shard == shard);
        let heard = members.filter(|it| self.reports.has_heard(it.node));
        heard.map(|it| self.usage.0.get(&(it.node, group)).map_or(0, &bytes)).max()
    }
}
