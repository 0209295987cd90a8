//! The catalog's record of the processes that no other record or setting lists.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{NodeId, WitnessId};
use twinsite_protocol::types::scope::Scopes;

use crate::clock::{Counted, Reading};
use crate::command::Unfinished;

/// The names of the witnesses and managers that have been heard. An upgrade waits for them all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub witnesses: BTreeMap<WitnessId, String>,
    pub managers: BTreeSet<String>,
    /// The nodes that have counted as lost, and have not been heard since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_nodes: BTreeSet<NodeId>,
    /// How far the managers have counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted: Option<Counted>,
    /// When a group last changed, or a lock ended. A restore takes up each lock as it stood then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changed: Option<Reading>,
    /// The names whose certificates have been revoked.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<String>,
    /// What the gateways may reach.
    #[serde(default, skip_serializing_if = "Scopes::is_empty")]
    pub scopes: Scopes,
    /// The next manager records an event for each of these.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unfinished: BTreeSet<Unfinished>,
}
