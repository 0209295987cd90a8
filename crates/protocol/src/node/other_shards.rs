//! Connections to the copies of a group's other shards.
//!
//! Shards have nothing to say to one another while one site has them all, no snapshot is being
//! taken and no rollback has been ordered, so these connections are opened only when they are needed.

use super::shared::Cx;
use crate::types::ids::{NodeId, Peer};
use crate::types::layout::Placement;
use crate::util::tables::SmallVec;

#[derive(Default)]
pub(super) struct OtherShards {
    placements: SmallVec<Placement, 3>,
}

impl OtherShards {
    /// Connects to the copies of the other shards with which it `confers`, and to those of the other site
    /// if that is needed. Of each pair the node with the lower id dials, so both must see the need.
    pub(super) fn connect(&mut self, cx: &mut Cx, confers: bool, needs_other_site: bool) {
        let (me, config) = (cx.durable.placement, cx.durable.acceptor.active_config.as_ref());
        let mut placements = SmallVec::new();
        if confers || needs_other_site {
            let all = config.iter().flat_map(|it| &it.members).chain(&cx.durable.layout.placements);
            // A snapshot concerns only the sequencers, and each handshake holds up a lane's writes.
            let sequences = |it: &Placement| {
                config.and_then(|config| config.sequencer(it.shard)) == Some(it.node)
            };
            let confers_with =
                |it| confers && (cx.durable.may_be_polled || sequences(&me) && sequences(it));
            let all = all.filter(|it| confers_with(it) || needs_other_site && it.site != me.site);
            placements.extend(all.copied().filter(|it| it.shard != me.shard && it.node != me.node));
            placements.sort();
            placements.dedup();
        }
        for placement in
            placements.iter().filter(|it| it.node > me.node && !self.placements.contains(it))
        {
            cx.shared.connections.dial(cx.now, Peer::Node(placement.node));
        }
        for placement in
            self.placements.iter().filter(|it| it.node > me.node && !placements.contains(it))
        {
            cx.shared.connections.release(cx.now, Peer::Node(placement.node));
        }
        self.placements = placements;
    }

    pub(super) fn placements(&self) -> impl Iterator<Item = Placement> {
        self.placements.iter().copied()
    }

    pub(super) fn has(&self, node: NodeId) -> bool {
        self.placements.iter().any(|placement| placement.node == node)
    }
}
