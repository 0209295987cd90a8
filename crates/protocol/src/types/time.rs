//! Time as the protocol sees it, and the durations that safety depends on.

use std::ops::Add;
use std::time::Duration;

use crate::types::ids::newtype;

newtype! {
    /// Microseconds on one process's monotonic clock, which must count suspended time.
    Instant(u64)
}
newtype! {
    /// Milliseconds since 1970. No state machine compares it with a clock.
    WallTime(u64)
}

/// How often a driver sends [`crate::Event::Tick`].
pub const TICK: Duration = Duration::from_millis(25);

/// How long a lease runs, from the moment its holder asked for it.
pub const LEASE: Duration = Duration::from_millis(800);

/// How long after a gateway sent a write it may still be given a place in the log.
pub const REQUEST_LIFE: Duration = Duration::from_millis(1500);

/// A disk operation that takes this long means that the disk has hung.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(4);

/// How long to wait to be sure that `span` has passed on any other clock, given that each clock
/// runs within 1% of true time.
pub fn with_drift(span: Duration) -> Duration {
    span + span / 32
}

impl Instant {
    /// The time from `earlier` until this instant, or zero.
    pub fn since(self, earlier: Instant) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// The instant `span` before this one, or the clock's first.
    pub fn before(self, span: Duration) -> Instant {
        Instant(self.0.saturating_sub(span.as_micros() as u64))
    }
}

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, span: Duration) -> Instant {
        Instant(self.0.saturating_add(span.as_micros() as u64))
    }
}
