//! Measures the latency that bulk writes have when they make no queue.
//!
//! About once a second, all lanes halve their windows at the same moment. That is a **drain**, and the writes
//! that are sent in it are the samples. So lanes agree on the base whenever they started, and it includes
//! whatever else delays a write: noise, a disk's batches, or a queue of small writes.

use std::time::Duration;

use crate::types::time::Instant;

/// A drain takes samples for this long, and one latency more.
const SAMPLING: Duration = Duration::from_millis(6);
const SAMPLES_MAX: usize = 256;

/// The base is at most this far above the shortest latency, so no long queue is ever aimed for.
pub(super) const NOISE_MAX: Duration = Duration::from_millis(100);

/// Without a clock in common, a lane drains whenever its own shows a multiple of so many microseconds.
const OWN_PERIOD: u64 = 1_000_000;

/// It may then take another node's queue for the base, which is therefore at most so many times the
/// shortest latency.
const UNSURE_FACTOR_MAX: u32 = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Drain {
    begins: Instant,
    /// By then every lane has had time to shed half its window.
    is_empty_at: Instant,
    ends: Instant,
}

impl Drain {
    fn at(begins: Instant, latency: Duration) -> Drain {
        Drain { begins, is_empty_at: begins + latency, ends: begins + 2 * latency + SAMPLING }
    }

    fn includes(self, time: Instant) -> bool {
        (self.begins..self.ends).contains(&time)
    }
}

pub(super) struct Base {
    pub(super) shortest: Duration,
    pub(super) latest: Duration,
    /// The lower quartile of each of the last three drains, the newest first. The base is their median,
    /// or the newest if that is lower.
    drains: Option<[Duration; 3]>,
    has_common_clock: bool,
    /// The present drain, or else the next.
    next: Drain,
    /// The last drain in which a write was sent, and its latencies until a later write has completed.
    sampled: Drain,
    samples: Option<Vec<Duration>>,
}

impl Base {
    pub(super) fn new() -> Base {
        Base {
            shortest: Duration::MAX,
            latest: Duration::ZERO,
            drains: None,
            has_common_clock: false,
            next: Drain::default(),
            sampled: Drain::default(),
            samples: None,
        }
    }

    pub(super) fn get(&self) -> Duration {
        let measured =
            self.drains.map_or(self.shortest, |mut drains| drains[0].min(quantile(&mut drains, 2)));
        match self.has_common_clock {
            true => measured.min(self.ceiling()),
            false => measured.min(self.shortest.saturating_mul(UNSURE_FACTOR_MAX)),
        }
    }

    pub(super) fn is_measured(&self) -> bool {
        self.drains.is_some()
    }

    pub(super) fn tick(&mut self, now: Instant, next_drain: Option<Instant>) {
        self.has_common_clock = next_drain.is_some();
        if !self.is_draining(now) {
            let own = Instant((now.0 + 1).next_multiple_of(OWN_PERIOD));
            self.next = Drain::at(next_drain.unwrap_or(own), self.latest.min(self.ceiling()));
        }
    }

    pub(super) fn is_draining(&self, now: Instant) -> bool {
        self.next.includes(now)
    }

    pub(super) fn was_draining(&self, sent: Instant) -> bool {
        self.sampled.includes(sent)
    }

    pub(super) fn note_sent(&mut self, now: Instant) {
        if self.is_draining(now) && self.sampled != self.next {
            self.conclude();
            (self.sampled, self.samples) = (self.next, Some(Vec::new()));
        }
    }

    pub(super) fn observe(&mut self, took: Duration) {
        self.shortest = self.shortest.min(took);
    }

    pub(super) fn note_completed(&mut self, sent: Instant, latency: Duration) {
        self.latest = latency;
        if sent >= self.sampled.ends {
            self.conclude();
        } else if let Some(samples) = self.samples.as_mut().filter(|it| it.len() < SAMPLES_MAX)
            && sent >= self.sampled.is_empty_at
        {
            samples.push(latency);
        }
        // A far quicker write shows that what delayed those drains has ended.
        self.drains.iter_mut().flatten().for_each(|drain| *drain = (3 * latency).min(*drain));
    }

    fn ceiling(&self) -> Duration {
        self.shortest.saturating_add(NOISE_MAX)
    }

    fn conclude(&mut self) {
        if let Some(mut samples) = self.samples.take().filter(|it| !it.is_empty()) {
            let new = quantile(&mut samples, 4);
            let [last, before, _] = self.drains.unwrap_or([new, self.shortest, new]);
            self.drains = Some([new, last, before]);
        }
    }
}

/// The duration that one in so many is shorter than.
fn quantile(all: &mut [Duration], one_in: usize) -> Duration {
    *all.select_nth_unstable(all.len() / one_in).1
}
