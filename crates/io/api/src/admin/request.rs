//! The bodies of requests.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::layout::WhenStale;

use crate::Name;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CreateGroup {
    pub name: Name,
    pub prefer: Site,
    #[serde(flatten)]
    pub options: GroupOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct GroupOptions {
    pub copies_per_site: u8,
    pub shards: u16,
    pub when_stale: WhenStale,
    pub resume: ResumeMode,
}

impl Default for GroupOptions {
    fn default() -> GroupOptions {
        GroupOptions {
            copies_per_site: 1,
            shards: 1,
            when_stale: WhenStale::Forward,
            resume: ResumeMode::Auto,
        }
    }
}

/// Whether the hosts of a site that lost need the operator's word to use the group again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum ResumeMode {
    Auto,
    Manual,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CreateVolume {
    pub name: Name,
    pub group: Name,
    pub size_bytes: u64,
    #[serde(default)]
    pub access: Access,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SetVolume {
    pub access: Access,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GrowVolume {
    pub size_bytes: u64,
}

/// Many volumes at once. Nothing is done unless every row is valid.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Import {
    pub rows: Vec<ImportRow>,
    /// For the groups that do not exist yet.
    #[serde(flatten)]
    pub options: GroupOptions,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ImportRow {
    pub group: Name,
    pub volume: Name,
    pub size_bytes: u64,
    pub prefer_site: Site,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Promote {
    pub site: Site,
    /// Also the operator's word that the survivor is off.
    pub accept_data_loss: bool,
    /// Go on even from an image that lacks writes from while the site was in sync.
    #[serde(default)]
    pub accept_older_image: bool,
    /// Delete the volumes that have no image at either site, so that the others can go on.
    #[serde(default)]
    pub give_up_lost_volumes: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ResumeSite {
    pub site: Site,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WaitInSync {
    pub timeout_ms: u64,
}

/// The query string of a listing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct GroupFilter {
    pub group: Option<Name>,
}
