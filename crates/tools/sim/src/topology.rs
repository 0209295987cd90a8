//! Which processes there are, and where.

use std::fmt;
use std::ops::{Index, IndexMut};

use twinsite_protocol::types::ids::{GatewayId, Lane, NodeId, Peer, Site, WitnessId};

/// Both sites are alike. Even numbers are in site a and odd ones in site b.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Topology {
    pub(crate) nodes: u32,
    /// Of each node and gateway. Every lane is a peer of its own.
    pub(crate) lanes: u8,
    pub(crate) gateways: u32,
    pub(crate) witnesses: u8,
}

impl Topology {
    /// Every lane of every node.
    pub(crate) fn nodes(self) -> impl Iterator<Item = NodeId> {
        (0..self.nodes.into()).flat_map(move |number| self.lanes_of(NodeId(number)))
    }

    pub(crate) fn lanes_of(self, node: NodeId) -> impl Iterator<Item = NodeId> {
        (0..self.lanes).map(move |lane| node.with_lane(Lane(lane)))
    }

    /// The peers that run in one process with `peer`.
    pub(crate) fn process_of(self, peer: Peer) -> Vec<Peer> {
        match peer {
            Peer::Witness(_) => vec![peer],
            _ => (0..self.lanes).map(|lane| peer.with_lane(Lane(lane))).collect(),
        }
    }

    pub(crate) fn for_each_node<T>(self, item: impl FnMut(NodeId) -> T) -> ByNode<T> {
        ByNode { topology: self, items: self.nodes().map(item).collect() }
    }

    pub(crate) fn gateways(self) -> impl Iterator<Item = GatewayId> {
        (0..self.gateways.into()).map(GatewayId)
    }

    pub(crate) fn witnesses(self) -> impl Iterator<Item = WitnessId> {
        (0..self.witnesses).map(WitnessId)
    }

    pub(crate) fn peers(self) -> impl Iterator<Item = Peer> {
        let nodes = self.nodes().map(Peer::Node);
        let gateways = self.gateways().flat_map(move |it| self.process_of(Peer::Gateway(it)));
        nodes.chain(gateways).chain(self.witnesses().map(Peer::Witness))
    }

    /// The processes of a data site, or of the witnesses' site.
    pub(crate) fn peers_at(self, site: Option<Site>) -> impl Iterator<Item = Peer> {
        self.peers().filter(move |peer| site_of(*peer) == site)
    }

    pub(crate) fn nodes_at(self, site: Site) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(move |node| site_of(Peer::Node(*node)) == Some(site))
    }

    /// A process's place in [`Topology::peers`].
    pub(crate) fn index(self, peer: Peer) -> usize {
        let lanes = u32::from(self.lanes);
        (match peer {
            Peer::Node(node) => node.number() * lanes + u32::from(node.lane().0),
            Peer::Gateway(gateway) => {
                (self.nodes + gateway.number()) * lanes + u32::from(gateway.lane().0)
            }
            Peer::Witness(witness) => (self.nodes + self.gateways) * lanes + u32::from(witness.0),
        }) as usize
    }
}

/// One item for each lane of each node.
pub(crate) struct ByNode<T> {
    topology: Topology,
    items: Vec<T>,
}

impl<T> ByNode<T> {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter()
    }
}

impl<T> Index<NodeId> for ByNode<T> {
    type Output = T;

    fn index(&self, node: NodeId) -> &T {
        &self.items[self.topology.index(Peer::Node(node))]
    }
}

impl<T> IndexMut<NodeId> for ByNode<T> {
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        &mut self.items[self.topology.index(Peer::Node(node))]
    }
}

pub(crate) fn site_of(peer: Peer) -> Option<Site> {
    match peer {
        Peer::Node(node) => Some(Site::BOTH[node.number() as usize % 2]),
        Peer::Gateway(gateway) => Some(site_of_gateway(gateway)),
        Peer::Witness(_) => None,
    }
}

pub(crate) fn site_of_gateway(gateway: GatewayId) -> Site {
    Site::BOTH[gateway.0 as usize % 2]
}

/// Shows a process as its role, number and site: `n2a`, `g1b`, `w0`.
#[derive(Clone, Copy)]
pub(crate) struct Name(pub(crate) Peer);

impl From<NodeId> for Name {
    fn from(node: NodeId) -> Name {
        Name(Peer::Node(node))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Peer::Node(node) => write!(f, "n{node}")?,
            Peer::Gateway(id) if id == id.process() => write!(f, "g{}", id.number())?,
            Peer::Gateway(id) => write!(f, "g{}.{}", id.number(), id.lane().0)?,
            Peer::Witness(witness) => write!(f, "w{}", witness.0)?,
        }
        site_of(self.0).map_or(Ok(()), |site| site.fmt(f))
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
