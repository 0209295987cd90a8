//! Hosts that leave a write unanswered, and go on by a new connection, as described in
//! `protocol/src/types/fence/stamp.rs`. The old gateway finds out only when it checks the host.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::extent::{BLOCK, Extent};
use twinsite_protocol::types::ids::{GatewayId, Peer};

use super::{Clients, sockets};
use crate::agenda::{NEVER, Time};
use crate::evidence::{Evidence, Request, Verb};
use crate::trace::trace;
use crate::world::World;

/// The writes that were left, by the first write of their host's new connection.
#[derive(Default)]
pub(crate) struct Failovers(BTreeMap<Tag, Tag>);

impl Failovers {
    pub(super) fn begin(&mut self, world: &mut World, evidence: &mut Evidence, left: Tag) {
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1).into());
        trace!(world, "request", "the host of {left:?} moves to {gateway:?}");
        let Request { connection, address, extent, .. } = *evidence.history.request(left);
        match evidence.connections.get_mut(connection) {
            // A host sends nothing before the end of its handshake, so the write has never left it.
            old if old.opened == NEVER => sockets::close(world, evidence, connection),
            old => old.ended = old.ended.min(world.now),
        }
        if world.is_up(Peer::Gateway(gateway)) {
            let new = sockets::connect_ordinary(world, evidence, (gateway, address.volume));
            let extent = Extent { len: extent.len.min(2 * BLOCK), ..extent };
            let first = Clients::issue(world, evidence, new, Verb::Write, extent);
            evidence.history.follow(left, first);
            self.0.insert(first, left);
        }
    }

    /// Returns the write that was left, if it may now land on no later one, whoever makes that.
    pub(crate) fn on_success(
        &mut self,
        evidence: &mut Evidence,
        tag: Tag,
        now: Time,
    ) -> Option<Tag> {
        self.0.remove(&tag).inspect(|left| evidence.history.revoke(*left, now))
    }
}
