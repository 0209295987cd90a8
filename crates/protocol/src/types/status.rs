//! What nodes and witnesses tell the manager. Nothing here decides anything.

use serde::{Deserialize, Serialize};

use crate::types::config::{Config, TailLimit};
use crate::types::fence::FenceStatus;
use crate::types::ids::{GroupId, GroupKey, NodeId, ShardIndex, VolumeId};
use crate::types::layout::{LayoutSettings, Placement};
use crate::types::position::Index;
use crate::types::scrub::Completeness;
use crate::types::snapshot::{Locks, LogDate, SnapshotContents, SnapshotMark, SnapshotOrder};
use crate::types::store::KeptId;
use crate::types::time::WallTime;
use crate::types::version::Version;
use crate::util::{since_20, since_21};

/// How a set of statuses, one for each group, has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes<Status> {
    pub changed: Vec<Status>,
    pub gone: Vec<GroupId>,
}

impl<Status> Default for Changes<Status> {
    fn default() -> Self {
        Changes { changed: Vec::new(), gone: Vec::new() }
    }
}

impl<Status> Changes<Status> {
    pub fn note(&mut self, group: GroupId, status: Option<Status>) {
        match status {
            Some(status) => self.changed.push(status),
            None => self.gone.push(group),
        }
    }
}

/// A node's account of one of its copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    /// Proves to the manager that the node has been given a placement in the group.
    pub key: GroupKey,
    pub placement: Placement,
    pub layout_revision: u64,
    /// From the layout of that revision.
    pub settings: LayoutSettings,
    /// The newest configuration that the copy durably knows to be active. A blank copy has none.
    pub config: Option<Config>,
    pub state: ReplicaState,
    /// The version that its log has committed.
    pub version: Version,
    /// The committed volume table, with sizes.
    pub volumes: Vec<(VolumeId, u64)>,
    /// The committed fence state, for the volumes that have any.
    pub fences: Vec<(VolumeId, FenceStatus)>,
    /// The members that this copy has gone on without, while no witness could remove them.
    pub omitted: Vec<NodeId>,
    /// This shard's share of the group's writes at risk, while its members lie in one site.
    pub at_risk: Exposure,
    /// The absent copies for which this one is the source.
    pub resyncs: Vec<ResyncStatus>,
    /// The shard's latest requested comparison. Only the sequencer reports it.
    pub verify: Option<VerifyStatus>,
    /// The progress of the shard's scrub. Only the sequencer reports it.
    pub scrub: Option<ScrubStatus>,
    /// What is too slow for the copy to stay a member, or to become one.
    pub slowness: Option<Slowness>,
    /// The absent copies that this member is connected to, or has had too little time to reach.
    pub within_reach: Vec<NodeId>,
    /// The other copies of its shard that it is connected to, on which a promotion may depend. A copy
    /// that serves lists none.
    #[serde(default, with = "since_20")]
    pub connected_peers: Vec<NodeId>,
    /// Whether the copy went on alone after a restart, with no watermark at the witness to check
    /// its disk against. If that disk was old, writes have been lost. It is also set when a gateway has
    /// shown that a promoted disk was old.
    pub unvouched: bool,
    /// Bytes that failed their checksum and were fetched from another copy, since the node started.
    pub repaired_bytes: u64,
    /// A copy that is not whole serves, but does not count as in sync.
    pub completeness: Completeness,
    /// The blocks with a sector that the copy cannot read, and that no other member could supply.
    pub lost_blocks: u64,
    pub unsaved: Option<Unsaved>,
    /// The committed snapshots, the oldest first.
    pub snapshots: Vec<SnapshotMark>,
    pub locks: Locks,
    /// Whether it has logged a rollback whose outcome it has yet to commit.
    pub is_rolling_back: bool,
    /// Only a sequencer has one, from a pause until the next write.
    #[serde(default, with = "crate::util::since_20")]
    pub date: Option<LogDate>,
    #[serde(default, with = "crate::util::since_20")]
    pub contents: SnapshotContents,
}

impl ReplicaStatus {
    /// Until when the copy will not purge the volume.
    pub fn lock_of_volume(&self, volume: VolumeId) -> Option<WallTime> {
        let of_version_19 = || self.locks.get(&SnapshotOrder::standing_for(volume));
        self.contents.volume_locks.get(&volume).or_else(of_version_19).copied()
    }

    /// Whether the copy has the snapshot, and says that the volume is not in it.
    pub fn has_snapshot_without(&self, mark: SnapshotMark, volume: VolumeId) -> bool {
        self.contents.created_after.get(&volume).is_some_and(|last| {
            let mut later = self.snapshots.iter().skip_while(|it| it.order != *last).skip(1);
            self.snapshots.contains(&mark) && !later.any(|it| *it == mark)
        })
    }
}

/// Sectors that a copy should save as diverged data, and keeps on its disk until it can read them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsaved {
    pub bytes: u64,
    /// Their sets all have lower ids than this. Sets that the copy keeps later do not.
    pub below: KeptId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slowness {
    Disk,
    /// A path carries heartbeats, but too little data.
    Path,
    /// The node keeps standing still.
    Pauses,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaState {
    /// A member in an open view, holding the leases that it needs.
    Serving,
    /// A member, as far as it knows, that cannot serve yet.
    Waiting(Wait),
    /// Not current: removed, blank or rolled back.
    Out,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// For the witness to confirm or change the configuration, or for the one-site lease.
    Witness,
    /// For the link: each site has only some of the shards, so neither serves without the other.
    OtherSite,
    /// For these members to open a view.
    Members(Vec<NodeId>),
    /// For the operator: the log may lack writes, and no other copy can vouch for it.
    Promotion,
    /// For its own disk.
    Disk,
}

/// Writes that only one site holds, and that may have been acknowledged; a lower bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exposure {
    pub writes: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResyncStatus {
    pub joiner: NodeId,
    pub state: ResyncState,
    /// What is known to remain, zeros included. A comparison may find more.
    pub remaining_bytes: u64,
    /// The data that has been staged, zeros not included.
    pub copied_bytes: u64,
    /// The zeros among the bytes that remain.
    #[serde(default, with = "crate::util::since_20")]
    pub zero_bytes: u64,
    /// Whether it is the link's queue that holds it back.
    #[serde(default, with = "crate::util::since_20")]
    pub fills_link: bool,
    /// The data among the bytes that remain which replaces staged blocks, and so needs no room.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub rewritten_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResyncState {
    /// The joiner is out of reach.
    Away,
    /// Other groups go first, or it rests until the group's other shards have caught up.
    Queued,
    /// The copies have no dirty map in common, so they are compared by checksum.
    Comparing,
    Copying,
    Paused,
    /// The joiner's disk is short of space for staging.
    NoRoom {
        needed: u64,
        free: u64,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifyStatus {
    /// The [`crate::types::layout::Layout::verify`] that it answers.
    pub request: u64,
    pub done: bool,
    /// How many copies took part.
    pub copies: u32,
    pub blocks_compared: u64,
    /// Blocks that failed their checksum at some copy, and were good at all when read again.
    pub blocks_repaired: u64,
    /// Blocks that are good at one copy, and still failed their checksum at another after a repair.
    pub blocks_unrepaired: u64,
    /// Blocks that failed their checksum at every copy.
    pub blocks_lost: u64,
    /// Blocks with good checksums that differ between copies. Only a bug can cause these.
    pub blocks_different: u64,
}

/// How far the scrub of one shard has got. A requested comparison counts as a pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubStatus {
    /// How much of the shard's volumes the current pass has covered, holes included.
    pub scrubbed_bytes: u64,
    /// How far the current pass is behind the schedule that the period sets.
    pub lag_seconds: u64,
    /// How many passes have been completed.
    pub passes: u64,
    /// What the last complete pass found.
    pub last_pass: Option<VerifyStatus>,
}

/// A witness's account of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub group: GroupId,
    pub config: Config,
    /// The members whose promise the witness needs before it can decide anything.
    pub waiting_for: Vec<NodeId>,
    /// Whether it can decide nothing until the members have heard a witness that they have turned from.
    pub awaits_witness: bool,
    /// Whether nobody has vouched for the witness since it started, so that it does nothing for the group.
    pub is_unsure: bool,
    /// The members that are connected to the witness now.
    pub heard: Vec<NodeId>,
    /// What is too slow for the witness to arbitrate in time: its disk, or the path to a member.
    pub slowness: Option<Slowness>,
    /// The writes that only one site holds, summed over the shards. The witness still knows this
    /// after that site has failed.
    pub at_risk: Exposure,
    /// How far the log has got of each shard whose members lie in one site.
    pub watermarks: Vec<(ShardIndex, Index)>,
    pub tail_limits: Vec<TailLimit>,
    /// For each site, the images that its promotion would take now, while there may be cause for one.
    pub promoted_images: [Vec<PromotedImage>; 2],
}

impl GroupStatus {
    /// Whether the witness could arbitrate now, and in time.
    pub fn is_ready(&self) -> bool {
        self.waiting_for.is_empty()
            && !self.awaits_witness
            && !self.is_unsure
            && self.slowness.is_none()
    }
}

/// An image that a promotion would go on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PromotedImage {
    pub placement: Placement,
    pub age: ImageAge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageAge {
    /// It is a member's, and as new as the witness knows its log to be.
    Current,
    /// It is a member's, but the missing members may have gone on without it through a witness whose
    /// record this one lacks.
    Unconfirmed,
    /// It is from the moment when its site dropped out, and so are those of the other shards.
    LeftWithSite(WallTime),
    /// It is from this moment, and is an [`OlderImage`].
    LeftEarlier(WallTime),
    /// Its disk has been rolled back or damaged, or the other members may have committed without it.
    /// It is an [`OlderImage`] too.
    Unknown,
    /// Like `Unknown`, and the other site's image has a longer log.
    Shorter,
}

impl ImageAge {
    /// Whether it is that of an [`OlderImage`].
    pub fn is_older(self) -> bool {
        matches!(self, ImageAge::LeftEarlier(_) | ImageAge::Unknown | ImageAge::Shorter)
    }
}

/// An image that lacks writes from while its site was in sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OlderImage {
    pub placement: Placement,
    /// When it left, with all that had been acknowledged. None if it may lack some of that.
    pub left: Option<WallTime>,
}

/// The record that a configuration became active, with when and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arbitration {
    pub group: GroupId,
    pub at: WallTime,
    pub config: Config,
    pub rule: Rule,
}

/// Why a configuration was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "kebab-case")]
pub enum Rule {
    /// Both sites answered but could not work together, so the preferred one won.
    Preference,
    /// The copies removed did not answer the witness.
    Silence,
    /// The copies removed had an old or empty disk, or nobody could vouch for them.
    Unfit,
    /// Two copies in one site could not work together.
    LocalCut,
    /// Each site had lost a different shard, so the group went on with what was left of both.
    Crossed,
    /// Copies that had caught up were added.
    Admission,
    /// The copies removed were on a node that was shutting down, or whose disk was full or too slow.
    Handover,
    /// Copies that had been replaced were retired, or the preferred site was changed.
    Rearranged,
    /// An empty shard was added.
    NewShard,
    /// The same members again, because a change did not go through.
    Reissue,
    /// Every member had accepted it under an earlier term.
    Inherited,
    /// Some member could reach no witness, so the others went on without one that had failed.
    NoWitness,
    /// The operator's word.
    Promotion,
    /// One site had every shard again, so the other left as a whole to keep the order of its writes.
    Uncrossed,
}

/// What is wrong with a path over which heartbeats still pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PathTrouble {
    /// A new connection or a large message does not get through.
    FailsRehearsal,
    LosesPackets,
}
