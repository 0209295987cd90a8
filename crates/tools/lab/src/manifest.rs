//! `lab.json`, by which scripts and other commands find a lab's processes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use twinsite_protocol::ids::Site;

use crate::Role;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The manager's URL. It does not pass through the link, so no cut affects it.
    pub api: String,
    /// Every manager's, `api` first. With etcd there are three, and one at a time is active.
    pub apis: Vec<String>,
    /// Holds the bearer token that `api` demands.
    pub token_file: PathBuf,
    /// The manager's URL as a real deployment has it, for `credential`.
    pub tls_api: String,
    /// An admin's.
    pub credential: PathBuf,
    pub processes: Vec<ProcessEntry>,
    /// By the site of the client.
    pub floor: BTreeMap<Site, Floor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessEntry {
    pub name: String,
    pub role: Role,
    /// `a`, `b` or `witness`; and `link` for the link, which is in none of them.
    pub site: String,
    /// None while it is stopped.
    pub pid: Option<u32>,
    pub dir: PathBuf,
    pub log: PathBuf,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nbd: Option<SocketAddr>,
    /// Serves `/metrics`, `/healthz` and `/readyz`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics: Option<SocketAddr>,
}

/// A spare route between the data sites, for the benchmark's bare server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// Where the server is to listen.
    pub listen: SocketAddr,
    /// Where a client connects to reach it across the link.
    pub via_link: SocketAddr,
}

impl Manifest {
    pub const FILE: &str = "lab.json";

    pub fn read(dir: &Path) -> anyhow::Result<Manifest> {
        let path = dir.join(Manifest::FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}
