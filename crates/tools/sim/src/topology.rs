//! Which processes there are, and where.

use std::fmt;

use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, Site, WitnessId};

/// Both sites are alike. Even numbers are in site a and odd ones in site b.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Topology {
    pub(crate) nodes: u32,
    pub(crate) gateways: u32,
    pub(crate) witnesses: u8,
}

impl Topology {
    pub(crate) fn nodes(self) -> impl Iterator<Item = NodeId> {
        (0..self.nodes.into()).map(NodeId)
    }

    pub(crate) fn gateways(self) -> impl Iterator<Item = GatewayId> {
        (0..self.gateways.into()).map(GatewayId)
    }

    pub(crate) fn witnesses(self) -> impl Iterator<Item = WitnessId> {
        (0..self.witnesses).map(WitnessId)
    }

    pub(crate) fn peers(self) -> impl Iterator<Item = Peer> {
        let nodes = self.nodes().map(Peer::Node);
        nodes.chain(self.gateways().map(Peer::Gateway)).chain(self.witnesses().map(Peer::Witness))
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
        (match peer {
            Peer::Node(node) => node.number(),
            Peer::Gateway(gateway) => self.nodes + gateway.number(),
            Peer::Witness(witness) => self.nodes + self.gateways + u32::from(witness.0),
        }) as usize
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
            Peer::Gateway(gateway) => write!(f, "g{}", gateway.0)?,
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
