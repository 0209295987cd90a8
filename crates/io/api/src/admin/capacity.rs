//! How much space there is, and what uses it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;

use crate::Name;

/// The space of each site, node and group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Capacity {
    pub sites: Vec<SiteSpace>,
    pub nodes: Vec<NodeSpace>,
    /// The one that uses the most comes first.
    pub groups: Vec<GroupSpace>,
}

/// The sums over a site's nodes. Nodes that share a file system each count all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SiteSpace {
    pub site: Site,
    /// When nothing will be free, if the data goes on growing as it has while this manager has watched it,
    /// with most weight on the last week. It is null unless that is within ten years.
    #[serde(default)]
    pub full_in_seconds: Option<u64>,
    #[serde(flatten)]
    pub space: Space,
}

/// The space of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeSpace {
    pub name: String,
    pub site: Site,
    /// If the node is silent, its figures are those of its last report, or zero.
    pub reporting: bool,
    /// Whether writes or a resync may soon find no room there.
    pub filling: bool,
    #[serde(flatten)]
    pub space: Space,
}

/// The space of some disks, and the claims on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Space {
    /// The size of the file systems.
    pub capacity_bytes: u64,
    /// What may still be written, without the nodes' reserves.
    pub free_bytes: u64,
    /// An estimate of the volumes' data.
    pub used_bytes: u64,
    /// The volumes' sizes.
    pub provisioned_bytes: u64,
    /// The room that the copies which are behind need in order to catch up, so far.
    pub resync_bytes: u64,
}

impl Space {
    /// The most data that the disks could hold.
    pub fn usable_bytes(&self) -> u64 {
        self.used_bytes.saturating_add(self.free_bytes)
    }

    pub fn plus(self, other: Space) -> Space {
        Space {
            capacity_bytes: self.capacity_bytes.saturating_add(other.capacity_bytes),
            free_bytes: self.free_bytes.saturating_add(other.free_bytes),
            used_bytes: self.used_bytes.saturating_add(other.used_bytes),
            provisioned_bytes: self.provisioned_bytes.saturating_add(other.provisioned_bytes),
            resync_bytes: self.resync_bytes.saturating_add(other.resync_bytes),
        }
    }
}

/// What one whole copy of a group takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupSpace {
    pub name: Name,
    pub volumes: usize,
    pub copies_per_site: u8,
    pub used_bytes: u64,
    pub provisioned_bytes: u64,
    /// The room that all its copies which are behind need in order to catch up, so far.
    pub resync_bytes: u64,
}
