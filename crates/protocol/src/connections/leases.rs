//! Leases between pairs of processes.
//!
//! Each end of a connection sends a heartbeat ten times a second, unless it is quiet. That holds a reading of the
//! sender's clock, and echoes the latest reading that the sender has received. When a process gets
//! an echo of its own reading `t`, it holds a lease until `t + LEASE`: until then the peer does
//! nothing that contradicts what it has said. The holder counts from before the grantor received
//! the reading, and the grantor allows for clock drift, so the lease always ends at the holder
//! first. One lease covers every group that the pair shares.
//!
//! To take a statement back, the grantor sends a message with `Connections::revoke`. Its later
//! heartbeats extend the lease only once that message has arrived.
//!
//! A lease rests on the holder's clock, which stands still while a hypervisor pauses its machine. A
//! **lease check** does not. The holder numbers it and sends it in a heartbeat, and the peer echoes
//! the number at once. The echo shows that the lease held at some moment after the check began.

use super::Connections;
use crate::types::ids::{GroupId, Peer};
use crate::types::time::Instant;
use crate::wire::heartbeat::LeaseCheck;
use crate::wire::message::GroupMessage;

impl Connections {
    /// Sends a message that the peer must receive before later heartbeats extend its lease.
    pub(crate) fn revoke(&mut self, peer: Peer, group: GroupId, message: GroupMessage) {
        self.send(peer, group, message);
        if let Some(connection) = self.connection_mut(peer) {
            connection.barrier = connection.sent;
        }
    }

    pub(crate) fn holds_lease(&self, now: Instant, peer: Peer) -> bool {
        self.connection(peer).is_some_and(|connection| now < connection.lease_until)
    }

    /// When the lease from `peer` ends unless it is renewed.
    pub(crate) fn leased_until(&self, peer: Peer) -> Instant {
        self.connection(peer).map_or(Instant(0), |connection| connection.lease_until)
    }

    /// Numbers a check that no heartbeat has carried yet.
    pub(crate) fn begin_check(&mut self) -> LeaseCheck {
        self.last_check.0 += 1;
        self.last_check
    }

    /// Sends `peer` the latest check, unless it has been sent `needed`. If too many are unanswered, the
    /// check goes out with the next echo.
    pub(crate) fn send_check(&mut self, now: Instant, peer: Peer, needed: LeaseCheck) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        let Some(connection) = state.connection.as_mut().filter(|it| it.up) else { return };
        if connection.checks.sent >= needed {
            return;
        }
        connection.checks.wanted = self.last_check;
        if connection.take_turn_to_check() {
            let asks = connection.calm.is_quiet;
            state.extra_heartbeat(asks, now, peer, &mut self.outgoing);
        }
    }

    /// Has `group` woken once, when any peer has echoed `check` or else at the next tick. The tick lets
    /// it send the check again on a new connection.
    pub(crate) fn await_echo(&mut self, check: LeaseCheck, group: GroupId) {
        self.awaiting_echo.insert(check, group);
    }

    /// The next group that [`Connections::await_echo`] has woken.
    pub(crate) fn next_woken(&mut self) -> Option<GroupId> {
        self.woken.pop_front()
    }

    pub(crate) fn has_passed_check(&self, peer: Peer, check: LeaseCheck) -> bool {
        self.connection(peer).is_some_and(|connection| connection.checks.passed >= check)
    }

    /// When every lease given to `peer` so far will have run out.
    pub(crate) fn granted_until(&self, peer: Peer) -> Instant {
        self.peers.get(&peer).map(|state| state.granted_until).unwrap_or_default()
    }
}
