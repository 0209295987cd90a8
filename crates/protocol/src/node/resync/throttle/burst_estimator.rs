//! How much more than usual this node's hosts have just sent over the link.
//!
//! Live writes come at random. Receipts show a bunch of them a round trip later, when the queue has
//! already formed. The node that sends the bunch knows at once, and can hold as much resync back.

use std::time::Duration;

use crate::types::time::Instant;

/// What is usual is judged over this many times as long as a surge lasts.
const MEMORY: f64 = 25.0;

/// Two counts of the same bytes, of which one fades sooner.
#[derive(Default)]
pub(super) struct BurstEstimator {
    recent: f64,
    usual: f64,
    as_of: Instant,
}

impl BurstEstimator {
    /// The bytes count for about the `round_trip` that it takes for receipts to show them.
    pub(super) fn note(&mut self, now: Instant, bytes: u64, round_trip: Duration) {
        let passed = now.since(self.as_of).div_duration_f64(round_trip * 5 / 4);
        self.recent = self.recent / (1.0 + passed) + bytes as f64;
        self.usual = self.usual / (1.0 + passed / MEMORY) + bytes as f64 / MEMORY;
        self.as_of = now;
    }

    /// Negative when there has been less than usual, and the link has a gap to fill.
    pub(super) fn bytes(&self) -> f64 {
        self.recent - self.usual
    }
}
