//! Records when each node's disk was full, and which changes of membership were proposed meanwhile.

use std::collections::BTreeSet;

use twinsite_protocol::types::config::{Config, Timeline};
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::time::LEASE;

use crate::event_queue::{NEVER, Time};

/// Identifies a change that removes replicas, by its timeline, losses and unclean exits. The
/// configuration's id cannot be used, because a later term proposes the same change under a new id.
type Removal = (GroupId, Timeline, [u32; 2], [u32; 2]);

#[derive(Default)]
pub(crate) struct FullDisks {
    /// The start and the end of each period. One that has not ended yet ends [`NEVER`].
    periods: Vec<(NodeId, Time, Time)>,
    proposed: BTreeSet<(NodeId, Removal)>,
}

impl FullDisks {
    pub(crate) fn begin(&mut self, node: NodeId, now: Time) {
        if self.since(node).is_none() {
            self.periods.push((node, now, NEVER));
        }
    }

    pub(crate) fn end(&mut self, node: NodeId, now: Time) {
        for (.., end) in self.periods.iter_mut().filter(|(of, ..)| *of == node) {
            *end = now.min(*end);
        }
    }

    pub(crate) fn is_any_full(&self) -> bool {
        self.periods.iter().any(|(.., end)| *end == NEVER)
    }

    /// Since when the node has been full, if it is now.
    pub(crate) fn since(&self, node: NodeId) -> Option<Time> {
        self.periods.iter().find(|(of, _, end)| *of == node && *end == NEVER).map(|it| it.1)
    }

    /// Whether the node has been full since `time`, or so shortly before that others may not have
    /// heard otherwise by then.
    pub(crate) fn seemed_full_since(&self, node: NodeId, time: Time) -> bool {
        let time = time.saturating_sub(2 * LEASE);
        self.periods.iter().any(|(of, _, end)| *of == node && time <= *end)
    }

    pub(crate) fn on_proposal(&mut self, group: GroupId, proposal: &Config, now: Time) {
        for placement in &proposal.absent {
            if self.seemed_full_since(placement.node, now) {
                self.proposed.insert((placement.node, removal(group, proposal)));
            }
        }
    }

    /// Whether the losses and unclean exits that `config` records were proposed while the node
    /// seemed full.
    pub(crate) fn explains(&self, node: NodeId, group: GroupId, config: &Config) -> bool {
        self.proposed.contains(&(node, removal(group, config)))
    }
}

fn removal(group: GroupId, config: &Config) -> Removal {
    (group, config.id.timeline, config.losses, config.last_unclean_exit)
}
