//! `lab.json`, by which scripts and other commands find a lab's processes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::Serialize;
use twinsite_protocol::types::ids::Site;

use crate::plan::Role;

#[derive(Serialize)]
pub(crate) struct Manifest {
    /// The manager's URL. It does not pass through the link, so no cut affects it.
    pub(crate) api: String,
    /// Every manager's, `api` first. With etcd there are three, and one at a time is active.
    pub(crate) apis: Vec<String>,
    /// Holds the bearer token that `api` demands.
    pub(crate) token_file: PathBuf,
    /// The manager's URL as a real deployment has it, for `credential`.
    pub(crate) tls_api: String,
    /// Every manager's, in the order of `apis`.
    pub(crate) tls_apis: Vec<String>,
    /// An admin's.
    pub(crate) credential: PathBuf,
    pub(crate) processes: Vec<ProcessEntry>,
    /// By the site of the client.
    pub(crate) floor: BTreeMap<Site, Floor>,
}

#[derive(Serialize)]
pub(crate) struct ProcessEntry {
    pub(crate) name: String,
    pub(crate) role: Role,
    /// `a`, `b` or `witness`; and `link` for the link, which is in none of them.
    pub(crate) site: String,
    /// None while it is stopped.
    pub(crate) pid: Option<u32>,
    pub(crate) dir: PathBuf,
    pub(crate) log: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) nbd: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) nbd_socket: Option<PathBuf>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) nvme: Option<SocketAddr>,
    /// Serves `/metrics`, `/healthz` and `/readyz`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) metrics: Option<SocketAddr>,
}

/// A spare route between the data sites, for the benchmark's bare server.
#[derive(Serialize)]
pub(crate) struct Floor {
    /// Where the server is to listen.
    pub(crate) listen: SocketAddr,
    /// Where a client connects to reach it across the link.
    pub(crate) via_link: SocketAddr,
}

impl Manifest {
    pub(crate) const FILE: &str = "lab.json";
}
