//! The names of a group's snapshots.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::types::config::{ConfigId, Timeline};
use crate::types::fence::NameHash;
use crate::types::ids::{ShardIndex, VolumeId, newtype};
use crate::types::position::Position;
use crate::types::time::WallTime;
use crate::types::version::Version;
use crate::util::tables::SmallVec;
use crate::util::{since_20, since_21};

/// The most snapshots that a shard holds. A read may have to search a layer for each.
pub const SNAPSHOTS_MAX: usize = 256;

/// The same under the rules of one version.
pub fn snapshots_max(version: Version) -> usize {
    if version >= Version::TAGGED { SNAPSHOTS_MAX } else { 64 }
}

/// The shards that take one snapshot, in order.
pub type Shards = SmallVec<ShardIndex, 4>;

newtype! {
    /// One order of the manager to take a snapshot. Drawn at random and never reused.
    SnapshotOrder(u64)
}

newtype! {
    /// One instant of a group. A node draws it for each try, so it never names two different contents,
    /// even if an old layout has an order carried out again after a promotion.
    SnapshotId(u64)
}

newtype! {
    /// One order of the manager to pause a group's writes, so that a rollback can be dated. Drawn at random.
    PauseId(u64)
}

/// Where a shard's log ended when its sequencer paused. It holds until the next write, or the view's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogDate {
    pub shard: ShardIndex,
    pub pause: PauseId,
    pub end: Position,
}

impl SnapshotOrder {
    /// The key under which version 19 reports, among a copy's [`Locks`], until when it will not purge a volume.
    pub(crate) fn standing_for(volume: VolumeId) -> SnapshotOrder {
        SnapshotOrder(!volume.0)
    }
}

impl SnapshotId {
    /// The snapshot in which `volume` has this image.
    pub fn of(image: VolumeId, volume: VolumeId) -> SnapshotId {
        SnapshotId(image.0 ^ volume.0)
    }

    /// The id by which reads, repairs and resyncs name the volume as it is in this snapshot.
    pub fn image_of(self, volume: VolumeId) -> VolumeId {
        VolumeId(volume.0 ^ self.0)
    }

    fn image_of_empty(self, shard: ShardIndex) -> VolumeId {
        self.image_of(VolumeId(!u64::from(shard.0)))
    }

    /// The reverse of [`image_of`](SnapshotId::image_of).
    pub fn volume_of(self, image: VolumeId) -> VolumeId {
        self.image_of(image)
    }
}

/// What a shard logs to take a snapshot. Shards that have logged the same mark have the same instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotMark {
    pub order: SnapshotOrder,
    pub id: SnapshotId,
}

/// Asks a map of an image to say which blocks have been written since each of some older images of the
/// same volume. A block that has been repaired, or given up by a promotion or a rollback, may count as written too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bitmaps {
    /// At most [`Bitmaps::MAX`].
    pub since: Vec<VolumeId>,
    /// Whether it must find the holes among the other blocks too, which takes the whole index.
    pub has_all_holes: bool,
}

impl Bitmaps {
    pub const MAX: usize = u8::BITS as usize;

    pub fn since(older: VolumeId) -> Bitmaps {
        Bitmaps { since: vec![older], has_all_holes: false }
    }
}

/// Until when each snapshot is locked. A date only ever gets later.
pub type Locks = BTreeMap<SnapshotOrder, WallTime>;

/// What a copy's log says of the shards and volumes that its snapshots have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotContents {
    /// Those of each snapshot that was taken under version 20 or later.
    pub shards: Vec<(SnapshotOrder, Shards)>,
    /// Each volume that some snapshot lacks, with the newest that does. All later ones have it.
    pub created_after: BTreeMap<VolumeId, SnapshotOrder>,
    /// Until when each volume is in a locked snapshot.
    pub volume_locks: BTreeMap<VolumeId, WallTime>,
    /// Until when the copy refuses to delete its group. That counts a lock whose commit a crash has lost.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub kept_until: Option<WallTime>,
}

/// What the manager wants of a group's snapshots. One that it does not mention stays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOrders {
    pub take: Option<SnapshotOrder>,
    pub deleted: Vec<SnapshotOrder>,
    /// A deletion counts only if the snapshot's lock is here too, which shows that the manager knew of
    /// it and has seen it end. The sequencer also waits for the date itself.
    pub locks: Locks,
    /// The last rollback that was ordered. It is wanted only while `take` names its snapshot.
    pub rollback: Option<Box<RollbackOrder>>,
    /// The volumes that begin as a snapshot's image instead of zeros, each with that image.
    /// A clone is at least as large as its image.
    pub clones: BTreeMap<VolumeId, VolumeId>,
    /// Each sequencer that finds a new one here pauses its writes for a moment, and reports a [`LogDate`].
    #[serde(default, with = "since_20")]
    pub pause: Option<PauseId>,
    /// Where `take` may be carried out. Without it, in any timeline and by the shards that have volumes.
    #[serde(default, with = "since_20")]
    pub scope: Option<Box<Scope>>,
    /// The snapshots that the nodes keep, but treat as deleted towards hosts.
    #[serde(default, with = "since_20")]
    pub withheld: BTreeSet<SnapshotId>,
    /// The shards that had no volume when a snapshot was taken. Their logs cannot tell such a snapshot
    /// from one that has been deleted.
    #[serde(default, with = "since_20")]
    pub predating: BTreeSet<(SnapshotId, ShardIndex)>,
    /// The group's schedules. Nodes only report them, so that an old catalog revives none.
    #[serde(default, with = "since_20")]
    pub schedules: Option<BTreeSet<NameHash>>,
    /// Whether no snapshot will be deleted for its space, so that a full node need not wait for that.
    #[serde(default, with = "since_20")]
    pub none_gives_way: bool,
    /// The images of volumes that a copy or a restore was still filling. Hosts cannot read them.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub unfinished: BTreeSet<VolumeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub shards: Shards,
    /// After a promotion the order would name an older image than was meant.
    pub timeline: Timeline,
}

impl SnapshotOrders {
    /// Leaves out the fields of version 20. Version 19 lists two of them among the clones, where they name no volume.
    pub fn convert_to_19(&mut self) {
        for SnapshotId(id) in std::mem::take(&mut self.withheld) {
            self.clones.insert(VolumeId(id), VolumeId(id));
        }
        for (id, shard) in std::mem::take(&mut self.predating) {
            self.clones.insert(id.image_of_empty(shard), VolumeId(id.0));
        }
        (self.scope, self.schedules, self.none_gives_way) = (None, None, false);
    }

    pub(crate) fn withholds(&self, id: SnapshotId) -> bool {
        self.withheld.contains(&id) || self.clones.get(&VolumeId(id.0)) == Some(&VolumeId(id.0))
    }

    pub(crate) fn predates(&self, id: SnapshotId, shard: ShardIndex) -> bool {
        self.predating.contains(&(id, shard))
            || self.clones.get(&id.image_of_empty(shard)) == Some(&VolumeId(id.0))
    }

    /// The rollback that is wanted now.
    pub fn wanted_rollback(&self) -> Option<&RollbackOrder> {
        self.rollback.as_deref().filter(|it| self.take == Some(it.keeps))
    }
}

/// An order to return a group's volumes to a snapshot. Only its `config` ever changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollbackOrder {
    /// The order for the snapshot of what it replaces.
    pub keeps: SnapshotOrder,
    pub to: SnapshotMark,
    /// The shards that have volumes. All of them carry it out, or none.
    pub shards: BTreeSet<ShardIndex>,
    /// Those that had volumes when `to` was taken.
    pub holders: BTreeSet<ShardIndex>,
    /// The volumes that were created after `to` was ordered. They keep their contents, even if it has them.
    pub spared: BTreeSet<VolumeId>,
    /// The revision of the layout that ordered it. A log carries out no order as old as its last, and
    /// begins none under another `config`. So a copy with an old layout repeats nothing when it takes over.
    pub revision: u64,
    pub config: ConfigId,
    /// What its caller had been told before it asked. A shard begins it only while its date holds, so it
    /// undoes no write that is newer than its command. It has none before version 20.
    #[serde(default, with = "since_20")]
    pub dates: Vec<LogDate>,
}

impl RollbackOrder {
    /// Whether a shard whose sequencer has this date may begin it.
    pub fn admits(&self, date: Option<LogDate>) -> bool {
        self.dates.is_empty() || date.is_some_and(|it| self.dates.contains(&it))
    }
}
