//! The replicas whose node has been told to stop, and the changes that were proposed meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::types::config::{Config, ConfigId};
use twinsite_protocol::types::ids::{GroupId, NodeId};

#[derive(Default)]
pub(crate) struct Shutdowns {
    /// The replicas that have neither left nor returned to service, each with whether its node has
    /// been started since.
    stopping: BTreeMap<(NodeId, GroupId), bool>,
    proposed: BTreeSet<(NodeId, GroupId, ConfigId)>,
}

impl Shutdowns {
    pub(crate) fn begin(&mut self, node: NodeId, groups: impl Iterator<Item = GroupId>) {
        self.stopping.extend(groups.map(|group| ((node, group), false)));
    }

    pub(crate) fn on_proposal(&mut self, group: GroupId, proposal: &Config) {
        let stopping = self.stopping.keys().filter(|(_, of)| *of == group);
        self.proposed.extend(stopping.map(|(node, _)| (*node, group, proposal.id)));
    }

    /// Whether `config` was proposed while the node was stopping. The node may have returned to
    /// service since, because nothing bounds how long a proposal takes to reach its members.
    pub(crate) fn explains(&self, node: NodeId, group: GroupId, config: &Config) -> bool {
        self.proposed.contains(&(node, group, config.id))
    }

    pub(crate) fn on_start(&mut self, node: NodeId) {
        self.stopping.iter_mut().for_each(|((it, _), restarted)| *restarted |= *it == node);
    }

    pub(crate) fn on_serving(&mut self, node: NodeId, group: GroupId) {
        self.stopping.retain(|replica, restarted| !(*restarted && *replica == (node, group)));
    }

    pub(crate) fn on_removal(&mut self, node: NodeId, group: GroupId) {
        self.stopping.remove(&(node, group));
    }
}
