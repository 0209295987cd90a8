//! Connections to the copies of a group's other shards.
//!
//! Shards have nothing to say to one another while one site has them all, so these
//! connections are opened only when they are needed.

use super::host::Cx;
use crate::ids::{NodeId, Peer};
use crate::layout::Seat;
use crate::tables::Few;

#[derive(Default)]
pub(super) struct OtherShards {
    seats: Few<Seat>,
}

impl OtherShards {
    /// Connects to every copy of the other shards if that is `needed`, and otherwise to none. Of each
    /// pair the node with the lower id dials, so both must see the need.
    pub(super) fn connect(&mut self, cx: &mut Cx, needed: bool) {
        let (me, config) = (cx.copy.seat, cx.copy.acceptor.active_config.as_ref());
        let mut seats = Few::new();
        if needed {
            let all = config.iter().flat_map(|it| &it.members).chain(&cx.copy.layout.seats);
            seats.extend(all.copied().filter(|it| it.shard != me.shard && it.node != me.node));
            seats.sort();
            seats.dedup();
        }
        for seat in seats.iter().filter(|it| it.node > me.node && !self.seats.contains(it)) {
            cx.host.sessions.dial(cx.now, Peer::Node(seat.node));
        }
        for seat in self.seats.iter().filter(|it| it.node > me.node && !seats.contains(it)) {
            cx.host.sessions.release(cx.now, Peer::Node(seat.node));
        }
        self.seats = seats;
    }

    pub(super) fn seats(&self) -> impl Iterator<Item = Seat> {
        self.seats.iter().copied()
    }

    pub(super) fn has(&self, node: NodeId) -> bool {
        self.seats.iter().any(|seat| seat.node == node)
    }
}
