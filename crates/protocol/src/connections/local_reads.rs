//! Leases that are measured on a gateway's clock, for the groups and gateways that have local reads.
//!
//! With each round of heartbeats a node begins a lease check, and notes the latest reading of each such
//! gateway's clock. That reading came first, so once a peer has echoed the check, its lease lasts until
//! a [`LEASE`] after the reading on the gateway's clock. A read that was sent before then needs no check
//! of its own. It must still find the node's own leases in force, so one clock that stands still does no harm.
//!
//! A node that a clone has replaced is told nothing, and may go on answering such reads. So a peer waits out
//! the last check of a node's former run before it works with the next.

use std::collections::VecDeque;

use super::Connections;
use crate::mutants::{self, Mutant};
use crate::types::ids::{GatewayId, Incarnation, Peer};
use crate::types::time::{Instant, LEASE, with_drift};
use crate::wire::heartbeat::LeaseCheck;

/// How many rounds' checks are kept. The oldest has had 0.2 to 0.4 s to pass.
const ROUNDS: usize = 4;

/// The last rounds' checks, each with the gateway's clock from before it began. The oldest comes first.
#[derive(Default)]
pub(super) struct DatedChecks(VecDeque<(LeaseCheck, Instant)>);

/// Until when the runs of one peer may answer local reads on the strength of our echoes.
#[derive(Default)]
pub(super) struct CheckedRuns {
    present_run: Option<Incarnation>,
    present_connection: Instant,
    earlier_connections: Instant,
    former_runs: Instant,
}

impl CheckedRuns {
    pub(super) fn note_check(&mut self, now: Instant) {
        self.present_connection = now + with_drift(LEASE);
    }

    pub(super) fn note_close(&mut self) {
        self.earlier_connections = self.present_connection;
    }

    pub(super) fn note_incarnation(&mut self, run: Incarnation) {
        if self.present_run.replace(run) != Some(run) {
            self.former_runs = self.earlier_connections;
        }
    }
}

impl Connections {
    /// When the former runs of `peer` can no longer answer a local read on our word.
    pub(crate) fn former_runs_read_until(&self, peer: Peer) -> Instant {
        self.peers.get(&peer).map(|it| it.runs.former_runs).unwrap_or_default()
    }

    /// The same for any run that a former run of this process has given its word to.
    pub(crate) fn unknown_runs_read_until(&self) -> Instant {
        self.started + with_drift(LEASE)
    }

    /// A check whose echoes show that the leases held when `gateway` read its `clock`. There is none
    /// until the round after its first call.
    pub(crate) fn check_for(&mut self, gateway: GatewayId, clock: Instant) -> Option<LeaseCheck> {
        let dated = self.connection_mut(Peer::Gateway(gateway))?.dated.get_or_insert_default();
        let is_current =
            |since| clock < since + LEASE || mutants::active(Mutant::IgnoreGatewaysClock);
        dated.0.iter().find(|(_, since)| is_current(*since)).map(|(check, _)| *check)
    }

    /// Begins the check that the coming round will carry, if any gateway wants one.
    pub(super) fn begin_dated_check(&mut self) {
        if !self.peers.values().flat_map(|it| &it.connection).any(|it| it.dated.is_some()) {
            return;
        }
        let check = self.begin_check();
        for (peer, state) in self.peers.iter_mut() {
            let Some(connection) = &mut state.connection else { continue };
            if !matches!(peer, Peer::Gateway(_)) {
                connection.checks.wanted = check;
            } else if let Some((DatedChecks(dated), (clock, _))) =
                connection.dated.as_mut().zip(connection.peer_clock)
            {
                dated.drain(..dated.len().saturating_sub(ROUNDS - 1));
                dated.push_back((check, clock));
            }
        }
    }
}
