//! Tells slow peers from dead ones, on a machine that is short of CPU time.
//!
//! A starved process gives its peers longer to answer, and asks them for the same. Leases end as they
//! always do, so that only costs time. There are two kinds of evidence.
//!
//! - The kernel says how long the process has waited for a core. That shows within a third of a lease.
//! - Its ticks keep coming late, which is all that shows of a starved virtual machine. One that keeps
//!   standing still asks for nothing on this ground, since its groups are better off without it.

use std::time::Duration;

use super::PAUSE_THRESHOLD;
use crate::pace::LAPSE;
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

/// Waiting for a core builds up **arrears**, and any other time pays them off so many times as fast.
/// So they grow only while a process waits for over two thirds of the time.
const REPAYMENT: u32 = 2;

/// Smaller arrears are usual on a busy machine.
const ARREARS_MIN: Duration = Duration::from_millis(250);

/// The patience is so many times the arrears, so that it grows faster than the silence does.
const ARREARS_FACTOR: u32 = 6;

/// If gaps of over a [`LAPSE`] fill so much of the span, a process is holding
/// up its groups, and asks for nothing more. They then go on without it within a request's deadline.
const LAPSES_MAX: Duration = Duration::from_millis(4200);

#[derive(Default)]
pub(super) struct Starvation {
    /// When each late gap of the last span ended, the longest first.
    gaps: Vec<(Instant, Duration)>,
    /// When the last wait for a core ended, and the arrears then.
    arrears: (Instant, Duration),
    /// When the arrears were last large, and the most that they have been since a calm span.
    worst: Option<(Instant, Duration)>,
}

impl Starvation {
    pub(super) fn note_wait(&mut self, now: Instant, waited: Duration) {
        let (since, owed) = self.arrears;
        let repaid = now.since(since).saturating_sub(waited) * REPAYMENT;
        let owed = (owed.saturating_sub(repaid) + waited).min(PATIENCE_MAX / ARREARS_FACTOR);
        self.arrears = (now, owed);
        if owed >= ARREARS_MIN {
            self.worst = Some((now, owed.max(self.worst.unwrap_or_default().1)));
        }
    }

    pub(super) fn note_gap(&mut self, now: Instant, gap: Duration) {
        self.worst.take_if(|(at, _)| now.since(*at) >= SPAN);
        self.gaps.retain(|(at, _)| now.since(*at) < SPAN);
        if gap > LATE {
            self.gaps.insert(self.gaps.partition_point(|it| it.1 > gap), (now, gap));
        }
    }

    /// How much longer than usual a peer may be silent.
    pub(super) fn patience(&self) -> Duration {
        self.for_arrears().max(self.for_late_ticks())
    }

    /// What this process asks of its peers.
    pub(super) fn plea(&self) -> Duration {
        let keeps_pausing = self.gaps.get(1).is_some_and(|it| it.1 > LEASE);
        let lapses: Duration = self.gaps.iter().map(|it| it.1).filter(|gap| *gap > LAPSE).sum();
        let for_arrears = (lapses < LAPSES_MAX).then(|| self.for_arrears());
        for_arrears.max((!keeps_pausing).then(|| self.for_late_ticks())).unwrap_or_default()
    }

    fn for_arrears(&self) -> Duration {
        self.worst.map_or(Duration::ZERO, |(_, owed)| owed * ARREARS_FACTOR)
    }

    fn for_late_ticks(&self) -> Duration {
        let mut gaps = self.gaps.iter().map(|it| it.1).filter(|gap| *gap <= PAUSE_THRESHOLD);
        gaps.nth(EVIDENCE - 1).map_or(Duration::ZERO, |gap| PATIENCE_MAX.min(gap * FACTOR))
    }
}
