//! A cap on bytes in flight that follows the speed of whatever lies behind it.

use std::ops::RangeInclusive;
use std::time::Duration;

const OVERDRAFT: u64 = 4 << 20;

/// It grows while it is in use and answers are prompt, and shrinks while they are late, so that a
/// slow link or disk gets a short queue instead of requests that expire in a long one.
pub(crate) struct Window {
    in_flight: u64,
    limit: u64,
    bounds: RangeInclusive<u64>,
    prompt: Duration,
}

impl Window {
    pub(crate) fn new(bounds: RangeInclusive<u64>, prompt: Duration) -> Window {
        Window { in_flight: 0, limit: *bounds.start(), bounds, prompt }
    }

    /// The window for hosts' requests.
    pub(crate) fn for_requests() -> Window {
        Window::new(1 << 20..=32 << 20, Duration::from_millis(150))
    }

    pub(crate) fn in_flight(&self) -> u64 {
        self.in_flight
    }

    pub(crate) fn has_room(&self) -> bool {
        self.in_flight < self.limit
    }

    /// A `favoured` user may go a little beyond the limit, so that one which is stuck with the whole
    /// window does not stop the others.
    pub(crate) fn has_room_for(&self, favoured: bool) -> bool {
        self.in_flight < self.limit + if favoured { OVERDRAFT } else { 0 }
    }

    pub(crate) fn take(&mut self, bytes: u64) {
        self.in_flight += bytes;
    }

    /// Gives back bytes whose fate says nothing about speed.
    pub(crate) fn cancel(&mut self, bytes: u64) {
        self.in_flight = self.in_flight.checked_sub(bytes).expect("more given back than taken");
    }

    pub(crate) fn complete(&mut self, bytes: u64, took: Duration) {
        if took > self.prompt {
            self.limit = self.limit.saturating_sub(bytes / 2);
        } else if self.in_flight * 2 > self.limit {
            self.limit += bytes;
        }
        self.limit = self.limit.clamp(*self.bounds.start(), *self.bounds.end());
        self.cancel(bytes);
    }
}

/// What a request with this much data counts for. Even an empty one takes room.
pub(crate) fn cost(payload: u64) -> u64 {
    payload + 512
}
