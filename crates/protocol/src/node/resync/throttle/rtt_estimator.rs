//! What a path's round trip is while no resync is on it, as probes find it in the lulls.
//!
//! The best time ever seen will not do for that. Between virtual machines it is seldom reached
//! again, and whatever lies above it would pass for a queue.

use std::collections::VecDeque;
use std::time::Duration;

use super::lower;
use crate::types::time::Instant;

/// A longer route is believed in half this time.
const MEMORY: Duration = Duration::from_millis(5500);
const SAMPLES_MAX: usize = 64;

/// A queue that is still draining in the lulls looks like noise, and must not raise the target so
/// far that it never has drained.
const NOISE_MAX: Duration = Duration::from_micros(1300);

/// A chunk this much quicker than noise explains shows that the samples are of an overload that has
/// ended. Resync would otherwise keep its queue up.
const RELIEF: Duration = Duration::from_millis(3);

/// The probes of two round trips, which is the length of one of the throttle's rounds.
#[derive(Clone, Copy)]
struct Sample {
    began: Instant,
    shortest: Duration,
    longest: Duration,
}

#[derive(Default)]
pub(super) struct RttEstimator {
    best_chunk: Option<Duration>,
    best_probe: Option<Duration>,
    taking: Option<Sample>,
    samples: VecDeque<Sample>,
    level: Duration,
    noise: Duration,
}

impl RttEstimator {
    /// The shortest round trip that a round typically has. Until the first lull, the best so far.
    pub(super) fn level(&self) -> Duration {
        self.level
    }

    /// How long a queue must be to show. Live writes hardly notice one of that length either.
    pub(super) fn noise(&self) -> Duration {
        self.noise
    }

    pub(super) fn note_chunk(&mut self, round_trip: Duration) {
        self.finish_sample();
        let best = lower(&mut self.best_chunk, round_trip);
        if round_trip + RELIEF + 3 * self.noise < self.level {
            self.samples.clear();
        }
        if self.samples.is_empty() {
            (self.level, self.noise) = (best, Duration::ZERO);
        }
    }

    pub(super) fn note_probe(&mut self, sent: Instant, round_trip: Duration) {
        let Some(best_chunk) = self.best_chunk else { return };
        // A chunk takes longer for its size alone.
        let for_size = best_chunk.saturating_sub(lower(&mut self.best_probe, round_trip));
        let took = round_trip + for_size;
        if self.taking.is_some_and(|sample| sent.since(sample.began) >= 2 * best_chunk) {
            self.finish_sample();
        }
        let first = Sample { began: sent, shortest: took, longest: took };
        let Sample { shortest, longest, .. } = self.taking.get_or_insert(first);
        (*shortest, *longest) = (took.min(*shortest), took.max(*longest));
    }

    fn finish_sample(&mut self) {
        let Some(sample) = self.taking.take() else { return };
        self.samples.retain(|old| sample.began.since(old.began) < MEMORY);
        if self.samples.len() == SAMPLES_MAX {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);

        // Round trips vary from one round to the next, and also within each.
        let [low, level, high] = self.quartiles(|sample| sample.shortest);
        let [_, spread, _] = self.quartiles(|sample| sample.longest - sample.shortest);
        self.level = level;
        self.noise = ((high - low) * 7 / 10).max(spread * 3 / 10).min(NOISE_MAX);
    }

    fn quartiles(&self, figure: fn(&Sample) -> Duration) -> [Duration; 3] {
        let mut figures: Vec<_> = self.samples.iter().map(figure).collect();
        figures.sort_unstable();
        [1, 2, 3].map(|quarters| figures[(figures.len() - 1) * quarters / 4])
    }
}
