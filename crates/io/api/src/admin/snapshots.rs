//! Snapshots of groups.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// A request to take a snapshot of every volume of a group, at one instant.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CreateSnapshot {
    pub name: Name,
}

/// One state of a group's volumes. Each is the read-only export `VOLUME@NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SnapshotView {
    pub name: Name,
    pub group: Name,
    /// It has every write that was acknowledged before this time. Null if the catalog had lost it.
    pub created: Option<String>,
    pub state: SnapshotState,
    /// An estimate of the data in each copy that no later snapshot has, nor the volumes.
    pub used_bytes: u64,
    /// Set if it keeps what a rollback replaced: the snapshot to which that returned.
    #[serde(default)]
    pub before_rollback_to: Option<Name>,
    /// The volumes that depend on it, so that it cannot be deleted.
    #[serde(default)]
    pub clones: Vec<Name>,
}

/// Whether a snapshot can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SnapshotState {
    Creating,
    Ready,
    /// A promotion has gone back to before it, for all of its volumes or for some.
    GivenUp,
}
