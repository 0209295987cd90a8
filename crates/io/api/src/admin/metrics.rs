//! What each process has measured of its disk and its peers.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct MetricsView {
    pub name: String,
    pub role: RoleKind,
    /// None for a witness.
    pub site: Option<Site>,
    /// If it is not, the rest is what it last said.
    pub reachable: bool,
    /// Towards the nodes of site a.
    pub to_a: ConnectivityView,
    pub to_b: ConnectivityView,
    pub to_witnesses: ConnectivityView,
    /// Of a node's journal: over the last minute or two, or if it was idle then, since it started.
    pub sync_p50_seconds: Option<f64>,
    pub sync_p99_seconds: Option<f64>,
    pub disk_stalled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum RoleKind {
    Node,
    Gateway,
    Witness,
}

/// A process connects only to the peers that it has work with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ConnectivityView {
    pub up: u32,
    /// Those that it dials in vain.
    pub down: u32,
    /// The median of each peer's latest heartbeat.
    pub round_trip_seconds: Option<f64>,
}
