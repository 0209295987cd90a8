//! The list of nodes: those in the manager's settings, and those that an operator has added since.

use twinsite_api::admin::AdminState;
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::util::tables::Set;
use twinsite_settings::NodeEntry;

use crate::catalog::Node;

/// All known nodes, in order of id. The id of any lane finds its node.
#[derive(Debug)]
pub(crate) struct Fleet(Vec<Node>);

impl Fleet {
    pub(crate) fn new(mut nodes: Vec<NodeEntry>) -> Fleet {
        nodes.sort_by_key(|node| node.id);
        let listed = |NodeEntry { id, name, site, rack, host, .. }| Node {
            id,
            name,
            site,
            rack,
            host,
            duty: AdminState::InService,
            removal_revision: 0,
        };
        Fleet(nodes.into_iter().map(listed).collect())
    }

    /// All nodes, including removed ones, because groups may still have placements on those.
    pub(crate) fn nodes(&self) -> &[Node] {
        &self.0
    }

    /// The nodes that have not been removed.
    pub(crate) fn present(&self) -> impl Iterator<Item = &Node> {
        self.0.iter().filter(|node| node.duty != AdminState::Removed)
    }

    pub(crate) fn in_service(&self, site: Site) -> impl Iterator<Item = &Node> {
        self.0.iter().filter(move |node| node.site == site && node.duty == AdminState::InService)
    }

    pub(crate) fn get(&self, id: NodeId) -> Option<&Node> {
        self.position(id).ok().map(|index| &self.0[index])
    }

    pub(crate) fn duty(&self, id: NodeId) -> AdminState {
        self.get(id).map_or(AdminState::InService, |node| node.duty)
    }

    pub(crate) fn name(&self, id: NodeId) -> String {
        self.get(id).map_or_else(|| format!("node {}", id.disk()), |node| node.name.clone())
    }

    /// Names each node once, however many of its lanes are among `ids`.
    pub(crate) fn names(&self, ids: impl IntoIterator<Item = NodeId>) -> Vec<String> {
        let disks = Set::from_iter(ids.into_iter().map(NodeId::disk));
        disks.into_iter().map(|id| self.name(id)).collect()
    }

    /// Adds or replaces a node. If the record has no rack or host, the node keeps its previous one.
    pub(super) fn put(&mut self, mut node: Node) {
        match self.position(node.id) {
            Ok(index) => {
                let known = &mut self.0[index];
                node.rack = node.rack.or(known.rack.take());
                node.host = node.host.or(known.host.take());
                *known = node;
            }
            Err(index) => self.0.insert(index, node),
        }
    }

    fn position(&self, id: NodeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&id.disk(), |node| node.id)
    }
}
