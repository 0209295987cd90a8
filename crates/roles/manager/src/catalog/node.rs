//! The catalog's record of a node.

use serde::{Deserialize, Serialize};
use twinsite_api::admin::AdminState;
use twinsite_api::sync::Removal;
use twinsite_protocol::types::ids::{NodeId, Site};

/// The wanted state of a node. The catalog stores one only for nodes that have been added, drained
/// or removed by a command. The others come from the manager's settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub id: NodeId,
    pub name: String,
    pub site: Site,
    pub rack: Option<String>,
    pub host: Option<String>,
    pub duty: AdminState,
    /// This number rises whenever the node is removed or added again. It is 0 if the node was never
    /// removed.
    #[serde(default)]
    pub removal_revision: u64,
}

impl Node {
    /// A longer id would pass for a lane of another node. A stored record that has one is ignored.
    pub(crate) fn has_valid_id(&self) -> bool {
        self.id == self.id.disk()
    }

    pub(crate) fn removal(&self) -> Option<Removal> {
        let (revision, removed) = (self.removal_revision, self.duty == AdminState::Removed);
        (removed || revision > 0).then_some(Removal { revision, removed })
    }

    pub(crate) fn with_removal(self, Removal { revision, removed }: Removal) -> Node {
        let duty = if removed { AdminState::Removed } else { AdminState::InService };
        Node { duty, removal_revision: revision, ..self }
    }
}
