//! A process with nothing to do may go without ticks until its next round of heartbeats.

use std::time::Duration;

use super::Connections;
use super::heartbeats::{ECHO_LATE, HEARTBEAT_PERIOD};
use super::peer::PeerState;
use crate::types::time::{Instant, TICK};

#[derive(Default)]
pub(super) struct Rest {
    /// The end of the present rest. Any event ends it sooner.
    planned: Option<Instant>,
    ended: Instant,
}

impl Rest {
    pub(super) fn end(&mut self, now: Instant) {
        if let Some(planned) = self.planned.take() {
            self.ended = planned.min(now);
        }
    }
}

impl Connections {
    /// Rests until `deadline`, or for as long as the connections allow.
    pub(crate) fn rest(&mut self, deadline: Instant) {
        let longest = deadline.min(self.next_round).min(self.last_tick + HEARTBEAT_PERIOD + TICK);
        let until = self.peers.values().map(PeerState::is_calm_until).fold(longest, Instant::min);
        self.rest.planned = Some(until).filter(|until| *until > self.rest.ended);
    }

    pub(crate) fn rests_until(&self) -> Instant {
        self.rest.planned.unwrap_or_default()
    }

    /// The time since the last tick, less what a rest has added to it.
    pub(super) fn unplanned_gap(&self, now: Instant) -> Duration {
        now.since(self.last_tick.max(self.last_skipped_tick()))
    }

    /// The earliest time at which the last tick before the end of the latest rest would have come.
    pub(crate) fn last_skipped_tick(&self) -> Instant {
        self.rest.ended.before(TICK)
    }
}

impl PeerState {
    fn is_calm_until(&self) -> Instant {
        match &self.connection {
            Some(it) if it.up && it.announced <= it.received => {
                it.silent_since().map_or(Instant(u64::MAX), |since| since + ECHO_LATE)
            }
            Some(_) => Instant(0),
            None => Instant(u64::MAX),
        }
    }
}
