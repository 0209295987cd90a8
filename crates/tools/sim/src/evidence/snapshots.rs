//! The snapshots that the operator has ordered, and what the disks have of them.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::config::Timeline;
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, VolumeId};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::restores::Restores;
use twinsite_protocol::types::snapshot::{RollbackOrder, SnapshotId, SnapshotMark, SnapshotOrder};
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::store::ImageId;

use super::sector::{Value, values};
use crate::agenda::Time;
use crate::world::Salvage;

#[derive(Default)]
pub(crate) struct Snapshots {
    pub(crate) ordered: BTreeMap<SnapshotOrder, Ordered>,
    /// What any copy has ever been seen to hold in each image.
    pub(crate) seen: BTreeMap<VolumeId, Vec<Value>>,
    /// The blocks of images that have at some time had no sound copy among the members.
    pub(crate) unreadable: BTreeSet<(VolumeId, usize)>,
    /// Each by the order for the snapshot that it keeps.
    pub(crate) rollbacks: BTreeMap<SnapshotOrder, Rollback>,
    /// The volumes that may have been given a snapshot's contents, with that snapshot and its volume.
    pub(crate) origins: Vec<(VolumeId, SnapshotMark, VolumeId)>,
    /// The groups for which a promotion has taken images that need not be of one instant.
    pub(crate) uneven: BTreeSet<GroupId>,
    /// Every size that each volume has been given.
    pub(crate) sizes: BTreeSet<(VolumeId, u64)>,
    /// The manager's record. No checker reads it.
    pub(crate) restores: BTreeMap<GroupId, Restores>,
    pub(crate) reliances: Vec<Reliance>,
    /// The sectors that an absent copy had when they rotted at the survivor.
    pub(crate) last_copies: BTreeSet<(VolumeId, usize)>,
}

/// The operator has had `volume` restored from an image, and has not knowingly given that data up.
#[derive(Debug)]
pub(crate) struct Reliance {
    pub(crate) volume: VolumeId,
    pub(crate) mark: SnapshotMark,
    pub(crate) of: VolumeId,
    pub(crate) since: Time,
    /// That of a promotion which has gone back to between the snapshot and the restore.
    pub(crate) owed_in: Option<Timeline>,
}

pub(crate) struct Ordered {
    pub(crate) group: GroupId,
    pub(crate) at: Time,
    pub(crate) volumes: Vec<VolumeId>,
    /// When the operator was told that it has been taken, unless a promotion may have given it up.
    pub(crate) taken: Option<(Time, SnapshotId)>,
    /// The copies whose last reports have it, and when one last stopped reporting it.
    pub(crate) holders: BTreeSet<NodeId>,
    pub(crate) released: Option<Time>,
}

impl Snapshots {
    pub(crate) fn on_copy(&mut self, copy: &ReplicaStatus, now: Time) {
        for (order, it) in self.ordered.iter_mut().filter(|it| it.1.group == copy.group) {
            if copy.snapshots.iter().any(|mark| mark.order == *order) {
                it.holders.insert(copy.placement.node);
            } else if it.holders.remove(&copy.placement.node) {
                it.released = Some(now);
            }
        }
    }
}

pub(crate) struct Rollback {
    pub(crate) group: GroupId,
    pub(crate) order: RollbackOrder,
    /// Of the write that stands for it in these volumes.
    pub(crate) tag: Tag,
    pub(crate) volumes: Vec<VolumeId>,
    /// When its caller learnt the logs' dates and asked for it, and when that request reaches the manager.
    pub(crate) asked: Option<(Time, Time)>,
    /// When the first shard said that it had carried it out, in the timeline of the order.
    pub(crate) began: Option<Time>,
    /// When all had.
    pub(crate) ended: Option<Time>,
    /// The shards that have logged that it takes place. A promoted copy may have to finish it again.
    pub(crate) commits: BTreeMap<ShardIndex, BTreeMap<Timeline, Commit>>,
}

impl Rollback {
    /// No request or clone has such a tag.
    pub(crate) fn tag_of(keeps: SnapshotOrder) -> Tag {
        Tag(u64::MAX / 2 + keeps.0 / 4)
    }
}

/// The first report of a shard that serves again after a rollback.
pub(crate) struct Commit {
    pub(crate) at: Time,
    /// The last fence of each volume that the shard had then.
    pub(crate) fences: BTreeMap<VolumeId, Index>,
}

/// One volume of one snapshot, on one disk.
pub(crate) struct SnapshotImage {
    pub(crate) mark: SnapshotMark,
    pub(crate) volume: VolumeId,
    pub(crate) id: ImageId,
    pub(crate) sectors: Vec<Value>,
}

impl SnapshotImage {
    /// Those of the oldest snapshot come first. The copy's log must have been settled.
    pub(crate) fn all(salvage: &mut Salvage, group: GroupId) -> Vec<SnapshotImage> {
        let snapshots = salvage.snapshots(group);
        let read = |(mark, volume, len): (SnapshotMark, _, _)| {
            let id = ImageId { group, volume: mark.id.image_of(volume) };
            let mut sectors = vec![Value::Zero; (len / SECTOR) as usize];
            for piece in salvage.read(id, Extent { offset: 0, len }) {
                values(&piece).for_each(|(sector, value)| sectors[sector] = value);
            }
            SnapshotImage { mark, volume, id, sectors }
        };
        snapshots.contents().map(read).collect()
    }
}
