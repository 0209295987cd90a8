//! Snapshots of groups.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// A request to take a snapshot of every volume of a group, at one instant.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSnapshot {
    pub name: Name,
    /// Nobody can delete it before this time.
    #[serde(default)]
    pub locked_until: Option<String>,
}

impl CreateSnapshot {
    /// The name of a backup's snapshot. Those may take places that are kept from others.
    pub fn name_for_backup(random: u64) -> Name {
        format!("backup-{random:016x}").parse().expect("the name is valid")
    }

    pub fn is_of_backup(name: &Name) -> bool {
        let number =
            name.as_str().strip_prefix("backup-").and_then(|it| u64::from_str_radix(it, 16).ok());
        number.is_some_and(|it| Self::name_for_backup(it) == *name)
    }
}

/// A request to lock a snapshot, or to make its lock last longer.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct LockSnapshot {
    pub until: String,
}

/// A request about the snapshots of one name in many groups. Each group has an instant of its own.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ChangeSnapshots {
    pub act: SnapshotAct,
}

/// What to do in each group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum SnapshotAct {
    Create(CreateSnapshot),
    Lock { name: Name, until: String },
    Delete { name: Name },
}

/// One state of a group's volumes. Each is the read-only export `VOLUME@NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SnapshotView {
    pub name: Name,
    /// The export `VOLUME@NAME~ID` is this snapshot, and never a later one of its name. Null until it is ready.
    #[serde(default)]
    pub id: Option<String>,
    pub group: Name,
    /// It has every write that was acknowledged before this time. Null if the catalog had lost it.
    pub created: Option<String>,
    pub state: SnapshotState,
    /// Null unless it is locked now.
    pub locked_until: Option<String>,
    /// The schedule that took it, and will delete it.
    pub schedule: Option<Name>,
    /// An estimate of the data in each copy that no later snapshot has, nor the volumes.
    pub used_bytes: u64,
    /// Set if it keeps what a rollback replaced: the snapshot to which that returned.
    #[serde(default)]
    pub before_rollback_to: Option<Name>,
    /// The volumes that depend on it, so that it cannot be deleted.
    #[serde(default)]
    pub clones: Vec<Name>,
}

impl SnapshotView {
    /// What follows the `@` in the name of an export that is this snapshot and no other.
    pub fn name_with_id(&self) -> String {
        self.id.as_ref().map_or(self.name.to_string(), |id| format!("{}~{id}", self.name))
    }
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
