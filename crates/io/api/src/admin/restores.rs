//! Rollbacks and clones.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::fence::Access;

use crate::Name;

/// A request to return every volume of a group to a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RollBack {
    pub snapshot: Name,
    /// The name for the snapshot of what is replaced. The default is `before-rollback-` and a number.
    #[serde(default)]
    pub keep_as: Option<Name>,
    /// From `rollback/date`. The rollback is refused with 412 if the group has been written since. Without
    /// one, the manager dates the request as it reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date: Option<Name>,
}

/// A rollback that every shard has carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RolledBack {
    pub group: Name,
    pub snapshot: Name,
    /// The snapshot of what it has replaced.
    pub kept_as: Name,
    pub volumes: Vec<Name>,
    /// The volumes that are newer than the snapshot, and keep their contents.
    pub unchanged: Vec<Name>,
}

/// A request for a new volume that begins as what a snapshot has of another.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CloneVolume {
    pub snapshot: Name,
    /// That of the new volume.
    pub name: Name,
    /// The default is `auto`.
    #[serde(default)]
    pub access: Option<Access>,
}
