//! Connections to the copies of a group's other shards.
//!
//! Shards have nothing to say to one another while the witness speaks for the group, so these
//! connections are opened only when they are needed.

use super::host::Cx;
use crate::ids::{NodeId, Peer};
use crate::tables::Few;

#[derive(Default)]
pub(super) struct OtherShards {
    nodes: Few<NodeId>,
}

impl OtherShards {
    /// Connects to every copy of the other shards if that is `needed`, and otherwise to none. Of each
    /// pair the node with the lower id dials, so both must see the need.
    pub(super) fn connect(&mut self, cx: &mut Cx, needed: bool) {
        let (me, config) = (cx.copy.seat, cx.copy.allegiance.in_force.as_ref());
        let mut nodes = Few::new();
        if needed {
            let seats = config.iter().flat_map(|it| &it.members).chain(&cx.copy.layout.seats);
            let others = seats.filter(|seat| seat.shard != me.shard && seat.node != me.node);
            nodes.extend(others.map(|seat| seat.node));
            nodes.sort();
            nodes.dedup();
        }
        for node in nodes.iter().filter(|node| **node > me.node && !self.nodes.contains(node)) {
            cx.host.sessions.dial(cx.now, Peer::Node(*node));
        }
        for node in self.nodes.iter().filter(|node| **node > me.node && !nodes.contains(node)) {
            cx.host.sessions.release(cx.now, Peer::Node(*node));
        }
        self.nodes = nodes;
    }

    pub(super) fn has(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }
}
