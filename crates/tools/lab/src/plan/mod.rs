//! Which processes a lab has, where they listen and how they reach each other.

mod catalog;
mod configs;
mod cuts;
mod member;
mod routes;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::bail;
use serde::{Deserialize, Serialize};
use twinsite_link::Place;
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, Site, WitnessId};
use twinsite_settings::{is_in_memory, lanes_for_cores};

pub(crate) use catalog::{Catalog, PEER_HOST};
pub(crate) use configs::Configs;
pub(crate) use cuts::{CutList, Party};
use member::MANAGER_IP;
pub(crate) use member::{Member, Role, names};

pub(crate) const NODES_PER_SITE_MAX: u16 = 500;

/// How many nodes `add-node` can add to each site. Their ports are claimed from the start.
pub(crate) const ADDED_NODES_MAX: u16 = 8;

/// What a lab is made of. The disks depend on it, so nothing but `add-node` changes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Topology {
    pub(crate) nodes_per_site: u16,
    pub(crate) gateways_per_site: u16,
    pub(crate) witnesses: u8,
    #[serde(default)]
    pub(crate) catalog: Catalog,
    pub(crate) journal_bytes: Option<u64>,
    #[serde(default)]
    pub(crate) added_nodes: [u16; 2],
}

impl Default for Topology {
    fn default() -> Topology {
        Topology {
            nodes_per_site: 1,
            gateways_per_site: 1,
            witnesses: 1,
            catalog: Catalog::Embedded,
            journal_bytes: None,
            added_nodes: [0; 2],
        }
    }
}

/// Every lane of every node and gateway waits for the same disk, which syncs for one at a time. See
/// `journal/how-many-lanes.md`.
const LANES_ON_A_SHARED_DISK: u8 = 2;

/// One process of the link has enough files for so many nodes a site.
const NODES_ON_ONE_LINK: u16 = 64;

/// A larger lab has a process for every so many. On a full machine each gets no more time than a node
/// does, and a link that falls behind looks like a cut. See `journal/a-lab-of-a-thousand.md`.
const NODES_PER_LINK: u16 = 8;

impl Topology {
    /// The lanes of each node if the nodes share half of this machine's cores and the disk under `dir`,
    /// where that is fewer than a node would choose by itself.
    pub(crate) fn fewer_lanes(self, dir: &Path) -> Option<u8> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let lanes = lanes_for_cores(cores / 2 / usize::from(2 * self.nodes_per_site));
        let lanes = if is_in_memory(dir) { lanes } else { lanes.min(LANES_ON_A_SHARED_DISK) };
        (lanes < lanes_for_cores(cores)).then_some(lanes)
    }

    /// One for each process that there may be, for each site's floor server, for each link's callers, and
    /// at the end those for NVMe/TCP.
    pub(crate) fn ports_needed(self) -> u16 {
        Plan::new(self, 0).link_port(self.links().into()) + self.nvme_ports()
    }

    pub(crate) fn nvme_ports(self) -> u16 {
        2 * self.gateways_per_site
    }

    fn links(self) -> u16 {
        let nodes = self.nodes_per_site;
        if nodes <= NODES_ON_ONE_LINK { 1 } else { nodes.div_ceil(NODES_PER_LINK) }
    }
}

#[derive(Clone)]
pub(crate) struct Plan {
    /// In the order in which they are best started.
    members: Vec<Member>,
    links: usize,
    first_port: u16,
    /// The first port, counted from `first_port`, that is beyond every process.
    floor_slot: usize,
}

impl Plan {
    pub(crate) fn new(topology: Topology, first_port: u16) -> Plan {
        let links = topology.links();
        let mut plan = Plan { members: Vec::new(), links: links.into(), first_port, floor_slot: 0 };
        (0..links).for_each(|index| plan.add(Role::Link, index, None, None));
        plan.add(Role::Manager, 0, Some(Place::Witness), None);
        for index in 0..topology.witnesses {
            let peer = Peer::Witness(WitnessId(index));
            plan.add(Role::Witness, index.into(), Some(Place::Witness), Some(peer));
        }
        if topology.catalog == Catalog::Etcd {
            plan.add_etcd();
        }
        for site in Site::BOTH {
            let id = |index| id(site, index);
            for index in 0..topology.nodes_per_site {
                plan.add(
                    Role::Node,
                    index,
                    Some(site.into()),
                    Some(Peer::Node(NodeId(id(index).into()))),
                );
            }
            for index in 0..topology.gateways_per_site {
                let peer = Peer::Gateway(GatewayId(id(index).into()));
                plan.add(Role::Gateway, index, Some(site.into()), Some(peer));
            }
        }
        plan.add_late_nodes(topology);
        plan
    }

    /// Each has the same port whatever is added after it.
    fn add_late_nodes(&mut self, topology: Topology) {
        let (first_slot, per_site) = (self.members.len(), usize::from(ADDED_NODES_MAX));
        for site in Site::BOTH {
            for added in 0..topology.added_nodes[site.index()] {
                let index = topology.nodes_per_site + added;
                let address =
                    self.local_address(first_slot + site.index() * per_site + usize::from(added));
                self.add(
                    Role::Node,
                    index,
                    Some(site.into()),
                    Some(Peer::Node(NodeId(id(site, index).into()))),
                );
                self.members.last_mut().expect("it has just been added").address = address;
            }
        }
        self.floor_slot = first_slot + 2 * per_site;
    }

    fn add(&mut self, role: Role, index: u16, place: Option<Place>, peer: Option<Peer>) {
        let name = match place.and_then(Place::data_site) {
            Some(site) => format!("{site}-{}-{index}", role.name()),
            None => format!("{}-{index}", role.name()),
        };
        let mut address = self.local_address(self.members.len());
        if role == Role::Manager {
            address.set_ip(MANAGER_IP.into());
        }
        self.members.push(Member { name, role, place, peer, address });
    }

    fn local_address(&self, slot: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port + slot as u16).into()
    }

    pub(crate) fn members(&self) -> &[Member] {
        &self.members
    }

    /// The processes that make up the link. Only a large lab has several.
    pub(crate) fn links(&self) -> &[Member] {
        &self.members[..self.links]
    }

    /// Whether the nodes far outnumber any machine's cores.
    pub(crate) fn is_large(&self) -> bool {
        self.links > 1
    }

    pub(crate) fn manager(&self) -> &Member {
        &self.members[self.links]
    }

    /// The processes that a site's name, a process's name or an unambiguous part of one stands for.
    pub(crate) fn select(&self, name: &str) -> anyhow::Result<Vec<&Member>> {
        let those = |test: &dyn Fn(&Member) -> bool| -> Vec<&Member> {
            self.members.iter().filter(|member| test(member)).collect()
        };
        let named = those(&|member| answers_to(name, &member.name, member.place));
        if !named.is_empty() {
            return Ok(named);
        }
        let stem =
            |member: &Member| member.name.rsplit_once('-').is_some_and(|(stem, _)| stem == name);
        match those(&|member| member.role.name() == name || stem(member)) {
            one if one.len() == 1 => Ok(one),
            none if none.is_empty() => bail!(
                "this lab has no process or site called {name:?}; it has the sites a, b and witness, and {}",
                names(&self.members)
            ),
            several => bail!("{name:?} could be any of {}", names(several)),
        }
    }
}

/// Of a site's node or gateway.
fn id(site: Site, index: u16) -> u32 {
    1000 * (site.index() as u32 + 1) + u32::from(index)
}

/// Whether `name` is that of the process, of its site, or of a role whose processes
/// stand in for one another: `catalog`, `manager` and `link` mean all of them.
fn answers_to(name: &str, process: &str, place: Option<Place>) -> bool {
    process == name
        || place.map(Place::name) == Some(name)
        || [Role::Catalog.name(), Role::Manager.name(), Role::Link.name()].contains(&name)
            && process.contains(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_select_processes() {
        let plan = Plan::new(Topology { nodes_per_site: 2, ..Topology::default() }, 20_000);
        let select = |name| plan.select(name).map(names).map_err(|error| error.to_string());
        assert_eq!(select("a").unwrap(), "a-node-0, a-node-1, a-gateway-0");
        assert_eq!(select("witness").unwrap(), "manager-0, witness-0");
        assert_eq!(select("witness-0").unwrap(), "witness-0");
        assert_eq!(select("manager").unwrap(), "manager-0");
        assert_eq!(select("b-gateway").unwrap(), "b-gateway-0");
        assert!(select("a-node").unwrap_err().ends_with("any of a-node-0, a-node-1"));
        assert!(select("c").unwrap_err().contains("no process or site"));
    }
}
