//! Estimates a path's base RTT, its round trip without resync traffic, from probes sent in the
//! probe pauses.
//!
//! The estimate is the median of recent samples. The minimum would not do: between virtual machines
//! it is seldom reached again, and everything above it would be mistaken for a queue.

use std::collections::VecDeque;
use std::time::Duration;

use super::lower;
use crate::types::time::Instant;

/// How long a sample is kept. The median follows a change to a longer route in half this time.
const SAMPLE_LIFE: Duration = Duration::from_millis(5500);
const SAMPLES_MAX: usize = 64;

/// The cap on the noise estimate. A queue that is still draining during the pauses looks like
/// noise, and must not raise the target so far that it never drains.
const NOISE_MAX: Duration = Duration::from_micros(1300);

/// A chunk that beats the base RTT by this much more than noise explains shows that the samples
/// date from an overload that has ended. They are dropped, or resync would sustain the queue.
const OVERLOAD_ENDED_MARGIN: Duration = Duration::from_millis(3);

/// About what the two processes take longer for a block than for a probe.
const HANDLING: Duration = Duration::from_micros(25);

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
    /// How much longer a full block takes than the best chunk, which may have been tiny on the wire.
    for_full_block: Duration,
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

    /// How long the link takes for the smallest chunk, which is one block. It is zero until that is known.
    pub(super) fn block_time(&self) -> Duration {
        let both = self.best_chunk.zip(self.best_probe);
        both.map_or(Duration::ZERO, |(chunk, probe)| {
            (chunk + self.for_full_block).saturating_sub(probe + HANDLING)
        })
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

    /// Takes in the shortest round trip of chunks that were too far apart to queue behind each other, over
    /// the probe pauses `since` then. A queue or a longer route delays probes too, so what that exceeds all
    /// their samples by is the chunks' own time on the link.
    pub(super) fn note_lone_chunks(&mut self, since: Instant, shortest: Duration) {
        self.finish_sample();
        let recent = self.samples.iter().filter(|it| it.began >= since).map(|it| it.shortest);
        let more = recent.max().map_or(Duration::ZERO, |it| shortest.saturating_sub(it));
        self.for_full_block += more;
        self.base_rtt += more;
        for sample in &mut self.samples {
            (sample.shortest, sample.longest) = (sample.shortest + more, sample.longest + more);
        }
    }

    pub(super) fn note_probe(&mut self, sent: Instant, round_trip: Duration) {
        let Some(best_chunk) = self.best_chunk else { return };
        // A chunk takes longer than a probe because of its size, so that difference is added.
        let for_size = best_chunk.saturating_sub(lower(&mut self.best_probe, round_trip));
        let took = round_trip + for_size + self.for_full_block;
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
