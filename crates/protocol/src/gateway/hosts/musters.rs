//! Answers the log when a site has been lost: the gateway for its clients, and each path for its registered host.
//!
//! The nodes call only once, over the connections that they have at that moment. So an answer shows that the
//! path has been kept, and a gateway that was cut off has nothing to answer.

use std::time::Duration;

use super::Hosts;
use super::calls::Call;
use super::shared::Shared;
use crate::gateway::VolumeAddress;
use crate::gateway::interface::ConnectionId;
use crate::types::fence::{FenceChange, MusterAnswer, SLOW_MUSTER};
use crate::types::position::Index;
use crate::types::time::Instant;

/// A volume's last call.
#[derive(Clone, Copy)]
pub(super) struct Muster {
    loss: Index,
    /// Whether the gateway had a cut to report by then.
    is_declined: bool,
    pub(super) until: Instant,
}

pub(super) fn answer(shared: &mut Shared, to: VolumeAddress, loss: Index, answer: MusterAnswer) {
    shared.call(Call::default(), to, FenceChange::Muster { loss, answer }.into(), Duration::ZERO);
}

impl Hosts {
    /// Every member of the shard calls, and the first call decides.
    pub(in crate::gateway) fn answer_muster(
        &mut self,
        now: Instant,
        address: VolumeAddress,
        loss: Index,
        was_cut_off: bool,
    ) {
        if self.musters.get(&address.volume).is_some_and(|it| it.loss >= loss) {
            return;
        }
        let muster = Muster { loss, is_declined: was_cut_off, until: now + SLOW_MUSTER };
        self.musters.insert(address.volume, muster);
        if was_cut_off {
            return;
        }
        let open = self.shared.volumes.get(&address.volume).map(|it| it.connections.clone());
        let has_clients = open.iter().flatten().any(|it| self.connections[it].may_be_a_member())
            || self.stand_ins.values().any(|it| it.grant.volume == address.volume);
        let site = self.shared.site;
        answer(&mut self.shared, address, loss, MusterAnswer::Gateway { site, has_clients });
        open.into_iter().flatten().for_each(|id| self.join_muster(id));
    }

    /// A registered host's path may be opened anew just as the call comes.
    pub(super) fn join_muster(&mut self, id: ConnectionId) {
        let connection = &mut self.connections[&id];
        let (link, token) = (connection.link, connection.token());
        let muster = self.musters.get(&link.address.volume).filter(|it| !it.is_declined);
        if let Some((host, muster)) = connection.host.as_mut().zip(muster) {
            host.begin_muster(&mut self.shared, (link, token), muster.loss);
        }
    }
}
