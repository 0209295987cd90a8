//! A node as the operator wants it.

use serde::{Deserialize, Serialize};
use twinsite_api::admin::AdminState;
use twinsite_api::sync::Removal;
use twinsite_protocol::types::ids::{NodeId, Site};

/// The catalog has one for each node that has been added, drained or removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub id: NodeId,
    pub name: String,
    pub site: Site,
    pub rack: Option<String>,
    pub host: Option<String>,
    pub duty: AdminState,
    /// It rises whenever the node is removed or added again, and is 0 if it never was removed.
    #[serde(default)]
    pub removal_revision: u64,
}

impl Node {
    pub(crate) fn removal(&self) -> Option<Removal> {
        let (revision, removed) = (self.removal_revision, self.duty == AdminState::Removed);
        (removed || revision > 0).then_some(Removal { revision, removed })
    }

    pub(crate) fn with_removal(self, Removal { revision, removed }: Removal) -> Node {
        let duty = if removed { AdminState::Removed } else { AdminState::InService };
        Node { duty, removal_revision: revision, ..self }
    }
}
