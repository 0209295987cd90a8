//! What the manager wants a group to be. Nodes and gateways keep a copy on disk.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::extent::{SECTOR, VOLUME_SIZE_MAX};
use crate::types::fence::FencePolicy;
use crate::types::fence::NameHash;
use crate::types::ids::{GroupId, GroupKey, NodeId, ShardIndex, Site, VolumeId};
use crate::types::snapshot::SnapshotOrders;
use crate::types::time::WallTime;
use crate::util::since_20;
use crate::util::tables::SmallVec;

/// The most shards in one group.
pub const SHARDS_MAX: u16 = 128;

/// The most copies of one group: four of each shard, and as many again while they are replaced.
pub const PLACEMENTS_MAX: usize = 8 * SHARDS_MAX as usize;

/// The place of one copy. A node holds at most one copy in a group, so the node names the copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Placement {
    pub shard: ShardIndex,
    pub site: Site,
    pub node: NodeId,
}

/// The manager's description of one group: where its copies belong, its volumes and its settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub group: GroupId,
    pub key: GroupKey,
    /// Rises with every change. A node ignores a layout older than the one it has.
    pub revision: u64,
    pub prefer: Site,
    pub when_stale: WhenStale,
    pub resume: Resume,
    /// Every shard has at least one placement in each site. Placements may be replaced and shards
    /// added at any time. A member gives up its placement only when all its replacements have been
    /// admitted.
    pub placements: Vec<Placement>,
    /// Placements that are no longer wanted but may still be members. A node drops its copy once it is
    /// in neither list and the group no longer needs it.
    pub vacating: Vec<Placement>,
    /// False only until every [founder](Layout::founders) has reported the first configuration. Until
    /// then the group has no volumes. Afterwards, a node that does not know the group has lost its
    /// disk.
    pub founded: bool,
    /// Volumes to create or grow. Absence from this list deletes nothing.
    pub volumes: Vec<VolumeSpec>,
    pub deleted_volumes: Vec<VolumeId>,
    /// Volumes of which no image could be found. A log that lacks one records it as deleted, so that
    /// no older layout creates it again. A log that has one keeps it, for it may be the last image,
    /// and grows it if `volumes` lists it too.
    pub given_up_volumes: Vec<VolumeId>,
    /// For the volumes whose policy is not the default. Absence from this list lifts nothing.
    pub fences: Vec<(VolumeId, FencePolicy)>,
    /// A counter that the manager raises to have the copies compared.
    pub verify: u64,
    /// How long the background scrub takes for one pass over the group.
    pub scrub_period: Duration,
    pub resync: ResyncPolicy,
    pub snapshots: Box<SnapshotOrders>,
    /// It is set, until the group is founded, if only one site's placements found it.
    #[serde(default, with = "since_20")]
    pub birth: Option<Birth>,
    #[serde(default, with = "since_20")]
    pub reads: Reads,
}

/// The founding of a group while one site is down. That site's copies start empty, and join by a resync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth {
    pub site: Site,
    pub at: WallTime,
}

/// How a copy makes sure that what it reads is current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "lowercase")]
pub enum Reads {
    /// By a round trip to the other site, or to the witness. No clock can make such a read stale.
    #[default]
    Checked,
    // It spares a read that round trip, which is four fifths of its time. It is off because it relies on
    // clocks. Turn it on if no hypervisor can pause a gateway together with a node. See
    // `journal/reads-as-a-groups-setting.md`.
    /// By its own clock and the gateway's. It assumes that clocks keep running, within 1% of each other.
    Local,
}

impl Reads {
    pub fn is_checked(&self) -> bool {
        *self == Reads::Checked
    }
}

impl std::fmt::Display for Reads {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if self.is_checked() { "checked" } else { "local" })
    }
}

/// The operator's settings for one group's resync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResyncPolicy {
    /// A group with a higher priority is resynced first.
    pub priority: i32,
    pub paused: bool,
}

/// The operator's settings for all the resyncs that one node feeds. Under a cap, live writes never
/// wait for a resync, so one that they outrun does not end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResyncLimit {
    pub paused: bool,
    pub bytes_per_second: Option<u64>,
    /// Whether resync has a share of the link, for which it accepts a longer queue there.
    #[serde(default, with = "crate::util::since_20")]
    pub has_share: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSpec {
    pub id: VolumeId,
    pub shard: ShardIndex,
    /// The size in bytes, which is a multiple of the sector size.
    pub size: u64,
}

/// What a gateway does when only the other site has a current copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "lowercase")]
pub enum WhenStale {
    Forward,
    Refuse,
}

/// When the hosts of a site that lost may use the group again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Resume {
    /// Only a promotion that joins images of different moments holds a site.
    Auto,
    /// A site is held while [`crate::types::config::ConfigInner::last_unclean_exit`] exceeds what
    /// the operator has acknowledged for it.
    Manual { acknowledged: [u32; 2] },
    /// As `Auto`, once the operator has ended such a hold. A site is held while
    /// [`crate::types::config::ConfigInner::order_lost_at`] exceeds what has been acknowledged for it.
    #[serde(rename = "AutoAfter")]
    AutoAfter { acknowledged: [u32; 2] },
}

impl Resume {
    pub fn new(is_manual: bool, acknowledged: [u32; 2]) -> Resume {
        match (is_manual, acknowledged) {
            (true, _) => Resume::Manual { acknowledged },
            (false, [0, 0]) => Resume::Auto,
            (false, _) => Resume::AutoAfter { acknowledged },
        }
    }

    pub fn is_manual(self) -> bool {
        matches!(self, Resume::Manual { .. })
    }

    /// How many of each site's losses the operator has acknowledged.
    pub fn acknowledged(self) -> [u32; 2] {
        match self {
            Resume::Auto => [0; 2],
            Resume::Manual { acknowledged } | Resume::AutoAfter { acknowledged } => acknowledged,
        }
    }
}

/// The parts of a layout that each revision replaces outright. Nodes report them, so that a manager
/// whose catalog is older than their layout can take them back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutSettings {
    pub prefer: Site,
    pub when_stale: WhenStale,
    pub resume: Resume,
    pub placements: SmallVec<Placement, 4>,
    pub vacating: SmallVec<Placement, 1>,
    pub verify: u64,
    pub scrub_period: Duration,
    pub resync: ResyncPolicy,
    #[serde(default, with = "since_20")]
    pub schedules: Option<BTreeSet<NameHash>>,
    #[serde(default, with = "since_20")]
    pub reads: Reads,
}

/// Why no node could carry out a layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidLayout {
    #[error("it has too many copies")]
    TooManyCopies,
    #[error("shard {} has no copy in site {site}", shard.0)]
    MissingCopy { shard: ShardIndex, site: Site },
    #[error("node {0} is given more than one copy")]
    RepeatedNode(NodeId),
    #[error("volume {:x} is listed twice, or both as wanted and as deleted", .0.0)]
    RepeatedVolume(VolumeId),
    #[error("volume {:x} is in shard {}, which does not exist", .0.id.0, .0.shard.0)]
    NoSuchShard(VolumeSpec),
    #[error("volume {:x} cannot have {} bytes", .0.id.0, .0.size)]
    BadSize(VolumeSpec),
}

impl VolumeSpec {
    pub fn is_valid_size(size: u64) -> bool {
        (1..=VOLUME_SIZE_MAX).contains(&size) && size.is_multiple_of(SECTOR)
    }
}

impl Layout {
    /// Checks what the rest of the code assumes of every layout.
    pub fn check(&self) -> Result<(), InvalidLayout> {
        if self.placements.len().max(self.vacating.len()) > PLACEMENTS_MAX {
            return Err(InvalidLayout::TooManyCopies);
        }
        let last_shard =
            self.placements.iter().map(|placement| placement.shard).max().unwrap_or_default();
        for shard in (0..=last_shard.0).map(ShardIndex) {
            let is_missing =
                |site: &Site| self.placements_in(shard).all(|placement| placement.site != *site);
            if let Some(site) = Site::BOTH.into_iter().find(is_missing) {
                return Err(InvalidLayout::MissingCopy { shard, site });
            }
        }
        let mut nodes = BTreeSet::new();
        if let Some(placement) =
            self.placements.iter().chain(&self.vacating).find(|it| !nodes.insert(it.node))
        {
            return Err(InvalidLayout::RepeatedNode(placement.node));
        }
        let mut ids = BTreeSet::from_iter(&self.deleted_volumes);
        for volume in &self.volumes {
            if !ids.insert(&volume.id) {
                return Err(InvalidLayout::RepeatedVolume(volume.id));
            } else if volume.shard > last_shard {
                return Err(InvalidLayout::NoSuchShard(*volume));
            } else if !VolumeSpec::is_valid_size(volume.size) {
                return Err(InvalidLayout::BadSize(*volume));
            }
        }
        Ok(())
    }

    pub fn settings(&self) -> LayoutSettings {
        // Every field is named, so that a new setting cannot be left out by accident.
        let Layout {
            prefer,
            when_stale,
            resume,
            ref placements,
            ref vacating,
            verify,
            scrub_period,
            resync,
            reads,
            group: _,
            key: _,
            revision: _,
            founded: _,
            birth: _,
            volumes: _,
            deleted_volumes: _,
            given_up_volumes: _,
            fences: _,
            ref snapshots,
        } = *self;
        let (placements, vacating) =
            (SmallVec::from_slice(placements), SmallVec::from_slice(vacating));
        LayoutSettings {
            prefer,
            when_stale,
            resume,
            placements,
            vacating,
            verify,
            scrub_period,
            resync,
            reads,
            schedules: snapshots.schedules.clone(),
        }
    }

    pub fn placement_of(&self, node: NodeId) -> Option<Placement> {
        self.placements
            .iter()
            .chain(&self.vacating)
            .copied()
            .find(|placement| placement.node == node)
    }

    /// The members of the first configuration, if the group has yet to be founded.
    pub fn founders(&self) -> impl Iterator<Item = Placement> + '_ {
        let placements = self.placements.iter().copied();
        placements.filter(|placement| self.birth.is_none_or(|birth| birth.site == placement.site))
    }

    /// Whether `node` is meant to hold a copy.
    pub fn wants(&self, node: NodeId) -> bool {
        self.placements.iter().any(|placement| placement.node == node)
    }

    pub fn placements_in(&self, shard: ShardIndex) -> impl Iterator<Item = Placement> + '_ {
        self.placements.iter().copied().filter(move |placement| placement.shard == shard)
    }
}
