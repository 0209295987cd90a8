//! Validates settings after they have been parsed.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use crate::{
    EtcdSettings, GatewaySettings, LANES_MAX, ManagerSettings, NbdAddress, NodeEntry, NodeSettings,
    Peers, WitnessEntry, WitnessSettings,
};

/// Settings that can be validated.
pub trait Check {
    fn check(&self) -> Result<(), Problem>;

    fn peers_file(&self) -> Option<&Path> {
        None
    }

    /// Adds the nodes that only the `peers_file` lists, if there is one.
    fn add_cached_nodes(&mut self) {}
}

/// Why settings are invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error("{field} = {value:?} is not an address: write HOST:PORT")]
    BadAddress { field: &'static str, value: String },
    #[error("two of its `{list}` have the {what} {value}")]
    Duplicate { list: &'static str, what: &'static str, value: String },
    #[error("its `nodes` must include this node, whose id is {0}")]
    Unlisted(u32),
    #[error("an id is at most {max}, and cannot be {0}", max = u32::MAX)]
    LargeId(u64),
    #[error("lanes = {0} is not from 1 to {LANES_MAX}")]
    Lanes(u8),
    #[error("it lists no `witnesses`, and no group can be made without one")]
    NoWitness,
    #[error(
        "other machines could reach nbd = {0:?}; if they should, set nbd_beyond_loopback = true"
    )]
    NbdExposed(String),
    #[error("nvme = \"{0}\" is told to hosts, so it must name one address and one port")]
    VagueNvme(SocketAddr),
    #[error("nbd_socket = {0:?} is not an absolute path")]
    RelativeSocket(PathBuf),
    #[error("[local] carries its token in the clear, so it cannot listen on {0}, beyond loopback")]
    LocalExposed(SocketAddr),
    #[error("its `etcd` lists no `members`")]
    NoEtcdMember,
}

impl Check for NodeSettings {
    fn peers_file(&self) -> Option<&Path> {
        self.peers_file.as_deref()
    }

    fn add_cached_nodes(&mut self) {
        self.peers_file.iter().for_each(|file| Peers::load(file).add_to(&mut self.nodes));
    }

    fn check(&self) -> Result<(), Problem> {
        split("listen", &self.listen)?;
        managers(&self.manager)?;
        nodes(&self.nodes)?;
        lanes(self.lanes)?;
        self.site().ok_or(Problem::Unlisted(self.id.number()))?;
        witnesses(&self.witnesses)
    }
}

impl Check for GatewaySettings {
    fn peers_file(&self) -> Option<&Path> {
        self.peers_file.as_deref()
    }

    fn add_cached_nodes(&mut self) {
        self.peers_file.iter().for_each(|file| Peers::load(file).add_to(&mut self.nodes));
    }

    fn check(&self) -> Result<(), Problem> {
        if self.id != self.id.process() {
            return Err(Problem::LargeId(self.id.0));
        }
        lanes(self.lanes)?;
        if let Some(socket) = self.nbd_socket.as_ref().filter(|socket| socket.is_relative()) {
            return Err(Problem::RelativeSocket(socket.clone()));
        }
        if let Some(vague) = self.nvme.filter(|it| it.ip().is_unspecified() || it.port() == 0) {
            return Err(Problem::VagueNvme(vague));
        }
        if let Some(NbdAddress::Tcp(address)) = self.nbd.as_deref().map(NbdAddress::from) {
            let (host, _) = split("nbd", address)?;
            if !self.nbd_beyond_loopback && !is_loopback(host) {
                return Err(Problem::NbdExposed(address.into()));
            }
        }
        managers(&self.manager)?;
        nodes(&self.nodes)
    }
}

impl Check for WitnessSettings {
    fn check(&self) -> Result<(), Problem> {
        split("listen", &self.listen)?;
        managers(&self.manager)
    }
}

impl Check for ManagerSettings {
    fn check(&self) -> Result<(), Problem> {
        split("listen", &self.listen)?;
        if let Some(local) = self.local.as_ref().filter(|it| !it.listen.ip().is_loopback()) {
            return Err(Problem::LocalExposed(local.listen));
        }
        self.joining
            .iter()
            .try_for_each(|it| managers(&it.manager).and(witnesses(&it.witnesses)))?;
        self.etcd.iter().try_for_each(etcd)?;
        nodes(&self.nodes)
    }
}

impl Check for NodeEntry {
    fn check(&self) -> Result<(), Problem> {
        nodes(std::slice::from_ref(self))
    }
}

fn witnesses(witnesses: &[WitnessEntry]) -> Result<(), Problem> {
    witnesses.first().ok_or(Problem::NoWitness)?;
    unique("witnesses", "id", witnesses.iter().map(|witness| witness.id.0))?;
    unique("witnesses", "address", witnesses.iter().map(|witness| &witness.address))?;
    witnesses.iter().try_for_each(|witness| dialled("address", &witness.address))
}

fn etcd(etcd: &EtcdSettings) -> Result<(), Problem> {
    etcd.members.first().ok_or(Problem::NoEtcdMember)?;
    etcd.members.iter().try_for_each(|member| dialled("members", member))
}

fn managers(list: &str) -> Result<(), Problem> {
    list.split(',').try_for_each(|address| dialled("manager", address.trim()))
}

fn lanes(lanes: Option<u8>) -> Result<(), Problem> {
    lanes.filter(|it| !(1..=LANES_MAX).contains(it)).map_or(Ok(()), |it| Err(Problem::Lanes(it)))
}

fn nodes(nodes: &[NodeEntry]) -> Result<(), Problem> {
    if let Some(node) = nodes.iter().find(|node| node.id != node.id.disk()) {
        return Err(Problem::LargeId(node.id.0));
    }
    unique("nodes", "id", nodes.iter().map(|node| node.id.0))?;
    unique("nodes", "name", nodes.iter().map(|node| &node.name))?;
    unique("nodes", "address", nodes.iter().map(|node| &node.address))?;
    nodes.iter().try_for_each(|node| dialled("address", &node.address))
}

fn unique<T: Copy + Ord + ToString>(
    list: &'static str,
    what: &'static str,
    mut values: impl Iterator<Item = T>,
) -> Result<(), Problem> {
    let mut seen = BTreeSet::new();
    let repeated = values.find(|value| !seen.insert(*value));
    repeated.map_or(Ok(()), |it| Err(Problem::Duplicate { list, what, value: it.to_string() }))
}

fn dialled(field: &'static str, address: &str) -> Result<(), Problem> {
    match split(field, address)? {
        (_, 0) => Err(Problem::BadAddress { field, value: address.into() }),
        _ => Ok(()),
    }
}

/// Names are not looked up, so that a process can start while the name service is down.
fn split<'a>(field: &'static str, address: &'a str) -> Result<(&'a str, u16), Problem> {
    let parse = || {
        let (host, port) = address.rsplit_once(':')?;
        let is_name = host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
            && host.contains(|c: char| c.is_ascii_alphabetic());
        (is_name || address.parse::<SocketAddr>().is_ok()).then_some((host, port.parse().ok()?))
    };
    parse().ok_or_else(|| Problem::BadAddress { field, value: address.into() })
}

fn is_loopback(host: &str) -> bool {
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || ip.is_ok_and(|ip| ip.is_loopback())
}
