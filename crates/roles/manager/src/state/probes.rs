//! Has the paths to unused nodes tried. Nodes otherwise connect only for the groups that they share, so a
//! missing link or address would show only once a group depended on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_api::sync::NodeOrder;
use twinsite_protocol::types::ids::{NodeId, Peer, Site};

use super::State;
use super::orders::Subject;

/// The most nodes of each site that an unused node is tried against.
const PEERS_MAX: usize = 16;

/// Enough for the orders to arrive, and for the connections to be made and reported.
const CONNECT_TIME: Duration = Duration::from_secs(3);

impl State {
    /// Whether the node is unused, and lacks some connection that has been tried.
    pub(crate) fn is_unreached(&self, node: NodeId) -> bool {
        self.unreached_since.get(&node).is_some_and(|since| self.now - *since > CONNECT_TIME)
    }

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
        let mut expected = BTreeMap::<NodeId, u32>::new();
        for (node, peer) in
            probes.iter().flat_map(|(node, all)| all.iter().map(move |it| (node, it)))
        {
            [node, peer].into_iter().for_each(|end| *expected.entry(*end).or_default() += 1);
        }
        let lacks_a_path = |(node, expected): &(NodeId, u32)| {
            let metrics = self.metrics.of(Peer::Node(*node));
            self.reports.nodes[node].groups.is_empty()
                && metrics.is_some_and(|it| {
                    it.latest.nodes.iter().map(|site| u64::from(site.up)).sum::<u64>()
                        < u64::from(*expected)
                })
        };
        let since =
            |(node, _)| (node, self.unreached_since.get(&node).copied().unwrap_or(self.now));
        self.unreached_since = expected.into_iter().filter(lacks_a_path).map(since).collect();
        for (node, peers) in probes {
            self.orders.tell(node, Subject::Probes, NodeOrder::Probe(Vec::from_iter(peers)));
        }
    }
}
