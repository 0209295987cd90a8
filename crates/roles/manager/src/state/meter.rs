//! Estimates a resync's rate and remaining time over a sliding window.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinsite_protocol::types::ids::NodeId;

use super::{Moment, REPORT_TTL};

/// The length of the sliding window.
const WINDOW: Duration = Duration::from_secs(5);
/// The least time between two stored readings, and the shortest span from which a rate is computed.
const SPACING: Duration = Duration::from_millis(700);
/// What is left of a group that outwrites its resync can rise and fall. So after a whole window without
/// a gain, no time left is shown until it has gained for this long.
const STEADY_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reading {
    pub copied_bytes: u64,
    pub remaining_bytes: u64,
    /// Whether more may turn out to be left.
    pub is_comparing: bool,
}

#[derive(Default)]
pub(crate) struct RateMeter {
    /// The readings in the window, oldest first.
    readings: VecDeque<(Moment, Reading)>,
    /// When the counts last changed.
    noted: Moment,
    latest: Reading,
    unsteady_until: Moment,
    /// For a whole group's meter, those of the nodes that send it.
    pub(super) by_sender: BTreeMap<NodeId, RateMeter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rate {
    pub bytes_per_second: u64,
    pub seconds_left: Option<u64>,
}

impl RateMeter {
    pub(super) fn note(&mut self, now: Moment, reading: Reading) {
        (self.noted, self.latest) = (now, reading);
        // If the copied bytes have fallen, the resync has restarted and the older readings are
        // void.
        self.readings.retain(|(_, earlier)| earlier.copied_bytes <= reading.copied_bytes);
        if self.readings.back().is_none_or(|(then, _)| now - *then >= SPACING) {
            self.readings.push_back((now, reading));
        }
        while self.readings.get(1).is_some_and(|(then, _)| now - *then >= WINDOW) {
            self.readings.pop_front();
        }
        let (then, earlier) = self.readings[0];
        let is_comparable = now - then >= WINDOW && !earlier.is_comparing && !reading.is_comparing;
        if is_comparable && reading.remaining_bytes >= earlier.remaining_bytes {
            self.unsteady_until = now + STEADY_AFTER;
        }
    }

    /// The rate as of the last reading, unless that was during a comparison.
    pub(super) fn last_rate(&self, now: Moment) -> Option<Rate> {
        self.rate(now, self.latest).filter(|_| !self.latest.is_comparing)
    }

    /// Returns the recent rate. The time left is based on how fast the remaining bytes fall, not on
    /// the copy rate, so it allows for what live writes add.
    pub(crate) fn rate(&self, now: Moment, latest: Reading) -> Option<Rate> {
        // The counts change only with a report, so measure up to the last one while it is fresh.
        let now = if now - self.noted <= REPORT_TTL { self.noted } else { now };
        let old = self.readings.iter().rfind(|(then, _)| now - *then >= WINDOW);
        let (then, earlier) =
            old.or(self.readings.front()).filter(|(then, _)| now - *then >= SPACING)?;
        let seconds = (now - *then).as_secs_f64();
        let copied = latest.copied_bytes.saturating_sub(earlier.copied_bytes) as f64;
        let gained = earlier.remaining_bytes.saturating_sub(latest.remaining_bytes) as f64;
        let left = (gained > 0.0).then(|| latest.remaining_bytes as f64 * seconds / gained);
        Some(Rate {
            bytes_per_second: (copied / seconds) as u64,
            seconds_left: left
                .filter(|_| now >= self.unsteady_until)
                .map(|left| left.ceil() as u64),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate at `now`, after a reading of copied and remaining bytes in each second from 0 on.
    fn rate(
        readings: impl IntoIterator<Item = (u64, u64)>,
        now: u64,
    ) -> Option<(u64, Option<u64>)> {
        let (mut meter, mut latest) = (RateMeter::default(), Reading::default());
        for (second, (copied_bytes, remaining_bytes)) in (0..).zip(readings) {
            latest = Reading { copied_bytes, remaining_bytes, is_comparing: false };
            meter.note(Duration::from_secs(second), latest);
            assert!(meter.readings.len() <= 7);
        }
        let rate = meter.rate(Duration::from_secs(now), latest)?;
        Some((rate.bytes_per_second, rate.seconds_left))
    }

    #[test]
    fn the_rate_is_that_of_the_last_seconds() {
        let steady = |dirtied: u64| (0..=20).map(move |t| (100 * t, 3000 - (100 - dirtied) * t));
        assert_eq!(rate([(0, 3000)], 0), None, "too early to say");
        assert_eq!(rate(steady(0), 20), Some((100, Some(10))));
        assert_eq!(rate(steady(50), 20), Some((100, Some(40))), "live writes undo half");
        assert_eq!(rate(steady(100), 20), Some((100, None)), "live writes undo all");
        assert_eq!(rate(steady(0), 30), Some((0, None)), "it has stalled");
        assert_eq!(rate([(500, 90), (0, 90), (10, 80)], 2), Some((10, Some(8))), "started over");
    }

    #[test]
    fn a_remainder_that_rises_and_falls_has_no_time_left() {
        for now in 10..40 {
            let readings = (0..=now).map(|t| (100 * t, 3000 - 100 * (t % 8)));
            assert_eq!(rate(readings, now), Some((100, None)), "after {now} s");
        }
    }
}
