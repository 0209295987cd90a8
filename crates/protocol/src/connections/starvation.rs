//! Tells slow peers from dead ones, on a machine that is short of CPU time.
//!
//! A process whose ticks keep coming late gives its peers longer to answer, and asks them for the same. Leases
//! end as they always do, so that only costs time. One that keeps standing still asks for nothing, since
//! its groups are better off without it.

use std::time::Duration;

use super::PAUSE_THRESHOLD;
use crate::types::time::{Instant, LEASE};

/// A shorter gap between two ticks is usual on a busy machine.
const LATE: Duration = Duration::from_millis(100);

/// So many late ticks must lie within that span. Pauses do not count.
const EVIDENCE: usize = 4;
pub(super) const SPAN: Duration = Duration::from_secs(10);

/// An answer waits for a turn at each end, and the peer's gaps may be longer than ours.
const FACTOR: u32 = 8;

/// This leaves an arbitration six of its ten seconds.
pub(super) const PATIENCE_MAX: Duration = Duration::from_secs(3);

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
        let mut gaps = self.gaps.iter().map(|it| it.1).filter(|gap| *gap <= PAUSE_THRESHOLD);
        gaps.nth(EVIDENCE - 1).map_or(Duration::ZERO, |gap| PATIENCE_MAX.min(gap * FACTOR))
    }

    /// What this process asks of its peers.
    pub(super) fn plea(&self) -> Duration {
        let keeps_pausing = self.gaps.get(1).is_some_and(|it| it.1 > LEASE);
        if keeps_pausing { Duration::ZERO } else { self.patience() }
    }
}
