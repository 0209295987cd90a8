//! Named sets of hosts, to which whole groups are attached.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// A set of hosts, each of which may use every volume of some groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HostSetView {
    pub name: Name,
    pub hosts: Vec<Name>,
    /// Those of its hosts that were detached from all its volumes. They get none until they are added again.
    #[serde(default)]
    pub shut_out: Vec<Name>,
    /// The groups that are attached to it.
    pub groups: Vec<Name>,
    /// Whether a new group is attached to it too.
    pub gets_new_groups: bool,
}

/// A request to change a set of hosts.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ChangeHostSet {
    pub change: HostSetChange,
    /// Only count what would change.
    #[serde(default)]
    pub dry_run: bool,
}

/// One change to a set of hosts.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostSetChange {
    /// This creates the set, if there is none.
    Add {
        hosts: Vec<Name>,
        /// Accept names that no known gateway has, such as those in clients' certificates.
        #[serde(default)]
        unheard: bool,
    },
    Remove {
        hosts: Vec<Name>,
    },
    /// Null stands for every group, and for those that are created later.
    Attach {
        groups: Option<Vec<Name>>,
    },
    Detach {
        groups: Option<Vec<Name>>,
    },
}

/// How many attachments of a volume to a host a change has made and ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AttachmentCounts {
    pub made: u64,
    pub ended: u64,
}
