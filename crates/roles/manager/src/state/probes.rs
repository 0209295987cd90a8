//! Has the paths to unused nodes tried. Nodes otherwise connect only for the groups that they share, so a
//! missing link or address would show only once a group depended on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_api::sync::NodeOrder;
use twinsite_protocol::types::ids::{NodeId, Peer, Site};

use super::State;
use super::orders::Subject;

/// So many nodes of each site are all tried against each other. A larger fleet has about as many paths
/// tried in all, but at least `PEERS_MIN` from each node to each site.
const PEERS_MAX: usize = 16;
const PEERS_MIN: usize = 2;

/// Enough for the orders to arrive, and for the connections to be made and reported.
const CONNECT_TIME: Duration = Duration::from_secs(3);

impl State {
    /// Whether the node is unused, and lacks some connection that has been tried.
    pub(crate) fn is_unreached(&self, node: NodeId) -> bool {
        self.unreached_since.get(&node).is_some_and(|since| self.now - *since > CONNECT_TIME)
    }

    /// Tells each node whom to dial. Of two nodes, the one with the lower id always does.
    pub(crate) fn order_probes(&mut self) {
        let sites =
            Site::BOTH.map(|site| Vec::from_iter(self.fleet.in_service(site).map(|it| it.id)));
        let heard = self.fleet.present().filter(|node| self.reports.hears(node.id, self.now));
        let mut probes = BTreeMap::from_iter(heard.map(|node| (node.id, BTreeSet::new())));
        let is_unused = |node| self.is_open(node) && self.reports.nodes[&node].groups.is_empty();
        for (node, peer) in
            pairs(&sites).filter(|(node, peer)| is_unused(*node) && self.is_open(*peer))
        {
            probes.entry(node.min(peer)).or_default().insert(node.max(peer));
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

/// Each node with its neighbours in both lists. Those that are away keep their places, so that a node
/// that starts or stops changes no other pair.
fn pairs(sites: &[Vec<NodeId>; 2]) -> impl Iterator<Item = (NodeId, NodeId)> {
    let largest = sites[0].len().max(sites[1].len());
    let width = (PEERS_MAX * PEERS_MAX / largest.max(PEERS_MAX)).max(PEERS_MIN);
    sites.iter().flat_map(|it| it.iter().enumerate()).flat_map(move |(place, node)| {
        let peers = sites.iter().flat_map(move |site| {
            (place..place + site.len().min(width)).map(|place| site[place % site.len()])
        });
        peers.filter(move |peer| peer != node).map(move |peer| (*node, peer))
    })
}

#[test]
fn a_small_fleet_has_every_path_tried_and_a_large_one_a_few_for_each_node() {
    for (nodes, peers_each) in [(0, 0), (1, 1), (16, 31), (500, 5)] {
        let sites = [0, 1000].map(|first| Vec::from_iter((first..first + nodes).map(NodeId)));
        let paths = BTreeSet::from_iter(pairs(&sites).flat_map(|(x, y)| [(x, y), (y, x)]));
        for node in sites.iter().flatten() {
            assert_eq!(paths.iter().filter(|it| it.0 == *node).count(), peers_each);
        }
    }
}
