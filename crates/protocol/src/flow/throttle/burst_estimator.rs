//! Estimates how many more bytes than usual this node's hosts have just sent over the link.
//!
//! Live writes arrive at random. Receipts reveal a burst one round trip later, when the queue has
//! already formed. The node that sends the burst knows at once, and can hold back as many bytes of
//! resync.

use std::time::Duration;

use crate::flow::tuning::throttle::LONG_TERM_RATIO;
use crate::types::time::Instant;

/// Two decaying counts of the bytes of live writes, one short-term and one long-term.
#[derive(Default)]
pub(super) struct BurstEstimator {
    recent: f64,
    usual: f64,
    as_of: Instant,
}

impl BurstEstimator {
    /// Counts live bytes. They count as recent for about one `round_trip`, after which receipts
    /// reflect them.
    pub(super) fn note(&mut self, now: Instant, bytes: u64, round_trip: Duration) {
        let passed = now.since(self.as_of).div_duration_f64(round_trip * 5 / 4);
        self.recent = self.recent / (1.0 + passed) + bytes as f64;
        self.usual = self.usual / (1.0 + passed / LONG_TERM_RATIO) + bytes as f64 / LONG_TERM_RATIO;
        self.as_of = now;
    }

    /// The recent bytes above the usual. It is negative when the link has a gap that resync can
    /// fill.
    pub(super) fn bytes(&self) -> f64 {
        self.recent - self.usual
    }
}
