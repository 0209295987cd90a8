//! Telling a path's standing queue from its base latency and its jitter.

use std::time::Duration;

use super::tuning::{INTERVAL, QUEUE_TARGET, QUEUE_TARGET_MAX};

/// The latencies of one round, in microseconds.
#[derive(Clone, Copy, Default)]
pub(super) struct Samples {
    count: u32,
    shortest: u32,
    longest: u32,
    total: u64,
}

impl Samples {
    /// Adds a latency. It is rounded up to a microsecond, so that it can be divided by.
    pub(super) fn add(&mut self, latency: Duration) {
        let micros = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX).max(1);
        self.shortest = if self.count == 0 { micros } else { self.shortest.min(micros) };
        self.longest = self.longest.max(micros);
        self.total += u64::from(micros);
        self.count += 1;
    }

    pub(super) fn shortest(self) -> Duration {
        Duration::from_micros(self.shortest.into())
    }

    pub(super) fn longest(self) -> Duration {
        Duration::from_micros(self.longest.into())
    }

    pub(super) fn mean(self) -> Duration {
        Duration::from_micros(self.total / u64::from(self.count))
    }
}

/// The latency of a path without a standing queue, and how much it varies.
#[derive(Default)]
pub(super) struct RttEstimator {
    /// The shortest latency since the last probe began, or the path last changed.
    base: Option<Duration>,
    /// A moving average of how much the latency varies, within a round and from one to the next. A
    /// standing queue adds nothing to it.
    jitter: Duration,
    last_shortest: Option<Duration>,
    last: Option<Duration>,
}

impl RttEstimator {
    pub(super) fn forget_base(&mut self) {
        self.base = None;
    }

    pub(super) fn add(&mut self, latency: Duration) {
        // A queue grows by a little with each write. So a leap shows that the path has changed, and
        // if it was only a stall, the next quick answer lowers the base again.
        if self.last.replace(latency).is_some_and(|last| latency > last + INTERVAL) {
            self.forget_base();
        }
        self.base = Some(self.base.map_or(latency, |base| base.min(latency)));
    }

    /// Returns the standing queue that a round has shown, and the queue to aim for. The more a
    /// path's latency varies, the longer the queue that keeps it busy, and the less that is
    /// noticed.
    pub(super) fn end_round(&mut self, round: Samples) -> (Duration, Duration) {
        let shortest = round.shortest();
        let step = shortest.abs_diff(self.last_shortest.replace(shortest).unwrap_or(shortest));
        self.jitter = (7 * self.jitter + step + (round.mean() - shortest) / 2) / 8;
        let base = self.base.unwrap_or_default();
        (shortest.saturating_sub(base), (QUEUE_TARGET + self.jitter).min(QUEUE_TARGET_MAX))
    }
}
