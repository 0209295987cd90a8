//! A node as the operator wants it.

use serde::{Deserialize, Serialize};
use twinsite_api::admin::Duty;
use twinsite_protocol::ids::{NodeId, Site};

/// The catalog has one for each node that has been added, drained or removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub id: NodeId,
    pub name: String,
    pub site: Site,
    pub rack: Option<String>,
    pub host: Option<String>,
    pub duty: Duty,
}
