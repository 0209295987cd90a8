//! What each process has measured of its disk and its peers.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;

/// The measurements that one process has reported of its disk and its connections.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct MetricsView {
    pub name: String,
    pub role: RoleKind,
    /// The site of the process. Null for a witness.
    pub site: Option<Site>,
    /// Whether the process is reporting. If it is not, the other fields are from its last report.
    pub reachable: bool,
    /// The connections to the nodes of site a.
    pub to_a: ConnectivityView,
    pub to_b: ConnectivityView,
    pub to_witnesses: ConnectivityView,
    /// The median time of a node's journal syncs over the last minute or two or, if it was idle
    /// then, since it started.
    pub sync_p50_seconds: Option<f64>,
    pub sync_p99_seconds: Option<f64>,
    /// The median time of the writes that a gateway has served in the last minute or two.
    pub write_p50_seconds: Option<f64>,
    pub write_p99_seconds: Option<f64>,
    pub disk_stalled: bool,
}

/// The role of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum RoleKind {
    Node,
    Gateway,
    Witness,
}

/// A process's connections to one set of peers. It connects only to the peers with which it has
/// work.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ConnectivityView {
    pub up: u32,
    /// The number of peers that the process tries to reach and cannot.
    pub down: u32,
    /// The median, over the peers, of the round-trip time of the latest heartbeat.
    pub round_trip_seconds: Option<f64>,
}
