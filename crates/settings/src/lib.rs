//! The configuration file of each role: `twinsite ROLE --config FILE`.
//!
//! An address is `HOST:PORT` as seen from the process that reads the file, which is how the lab
//! routes traffic through its link. A `credential` is a file from `twinsite certificates`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinsite_protocol::ids::{GatewayId, NodeId, Site, WitnessId};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    pub id: NodeId,
    pub dir: PathBuf,
    pub credential: PathBuf,
    pub listen: String,
    pub manager: String,
    pub journal_bytes: Option<u64>,
    /// Whether data for the other site is compressed when that pays. It is unless this is false.
    pub compress: Option<bool>,
    pub disk_faults_file: Option<PathBuf>,
    pub cuts_file: Option<PathBuf>,
    pub nodes: Vec<NodeEntry>,
    pub witnesses: Vec<WitnessEntry>,
}

impl NodeSettings {
    /// As its own entry says.
    pub fn site(&self) -> Option<Site> {
        self.nodes.iter().find(|node| node.id == self.id).map(|node| node.site)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewaySettings {
    pub id: GatewayId,
    pub site: Site,
    pub dir: PathBuf,
    pub credential: PathBuf,
    pub nbd: String,
    pub manager: String,
    /// As for a node.
    pub compress: Option<bool>,
    pub cuts_file: Option<PathBuf>,
    pub nodes: Vec<NodeEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessSettings {
    pub id: WitnessId,
    pub dir: PathBuf,
    pub credential: PathBuf,
    pub listen: String,
    pub manager: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerSettings {
    pub dir: PathBuf,
    pub credential: PathBuf,
    /// Serves the API to operators and to the other roles.
    pub listen: String,
    /// A node that stays away this long is rebuilt elsewhere. Ten minutes if not given.
    pub repair_after_seconds: Option<u64>,
    pub local: Option<LocalApi>,
    pub nodes: Vec<NodeEntry>,
}

/// A second listener for operators, with plain HTTP on loopback.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LocalApi {
    pub listen: SocketAddr,
    /// Holds what every request must show.
    pub token_file: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    pub id: NodeId,
    pub name: String,
    pub site: Site,
    pub address: String,
    /// The manager keeps a site's copies in different racks. Other roles ignore it.
    pub rack: Option<String>,
    /// Likewise. A machine with several disks runs a node for each, and they share this label.
    pub host: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessEntry {
    pub id: WitnessId,
    pub address: String,
}

/// What a `cuts_file` holds, as JSON. The lab uses it to cut two processes of one site apart,
/// because their traffic does not pass through its link. A missing file means no cuts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    /// Nothing is sent to these peers.
    pub muted: Vec<twinsite_protocol::ids::Peer>,
}

/// What a `disk_faults_file` holds, as JSON. Tests use it to break a running node's disk without
/// root. It is read 20 times a second, and a missing file means no faults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskFaults {
    /// No operation returns.
    pub hang: bool,
    /// Every write fails with ENOSPC.
    pub full: bool,
    /// Every sync fails with EIO.
    pub fail_sync: bool,
    /// Staging is told of no more room than this.
    pub free_bytes: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("cannot read {}: {reason}", path.display())]
    Read { path: PathBuf, reason: std::io::Error },
    #[error("{} is not valid: {reason}", path.display())]
    Parse { path: PathBuf, reason: Box<toml::de::Error> },
}

pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T, LoadError> {
    let text = std::fs::read_to_string(path)
        .map_err(|reason| LoadError::Read { path: path.into(), reason })?;
    toml::from_str(&text)
        .map_err(|reason| LoadError::Parse { path: path.into(), reason: Box::new(reason) })
}
