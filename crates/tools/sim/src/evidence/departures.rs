//! The copies whose node has been told to stop, until they have left or are back in service.

use std::collections::BTreeMap;

use twinsite_protocol::types::ids::{GroupId, NodeId};

/// With whether the node has been started since.
#[derive(Default)]
pub(crate) struct Departures(BTreeMap<(NodeId, GroupId), bool>);

impl Departures {
    pub(crate) fn begin(&mut self, node: NodeId, groups: impl Iterator<Item = GroupId>) {
        self.0.extend(groups.map(|group| ((node, group), false)));
    }

    pub(crate) fn has(&self, node: NodeId, group: GroupId) -> bool {
        self.0.contains_key(&(node, group))
    }

    pub(crate) fn on_start(&mut self, node: NodeId) {
        self.0.iter_mut().for_each(|((departed, _), restarted)| *restarted |= *departed == node);
    }

    pub(crate) fn on_serving(&mut self, node: NodeId, group: GroupId) {
        self.0.retain(|copy, restarted| !(*restarted && *copy == (node, group)));
    }

    pub(crate) fn on_removal(&mut self, node: NodeId, group: GroupId) {
        self.0.remove(&(node, group));
    }
}
