//! The durable state of a resync that passes between nodes: the ids of its parts, the record of
//! what an absent replica lacks, and the snapshot that ends it. `node/resync/mod.rs` describes the
//! procedure.

mod bad_sectors;
mod blocks;
mod dirty_log;
mod dirty_map;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::bad_sectors::BadSectors;
pub use self::blocks::BlockKind;
pub(crate) use self::dirty_log::DirtyLog;
pub use self::dirty_log::DirtyLogStep;
pub(crate) use self::dirty_map::Address;
pub use self::dirty_map::DirtyMap;
use crate::types::at_risk::AtRisk;
use crate::types::config::Timeline;
use crate::types::ids::{NodeId, newtype};
use crate::types::log::{Log, Position};

newtype! {
    /// Identifies one attempt by a source to resync a joiner. A lost connection or a new
    /// configuration ends it.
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

/// How far a staged layer has got. The chunk's number alone is not enough: a joiner that has lost
/// chunks is sent different ones under the same numbers, and an old disk may then bring the lost
/// ones back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumePoint {
    pub attempt: Attempt,
    pub chunk: ChunkId,
}

/// What a dirty log is relative to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// The image as it was at this committed position.
    Log(Timeline, Position),
    /// Whatever the joiner's store holds, which is found out by comparing.
    Store,
}

/// The source's state, which becomes the joiner's if the sealed layer is admitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaSnapshot {
    pub(crate) timeline: Timeline,
    pub(crate) log: Log,
    pub(crate) at_risk: AtRisk,
    /// The dirty logs of the replicas that are still absent, so that the joiner can become their
    /// source.
    pub(crate) dirty_logs: BTreeMap<NodeId, Box<DirtyLog>>,
}
