//! The copies whose node has been told to stop, and which changes were proposed meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId};

use super::fullness::{Departure, departure};

#[derive(Default)]
pub(crate) struct Departures {
    /// The copies that have neither left nor served again, with whether the node has been started since.
    departing: BTreeMap<(NodeId, GroupId), bool>,
    granted: BTreeSet<(NodeId, Departure)>,
}

impl Departures {
    pub(crate) fn begin(&mut self, node: NodeId, groups: impl Iterator<Item = GroupId>) {
        self.departing.extend(groups.map(|group| ((node, group), false)));
    }

    pub(crate) fn on_grant(&mut self, group: GroupId, grant: &Config) {
        for placement in &grant.absent {
            if self.departing.contains_key(&(placement.node, group)) {
                self.granted.insert((placement.node, departure(group, grant)));
            }
        }
    }

    /// Whether the copy is departing, or was when the losses and unclean exits that `config` records
    /// were proposed. A proposal may be delayed until the node has restarted and served again.
    pub(crate) fn explains(&self, node: NodeId, group: GroupId, config: &Config) -> bool {
        self.departing.contains_key(&(node, group))
            || self.granted.contains(&(node, departure(group, config)))
    }

    pub(crate) fn on_start(&mut self, node: NodeId) {
        for ((departed, _), restarted) in &mut self.departing {
            *restarted |= *departed == node;
        }
    }

    pub(crate) fn on_serving(&mut self, node: NodeId, group: GroupId) {
        self.departing.retain(|copy, restarted| !(*restarted && *copy == (node, group)));
    }

    pub(crate) fn on_removal(&mut self, node: NodeId, group: GroupId) {
        self.departing.remove(&(node, group));
    }
}
