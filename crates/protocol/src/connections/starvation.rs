//! Tells slow peers from dead ones, on a machine that is short of CPU time.
//!
//! A process whose own ticks keep coming late gives its peers longer to answer, since they are probably late
//! too. Leases end as they always do, so that only costs time. A process that runs promptly gives no extra time,
//! so a peer that starves alone is still left behind.

use std::time::Duration;

use crate::types::time::Instant;

/// A shorter gap between two ticks is usual on a busy machine.
const LATE: Duration = Duration::from_millis(100);

/// So many late ticks must lie within that span. A single pause says nothing about the next.
const EVIDENCE: usize = 4;
const SPAN: Duration = Duration::from_secs(10);

/// An answer waits for a turn at each end, and the peer's gaps may be longer than ours.
const FACTOR: u32 = 8;

/// This leaves an arbitration six of its ten seconds.
const PATIENCE_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Starvation {
    /// When each late gap of the last span ended, the longest first.
    gaps: Vec<(Instant, Duration)>,
}

impl Starvation {
    pub(super) fn note_gap(&mut self, now: Instant, gap: Duration) {
        self.gaps.retain(|(at, _)| now.since(*at) < SPAN);
        if gap > LATE {
            self.gaps.insert(self.gaps.partition_point(|it| it.1 > gap), (now, gap));
        }
    }

    /// How much longer than usual a peer may be silent.
    pub(super) fn patience(&self) -> Duration {
        self.gaps.get(EVIDENCE - 1).map_or(Duration::ZERO, |it| PATIENCE_MAX.min(it.1 * FACTOR))
    }
}
