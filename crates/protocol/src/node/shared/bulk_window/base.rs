//! Measures the latency that bulk writes have when they make no queue.
//!
//! About once a second, all lanes halve their windows at the same moment. That is a **drain**, and the writes
//! that are sent in it are the samples. So lanes agree on the base whenever they started, and it includes
//! whatever else delays a write: noise, a disk's batches, or a queue of small writes.

use std::time::Duration;

use crate::types::time::Instant;

/// A drain ends this long after its first write.
const DRAIN: Duration = Duration::from_millis(10);
const SAMPLES_MAX: usize = 256;

/// Without a clock in common, a lane drains whenever its own shows a multiple of so many microseconds.
const OWN_PERIOD: u64 = 1_000_000;

/// It may then take another node's queue for the base, which is therefore at most so many times the
/// shortest latency.
const UNSURE_FACTOR_MAX: u32 = 4;

pub(super) struct Base {
    shortest: Duration,
    pub(super) latest: Duration,
    /// The lower quartile of each of the last three drains, the newest first. The base is their median.
    drains: Option<[Duration; 3]>,
    has_common_clock: bool,
    /// When the next drain begins, or the present one began.
    due: Option<Instant>,
    /// When the first write of the latest drain was sent.
    opened: Option<Instant>,
    /// Its latencies, until a later write has completed.
    samples: Option<Vec<Duration>>,
}

impl Base {
    pub(super) fn new() -> Base {
        Base {
            shortest: Duration::MAX,
            latest: Duration::ZERO,
            drains: None,
            has_common_clock: false,
            due: None,
            opened: None,
            samples: None,
        }
    }

    pub(super) fn get(&self) -> Duration {
        let measured = self.drains.map_or(self.shortest, |mut drains| quantile(&mut drains, 2));
        match self.has_common_clock {
            true => measured,
            false => measured.min(self.shortest.saturating_mul(UNSURE_FACTOR_MAX)),
        }
    }

    pub(super) fn tick(&mut self, now: Instant, next_drain: Option<Instant>) {
        self.has_common_clock = next_drain.is_some();
        if !self.is_draining(now) {
            self.due = next_drain.or(Some(Instant((now.0 + 1).next_multiple_of(OWN_PERIOD))));
        }
    }

    /// A lane that sends nothing in time misses the drain, since the others' queue may be back by then.
    pub(super) fn is_draining(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| {
            let opens = self.opened.filter(|opened| *opened >= due).unwrap_or(due + self.latest);
            due <= now && now < opens + DRAIN
        })
    }

    pub(super) fn note_sent(&mut self, now: Instant) {
        if self.is_draining(now) && self.opened < self.due {
            self.conclude();
            (self.opened, self.samples) = (Some(now), Some(Vec::new()));
        }
    }

    pub(super) fn is_sample(&self, sent: Instant) -> bool {
        self.opened.is_some_and(|opened| (opened..opened + DRAIN).contains(&sent))
    }

    pub(super) fn observe(&mut self, took: Duration) {
        self.shortest = self.shortest.min(took);
    }

    pub(super) fn note_completed(&mut self, sent: Instant, latency: Duration) {
        self.latest = latency;
        if !self.is_sample(sent) {
            if Some(sent) > self.opened {
                self.conclude();
            }
        } else if let Some(samples) = self.samples.as_mut().filter(|it| it.len() < SAMPLES_MAX) {
            samples.push(latency);
        }
        // A far quicker write shows that what delayed those drains has ended.
        self.drains.iter_mut().flatten().for_each(|drain| *drain = (3 * latency).min(*drain));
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
