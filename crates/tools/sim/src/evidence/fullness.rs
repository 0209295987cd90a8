//! When each node's disk was full, and which changes were proposed while it was.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::types::config::{Config, Timeline};
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::time::LEASE;

use crate::agenda::{NEVER, Time};

/// A later term proposes the same change under a new id, but with the same timeline, losses and
/// unclean exits.
pub(super) type Departure = (GroupId, Timeline, [u32; 2], [u32; 2]);

#[derive(Default)]
pub(crate) struct Fullness {
    /// The start and the end of each period. One that has not ended yet ends [`NEVER`].
    periods: Vec<(NodeId, Time, Time)>,
    granted: BTreeSet<(NodeId, Departure)>,
    /// When each node that became full during a pause woke, and so learnt of it.
    learnt_late: BTreeMap<NodeId, Time>,
}

impl Fullness {
    pub(crate) fn begin(&mut self, node: NodeId, now: Time, is_awake: bool) {
        if self.since(node).is_none() {
            self.periods.push((node, now, NEVER));
            self.learnt_late.remove(&node);
            self.learnt_late.extend((!is_awake).then_some((node, NEVER)));
        }
    }

    pub(crate) fn on_resume(&mut self, node: NodeId, now: Time) {
        self.learnt_late.entry(node).and_modify(|learnt| *learnt = now.min(*learnt));
    }

    /// Since when the node has known that it is full, if it does now.
    pub(crate) fn known_since(&self, node: NodeId) -> Option<Time> {
        let since = self.since(node)?;
        Some(*self.learnt_late.get(&node).unwrap_or(&since)).filter(|it| *it != NEVER)
    }

    pub(crate) fn end(&mut self, node: NodeId, now: Time) {
        for (.., end) in self.periods.iter_mut().filter(|(of, ..)| *of == node) {
            *end = now.min(*end);
        }
    }

    /// Since when the node has been full, if it is now.
    pub(crate) fn since(&self, node: NodeId) -> Option<Time> {
        self.periods.iter().find(|(of, _, end)| *of == node && *end == NEVER).map(|it| it.1)
    }

    pub(crate) fn is_any_full(&self) -> bool {
        self.periods.iter().any(|(.., end)| *end == NEVER)
    }

    /// Whether the node has been full since `time`, or so shortly before that others may not have
    /// heard otherwise by then.
    pub(crate) fn seemed_full_since(&self, node: NodeId, time: Time) -> bool {
        let time = time.saturating_sub(2 * LEASE);
        self.periods.iter().any(|(of, _, end)| *of == node && time <= *end)
    }

    pub(crate) fn on_grant(&mut self, group: GroupId, grant: &Config, now: Time) {
        for placement in &grant.absent {
            if self.seemed_full_since(placement.node, now) {
                self.granted.insert((placement.node, departure(group, grant)));
            }
        }
    }

    /// Whether the losses and unclean exits that `config` records were proposed while the node
    /// seemed full.
    pub(crate) fn explains(&self, node: NodeId, group: GroupId, config: &Config) -> bool {
        self.granted.contains(&(node, departure(group, config)))
    }
}

pub(super) fn departure(group: GroupId, config: &Config) -> Departure {
    (group, config.id.timeline, config.losses, config.last_unclean_exit)
}
