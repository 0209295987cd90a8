//! Names for the steps of a resync, which are both stored and sent.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::types::config::{LogPoint, Timeline};
use crate::types::extent::Extent;
use crate::types::ids::{NodeId, ShardIndex, Site, VolumeId, newtype};
use crate::types::position::Position;
use crate::util::since_21;

newtype! {
    /// One unbroken conversation between a source and a joiner.
    Attempt(u32)
}

newtype! {
    /// Names a staged layer. It outlives attempts and restarts.
    StagingId(u64)
}

newtype! {
    /// Counts the chunks of a staged layer.
    ChunkId(u64)
}

/// A point in the making of a staged layer. The count alone does not name one: a joiner that has
/// lost chunks is sent others under the same numbers, and an old disk may bring the first back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumePoint {
    pub attempt: Attempt,
    pub chunk: ChunkId,
}

/// What a dirty map is relative to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// The image as it was at this committed position.
    Log(Timeline, Position),
    /// Whatever the joiner's store holds, which is found out by comparing.
    Store,
}

/// What a source knows of the joiner's old images, from which its own descend.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// For each view that had entries in flight as the joiner left, the last of them to be committed.
    pub committed: Vec<Position>,
    /// The images that were snapshotted, cloned or rolled back to since. They may have the last copy of a sector.
    pub origins: BTreeSet<VolumeId>,
}

/// Lost sectors of a chunk that have what the same sectors of the joiner's `image` had `at` that point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unchanged {
    pub image: VolumeId,
    pub at: LogPoint,
    pub extents: Vec<Extent>,
}

/// How much a group's resync matters. The lowest matters most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Importance {
    /// Whether both sites have every shard, as during a move, so that no write is at risk.
    pub is_mirrored: bool,
    pub priority: Reverse<i32>,
}

/// Where a resync's data goes, with the site that it comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Way {
    Across(Site),
    Within(Site),
}

impl Way {
    /// The joiner's site.
    pub(crate) fn ends_at(self) -> Site {
        match self {
            Way::Across(from) => from.other(),
            Way::Within(site) => site,
        }
    }
}

/// What a source tells the witness about one resync, in order to get a [`Turn`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    pub joiner: NodeId,
    pub shard: ShardIndex,
    /// How many of the group's shards must join at once.
    pub shards: u16,
    pub way: Way,
    pub importance: Importance,
    /// The bytes of data that are left, and that have been copied.
    pub left: u64,
    pub copied: u64,
    /// The size of the shard's volumes.
    pub protects: u64,
    /// The most bytes that the rest takes on the joiner's disk, and those that are free there.
    pub room: u64,
    pub free: u64,
    /// About how many bytes the joiner would free if it gave up what it has staged, if it may.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub staged: u64,
    /// The bytes a second that hosts write, if they are at risk.
    pub write_rate: u64,
    pub is_comparing: bool,
    /// Whether it would hardly use a turn, because it has caught up, rests or is stuck.
    pub is_idle: bool,
    /// Whether so little is left that it goes on without a turn.
    pub is_ending: bool,
    /// Whether the operator's cap holds its node back.
    pub is_capped: bool,
    /// What it was last told. It is `Go` until its last chunk has been staged.
    pub turn: Option<Turn>,
}

impl Need {
    /// Greater counts are reported as this, so that the witness can add a few.
    pub(crate) const BYTES_MAX: u64 = 1 << 60;
}

/// The witness's answer to a [`Need`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Turn {
    Go,
    Wait,
    /// The joiner's disk has too little room for the group, in all its lanes, even if no other wants any.
    NoRoom,
    /// The same, and another group would fit if this one began again.
    GiveBack,
}

/// The space that a source of version 19 asks its joiner to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomWanted {
    pub bytes: u64,
    /// Whether the attempt is not coming closer to its end, so that other groups may have the space.
    pub gives_way: bool,
}

/// A joiner's answer to [`RoomWanted`]. Only one of version 19 ever refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomVerdict {
    Granted,
    /// The group fits, but must wait for others.
    Queued,
    /// The group would not fit even alone.
    TooLittle,
}
