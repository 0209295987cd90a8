//! The request and reply bodies of planned maintenance.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;

use super::RoleKind;
use crate::Name;

/// A request to announce that some processes will be stopped.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BeginMaintenance {
    /// Each is a process, the `host` of some nodes, a site (`a` or `b`), or `witness` for all witnesses.
    pub targets: Vec<String>,
    /// After so long their absence is a fault again. At most 30 days.
    pub seconds: u64,
    /// Only say what would be at risk.
    #[serde(default)]
    pub dry_run: bool,
}

/// A request to end the maintenance of some processes.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EndMaintenance {
    /// If there are none, all maintenance ends.
    pub targets: Vec<String>,
    /// How long to wait until they are back and in sync. If it is null, the maintenance ends at once.
    pub timeout_ms: Option<u64>,
}

/// What stopping some processes would do, beside those that are under maintenance already.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MaintenanceRisk {
    pub processes: Vec<String>,
    /// The groups that could stop, or stop taking writes. If there are any, the maintenance is refused.
    pub stopped_groups: Vec<Name>,
    /// The groups whose new writes only one site would hold.
    pub single_site_groups: Vec<Name>,
    /// The groups that would lack a copy, and stay current at both sites.
    pub degraded_groups: Vec<Name>,
    pub leaves_no_witness: bool,
    /// The volumes that a client has open at one of the gateways.
    pub open_volumes: Vec<Name>,
}

/// A process that is under maintenance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MaintenanceView {
    pub name: String,
    pub role: RoleKind,
    pub until: String,
}

/// A request to make `site` the preferred one now. A group that follows its writers goes on doing so.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Switchover {
    pub site: Site,
}
