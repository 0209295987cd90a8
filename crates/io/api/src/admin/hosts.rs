//! The hosts that use NVMe/TCP.

use std::net::{IpAddr, SocketAddr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;

use crate::Name;

/// A request to register a host, or to change its registration.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RegisterHost {
    /// As in the host's `/etc/nvme/hostnqn`.
    pub nqn: String,
    pub site: Site,
    /// The addresses by which it is known. If there are none, it must prove a secret.
    #[serde(default)]
    pub from: Vec<IpAddr>,
    /// Replace the secret that it has.
    #[serde(default)]
    pub new_secret: bool,
}

/// A registered host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HostView {
    pub name: Name,
    pub nqn: String,
    pub site: Site,
    /// The addresses by which it is known. If there are none, it must prove its secret.
    pub from: Vec<IpAddr>,
}

/// What a registered host needs in order to connect.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct HostAccess {
    #[serde(flatten)]
    pub host: HostView,
    /// For DH-HMAC-CHAP. Null if it is known by its addresses.
    pub secret: Option<String>,
    /// The gateways that it is to use, those of its own site first.
    pub portals: Vec<SocketAddr>,
}

/// Where a host finds a volume over NVMe/TCP.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NamespaceView {
    /// Its subsystem's.
    pub nqn: String,
    pub nsid: u32,
    /// Linux links `/dev/disk/by-id/nvme-eui.NGUID` to the device.
    pub nguid: String,
}
