//! The configuration file of each role: `twinsite ROLE --config FILE`.
//!
//! An address is `HOST:PORT` as seen from the process that reads the file, which is how the lab
//! routes traffic through its link. A `credential` is a file from `twinsite certificates`.
//! A `manager` may be several addresses, with commas between them. Where `metrics` is given,
//! metrics and health are served there to anybody who can connect.

mod check;
mod faults;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

pub use check::{Check, Problem};
pub use faults::{Cuts, DiskFaults};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{GatewayId, NodeId, Site, WitnessId};

/// The configuration file of `twinsite node`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    pub id: NodeId,
    pub dir: PathBuf,
    pub credential: PathBuf,
    pub listen: String,
    pub manager: String,
    pub metrics: Option<SocketAddr>,
    pub journal_bytes: Option<u64>,
    /// Whether data for the other site is compressed when that pays. It is unless this is false.
    pub compress: Option<bool>,
    /// Whether to busy-poll between steady writes, which lowers latency and uses more CPU. The
    /// default is false.
    pub poll: Option<bool>,
    /// Half this many threads read from the network, and as many write to it. The default is one for
    /// every four cores, up to four.
    pub threads: Option<NonZeroUsize>,
    pub disk_faults_file: Option<PathBuf>,
    pub cuts_file: Option<PathBuf>,
    pub nodes: Vec<NodeEntry>,
    pub witnesses: Vec<WitnessEntry>,
}

impl NodeSettings {
    /// The node's site, from its own entry in `nodes`.
    pub fn site(&self) -> Option<Site> {
        self.nodes.iter().find(|node| node.id == self.id).map(|node| node.site)
    }
}

/// The configuration file of `twinsite gateway`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewaySettings {
    pub id: GatewayId,
    pub site: Site,
    pub dir: PathBuf,
    pub credential: PathBuf,
    /// An address, or the absolute path of a Unix socket. If there is none, port 10809 on loopback.
    pub nbd: Option<String>,
    /// Allows `nbd` to be an address that other machines can reach.
    #[serde(default)]
    pub nbd_beyond_loopback: bool,
    #[serde(default)]
    pub nbd_tls: NbdTls,
    /// Serves every volume to every client, as the lab does.
    #[serde(default)]
    pub serve_unattached: bool,
    pub manager: String,
    pub metrics: Option<SocketAddr>,
    /// These two are as for a node.
    pub compress: Option<bool>,
    pub poll: Option<bool>,
    /// How many threads serve hosts. Half as many read from nodes and write to them. The default is
    /// one for every four cores, up to four.
    pub threads: Option<NonZeroUsize>,
    pub cuts_file: Option<PathBuf>,
    pub nodes: Vec<NodeEntry>,
}

/// Whether NBD clients must use TLS.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NbdTls {
    #[default]
    Offered,
    /// Clients must use TLS and show a host's certificate.
    Required,
}

/// Where a gateway listens for NBD clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NbdAddress<'a> {
    Tcp(&'a str),
    Unix(&'a Path),
}

impl GatewaySettings {
    pub fn nbd_address(&self) -> NbdAddress<'_> {
        match self.nbd.as_deref() {
            Some(path) if path.starts_with('/') => NbdAddress::Unix(path.as_ref()),
            address => NbdAddress::Tcp(address.unwrap_or("127.0.0.1:10809")),
        }
    }
}

/// The configuration file of `twinsite witness`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessSettings {
    pub id: WitnessId,
    pub dir: PathBuf,
    pub credential: PathBuf,
    pub listen: String,
    pub manager: String,
    pub metrics: Option<SocketAddr>,
}

/// The configuration file of `twinsite manager`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerSettings {
    pub dir: PathBuf,
    pub credential: PathBuf,
    /// Serves the API to operators and to the other roles.
    pub listen: String,
    pub metrics: Option<SocketAddr>,
    /// A node that stays away this long is rebuilt elsewhere. Ten minutes if not given.
    pub repair_after_seconds: Option<u64>,
    pub local: Option<LocalApi>,
    /// Without it the catalog is in `dir`, and this is the only manager.
    pub etcd: Option<EtcdSettings>,
    pub nodes: Vec<NodeEntry>,
}

/// How a manager reaches the etcd cluster that holds the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSettings {
    /// Where each member serves its clients, the nearest first.
    pub members: Vec<String>,
    /// A manager's, from etcd's own authority.
    pub credential: PathBuf,
    /// Whether the other managers give up the leadership to this one. It is meant for the one in
    /// the witness's site, which hears both sides of a split.
    #[serde(default)]
    pub preferred: bool,
}

/// A second listener for operators, with plain HTTP on loopback.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LocalApi {
    pub listen: SocketAddr,
    /// Holds what an admin's requests must show.
    pub token_file: PathBuf,
    /// Holds a second token, with which one may only look.
    pub viewer_token_file: Option<PathBuf>,
}

/// One node of the cluster, as a configuration file lists it.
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

/// One witness, as a node's configuration file lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessEntry {
    pub id: WitnessId,
    pub address: String,
}

/// Why a configuration file could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("cannot read {}: {reason}", path.display())]
    Read { path: PathBuf, reason: std::io::Error },
    #[error("{} is not valid: {reason}", path.display())]
    Parse { path: PathBuf, reason: Box<toml::de::Error> },
    #[error("{} is not valid: {reason}", path.display())]
    Check { path: PathBuf, reason: Problem },
}

pub fn load<T: Check + DeserializeOwned>(path: &Path) -> Result<T, LoadError> {
    let settings: T = parse(path)?;
    settings.check().map_err(|reason| LoadError::Check { path: path.into(), reason })?;
    Ok(settings)
}

pub fn parse<T: DeserializeOwned>(path: &Path) -> Result<T, LoadError> {
    let text = std::fs::read_to_string(path)
        .map_err(|reason| LoadError::Read { path: path.into(), reason })?;
    toml::from_str(&text)
        .map_err(|reason| LoadError::Parse { path: path.into(), reason: Box::new(reason) })
}
