//! Estimates a path's base RTT, its round trip without resync traffic, from probes sent in the
//! probe pauses.
//!
//! The estimate is the median of recent samples. The minimum would not do: between virtual machines
//! it is seldom reached again, and everything above it would be mistaken for a queue.

use std::collections::VecDeque;
use std::time::Duration;

use super::lower;
use crate::flow::tuning::throttle::{NOISE_MAX, OVERLOAD_ENDED_MARGIN, SAMPLE_LIFE, SAMPLES_MAX};
use crate::types::time::Instant;

/// The extremes of the probes sent within two round trips, which is as long as a round of the
/// throttle.
#[derive(Clone, Copy)]
struct Sample {
    began: Instant,
    shortest: Duration,
    longest: Duration,
}

/// The base RTT of a path, and its jitter.
#[derive(Default)]
pub(super) struct RttEstimator {
    best_chunk: Option<Duration>,
    best_probe: Option<Duration>,
    current_sample: Option<Sample>,
    samples: VecDeque<Sample>,
    base_rtt: Duration,
    noise: Duration,
}

impl RttEstimator {
    /// The median of the samples' shortest round trips. Without samples, it is the shortest round
    /// trip of any chunk.
    pub(super) fn base_rtt(&self) -> Duration {
        self.base_rtt
    }

    /// The jitter. A shorter queue cannot be detected, and hardly affects live writes.
    pub(super) fn noise(&self) -> Duration {
        self.noise
    }

    pub(super) fn note_chunk(&mut self, round_trip: Duration) {
        self.finish_sample();
        let best = lower(&mut self.best_chunk, round_trip);
        if round_trip + OVERLOAD_ENDED_MARGIN + 3 * self.noise < self.base_rtt {
            self.samples.clear();
        }
        if self.samples.is_empty() {
            (self.base_rtt, self.noise) = (best, Duration::ZERO);
        }
    }

    pub(super) fn note_probe(&mut self, sent: Instant, round_trip: Duration) {
        let Some(best_chunk) = self.best_chunk else { return };
        // A chunk takes longer than a probe because of its size, so that difference is added.
        let for_size = best_chunk.saturating_sub(lower(&mut self.best_probe, round_trip));
        let took = round_trip + for_size;
        if self.current_sample.is_some_and(|sample| sent.since(sample.began) >= 2 * best_chunk) {
            self.finish_sample();
        }
        let first = Sample { began: sent, shortest: took, longest: took };
        let Sample { shortest, longest, .. } = self.current_sample.get_or_insert(first);
        (*shortest, *longest) = (took.min(*shortest), took.max(*longest));
    }

    fn finish_sample(&mut self) {
        let Some(sample) = self.current_sample.take() else { return };
        self.samples.retain(|old| sample.began.since(old.began) < SAMPLE_LIFE);
        if self.samples.len() == SAMPLES_MAX {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);

        // Round trips vary from one round to the next, and also within each.
        let [low, base_rtt, high] = self.quartiles(|sample| sample.shortest);
        let [_, spread, _] = self.quartiles(|sample| sample.longest - sample.shortest);
        self.base_rtt = base_rtt;
        self.noise = ((high - low) * 7 / 10).max(spread * 3 / 10).min(NOISE_MAX);
    }

    fn quartiles(&self, figure: fn(&Sample) -> Duration) -> [Duration; 3] {
        let mut figures: Vec<_> = self.samples.iter().map(figure).collect();
        figures.sort_unstable();
        [1, 2, 3].map(|quarters| figures[(figures.len() - 1) * quarters / 4])
    }
}
