//! The calls by which a machine joins, and by which its processes then keep their addresses and
//! certificates current. They are JSON, and may gain fields.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;
use twinsite_settings::{NodeEntry, WitnessEntry};

use crate::Name;

pub const ENROL_PATH: &str = "/join/enrol";
pub const RENEW_PATH: &str = "/join/renew";
pub const PEERS_PATH: &str = "/join/peers";

/// Asks for the first certificate of a node or a gateway. It takes a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrol {
    pub name: Name,
    pub site: Site,
    pub is_node: bool,
    pub public_key: String,
    /// The machine's host name or IP address.
    pub address: Option<String>,
}

/// The certificates, and what the new process's settings must say.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolled {
    pub certificates: String,
    pub manager: String,
    pub witnesses: Vec<WitnessEntry>,
}

/// The request for a renewal, and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    pub certificates: String,
}

/// What a process that has joined asks every second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskPeers {
    /// A node's own entry.
    pub own: Option<NodeEntry>,
    /// That of the last answer whose nodes the caller has cached.
    pub revision: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerNews {
    pub revision: u64,
    /// The nodes that have announced themselves to this manager, unless the caller has the revision.
    pub nodes: Vec<NodeEntry>,
    /// The keys of the authorities that the manager trusts.
    pub authorities: Vec<Vec<u8>>,
    /// A certificate with less than this left is to be renewed.
    pub renew_below_seconds: u64,
}
