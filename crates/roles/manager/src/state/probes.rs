//! Has the paths to unused nodes tried. Nodes otherwise connect only for the groups that they share, so a
//! missing link or address would show only once a group depended on it.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_api::sync::NodeOrder;
use twinsite_protocol::types::ids::{NodeId, Site};

use super::State;
use super::orders::Subject;

/// The most nodes of each site that an unused node is tried against.
const PEERS_MAX: usize = 16;

impl State {
    /// Tells each node whom to dial. Of two nodes, the one with the lower id always does.
    pub(crate) fn order_probes(&mut self) {
        let sites = Site::BOTH.map(|site| {
            Vec::from_iter(
                self.fleet.in_service(site).map(|it| it.id).filter(|it| self.is_open(*it)),
            )
        });
        let heard = self.fleet.present().filter(|node| self.reports.hears(node.id, self.now));
        let mut probes = BTreeMap::from_iter(heard.map(|node| (node.id, BTreeSet::new())));
        let is_unused = |(_, node): &(usize, &NodeId)| self.reports.nodes[*node].groups.is_empty();
        for (place, node) in sites.iter().flat_map(|it| it.iter().enumerate()).filter(is_unused) {
            for site in &sites {
                let peers = site.iter().cycle().skip(place).take(site.len().min(PEERS_MAX));
                for peer in peers.filter(|peer| *peer != node) {
                    probes.entry(*node.min(peer)).or_default().insert(*node.max(peer));
                }
            }
        }
        for (node, peers) in probes {
            self.orders.tell(node, Subject::Probes, NodeOrder::Probe(Vec::from_iter(peers)));
        }
    }
}
