//! The part of the link's queue that lasts. A lane's turn, jitter and the end of a burst delay only some writes,
//! so it is the shortest delay of one or two round trips.

use std::time::Duration;

use crate::types::time::Instant;

#[derive(Default)]
pub(super) struct StandingQueue {
    round_began: Instant,
    /// In this round, and in the one before.
    shortest: [Duration; 2],
}

impl StandingQueue {
    /// Notes how long a write has queued, and returns the new estimate.
    pub(super) fn note(&mut self, now: Instant, sent: Instant, queued: Duration) -> Duration {
        if sent >= self.round_began {
            (self.round_began, self.shortest) = (now, [queued, self.shortest[0]]);
        }
        self.shortest[0] = self.shortest[0].min(queued);
        self.shortest[0].min(self.shortest[1])
    }
}
