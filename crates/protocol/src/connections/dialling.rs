//! Keeping a connection open while it has users.

use std::time::Duration;

use super::peer::{Dialling, PeerState};
use super::{Connections, Outgoing};
use crate::types::ids::Peer;
use crate::types::time::Instant;

/// How long a connection stays open after its last user has released it, so that the last messages
/// arrive.
pub(super) const LINGER: Duration = Duration::from_secs(5);

impl Connections {
    /// Keeps a connection to `peer`, and attends it, until each call has been matched by [`Connections::release`].
    pub(crate) fn dial(&mut self, now: Instant, peer: Peer) {
        self.dial_calmly(now, peer);
        self.attend(now, peer, true);
    }

    pub(crate) fn release(&mut self, now: Instant, peer: Peer) {
        self.attend(now, peer, false);
        self.release_calmly(now, peer);
    }

    /// The same for a user that does not attend it.
    pub(crate) fn dial_calmly(&mut self, now: Instant, peer: Peer) {
        let state = self.peers.get_or_default(peer);
        state.dialling = match state.dialling {
            Dialling::For(users) => Dialling::For(users + 1),
            Dialling::Until(_) => Dialling::For(1),
            Dialling::No => {
                state.last_heard = now;
                let hurry = Outgoing::Hurry(peer, state.attendants > 0);
                self.outgoing.extend([Outgoing::Dial(peer), hurry]);
                Dialling::For(1)
            }
        };
    }

    pub(crate) fn release_calmly(&mut self, now: Instant, peer: Peer) {
        let dialling = &mut self.peers.get_or_default(peer).dialling;
        *dialling = match *dialling {
            Dialling::For(1) => Dialling::Until(now + LINGER),
            Dialling::For(users) => Dialling::For(users - 1),
            Dialling::No | Dialling::Until(_) => panic!("{peer:?} is released but not dialled"),
        };
    }

    /// Closes the connections that have finished lingering. Their `PeerState` stays, because it
    /// records leases that may still be running.
    pub(super) fn close_unused(&mut self, now: Instant) {
        let is_due = |state: &PeerState| matches!(state.dialling, Dialling::Until(at) if at <= now);
        let due = self.peers.iter().filter(|(_, it)| is_due(it));
        for peer in Vec::from_iter(due.map(|(peer, _)| *peer)) {
            self.peers.get_or_default(peer).dialling = Dialling::No;
            self.drop_connection(peer);
            self.outgoing.extend([Outgoing::StopDialling(peer), Outgoing::Close(peer)]);
        }
    }
}
