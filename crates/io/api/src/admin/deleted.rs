//! Volumes that have been deleted, and can still be undeleted.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// A deleted volume whose data is still kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DeletedVolume {
    /// The name that it had, which may be another volume's now.
    pub name: Name,
    /// Tells it from other deleted volumes of that name.
    pub handle: Name,
    pub group: Name,
    pub size_bytes: u64,
    pub used_bytes: Option<u64>,
    pub deleted: String,
    /// When it is purged, unless its space is needed sooner.
    pub kept_until: String,
}

/// A request to bring a deleted volume back.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct UndeleteVolume {
    /// A new name for it. The default is the one that it had.
    #[serde(default)]
    pub name: Option<Name>,
}
