//! Which sites have been cut off from a group while they had no member of it.

use std::collections::BTreeSet;

use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, Site};

use super::Membership;
use crate::topology::{Topology, site_of_gateway};

#[derive(Default)]
pub(crate) struct Cuts {
    /// A gateway of the site was parted from a member, or a member turned it away.
    pub(crate) real: BTreeSet<(GroupId, Site)>,
    /// What the nodes say.
    pub(crate) logged: BTreeSet<(GroupId, Site)>,
}

impl Cuts {
    pub(crate) fn on_refusal(
        &mut self,
        memberships: &[Membership],
        node: NodeId,
        gateway: GatewayId,
        group: GroupId,
    ) {
        let (config, site) = (memberships[group.0 as usize].newest(), site_of_gateway(gateway));
        if config.has(node) && !config.has_site(site) {
            self.real.insert((group, site));
        }
    }

    /// Two processes have been parted, by a fault or by the end of their connection.
    pub(crate) fn on_parting(&mut self, memberships: &[Membership], one: Peer, other: Peer) {
        if let (Peer::Node(node), Peer::Gateway(gateway))
        | (Peer::Gateway(gateway), Peer::Node(node)) = (one, other)
        {
            for group in (0..).map(GroupId).take(memberships.len()) {
                self.on_refusal(memberships, node, gateway, group);
            }
        }
    }

    /// A process has stopped or paused.
    pub(crate) fn on_halt(&mut self, memberships: &[Membership], topology: Topology, peer: Peer) {
        topology.peers().for_each(|other| self.on_parting(memberships, peer, other));
    }
}
