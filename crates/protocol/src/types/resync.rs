//! Names for the steps of a resync, which are both stored and sent.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::types::config::{LogPoint, Timeline};
use crate::types::extent::Extent;
use crate::types::ids::{VolumeId, newtype};
use crate::types::position::Position;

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

/// The space that a source asks its joiner to keep for the rest of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomWanted {
    pub bytes: u64,
    /// Whether the attempt is not coming closer to its end, so that other groups may have the space.
    pub gives_way: bool,
}

/// A joiner's answer to [`RoomWanted`], which counts what the group needs in all the node's lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomVerdict {
    Granted,
    /// The group fits, but must wait for others.
    Queued,
    /// The group would not fit even alone.
    TooLittle,
}
