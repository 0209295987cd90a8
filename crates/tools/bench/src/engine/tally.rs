//! Counts what became of requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use hdrhistogram::Histogram;

use super::connection::{Completion, Outcome};
use crate::load::{Class, Op};
use crate::rig::Volumes;

/// How many wrong answers are described. All are counted.
pub(crate) const EXAMPLES: usize = 10;

const DAY: u64 = 86_400_000_000_000;

/// By site and class.
pub(crate) type Tallies = BTreeMap<(String, Class), Tally>;

pub(crate) fn merge(total: &mut Tallies, part: Tallies) {
    for (key, tally) in part {
        total.entry(key).or_default().absorb(tally);
    }
}

pub(crate) struct Tally {
    /// From when a request was due until its success, for all that fell due in the window.
    pub(crate) latency: Durations,
    /// The same latencies, for each second since 1970 in which requests fell due.
    pub(crate) timeline: BTreeMap<u64, Durations>,
    /// From when a request was due until the generator took it up.
    pub(crate) lag: Durations,
    /// The successes that ended in the window, and their bytes.
    pub(crate) completed: u64,
    pub(crate) bytes: u64,
    /// The longest that requests to one volume were due while none succeeded.
    pub(crate) longest_stall: Duration,
    pub(crate) unsent: u64,
    /// These four include the warm-up.
    pub(crate) answered: u64,
    pub(crate) answered_bytes: u64,
    pub(crate) errors: u64,
    pub(crate) wrong: u64,
    pub(crate) examples: Vec<String>,
}

impl Default for Tally {
    fn default() -> Tally {
        Tally {
            latency: Durations::new(),
            timeline: BTreeMap::new(),
            lag: Durations::new(),
            completed: 0,
            bytes: 0,
            longest_stall: Duration::ZERO,
            unsent: 0,
            answered: 0,
            answered_bytes: 0,
            errors: 0,
            wrong: 0,
            examples: Vec::new(),
        }
    }
}

impl Tally {
    pub(crate) fn absorb(&mut self, other: Tally) {
        self.latency.absorb(&other.latency);
        for (second, latency) in &other.timeline {
            self.timeline.entry(*second).or_insert_with(Durations::coarse).absorb(latency);
        }
        self.lag.absorb(&other.lag);
        self.completed += other.completed;
        self.bytes += other.bytes;
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.unsent += other.unsent;
        self.answered += other.answered;
        self.answered_bytes += other.answered_bytes;
        self.errors += other.errors;
        self.wrong += other.wrong;
        self.examples.extend(other.examples);
    }
}

/// A histogram of nanoseconds, to three figures.
pub(crate) struct Durations(Histogram<u64>);

impl Durations {
    /// To two figures, in a tenth of the memory.
    fn coarse() -> Durations {
        Durations(Histogram::new_with_bounds(1000, DAY, 2).expect("the bounds are valid"))
    }

    fn new() -> Durations {
        Durations(Histogram::new_with_max(DAY, 3).expect("the bounds are valid"))
    }

    fn record(&mut self, duration: Duration) {
        self.0.saturating_record(duration.as_nanos() as u64);
    }

    fn absorb(&mut self, other: &Durations) {
        self.0.add(&other.0).expect("the bounds are the same");
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.len()
    }

    pub(crate) fn quantile(&self, quantile: f64) -> Duration {
        Duration::from_nanos(self.0.value_at_quantile(quantile))
    }
}

/// The tallies of one thread.
pub(super) struct Recorder<'a> {
    site: String,
    volumes: &'a Volumes,
    window: Range<Instant>,
    /// The wall clock at the start of the window, so that several machines can be lined up.
    opened: Duration,
    classes: BTreeMap<Class, Tally>,
    stalls: BTreeMap<(u32, Class), Stall>,
}

impl<'a> Recorder<'a> {
    pub(super) fn new(site: String, volumes: &'a Volumes, window: Range<Instant>) -> Self {
        let opened =
            UNIX_EPOCH.elapsed().unwrap_or_default() + window.start.duration_since(Instant::now());
        Recorder {
            site,
            volumes,
            window,
            opened,
            classes: BTreeMap::new(),
            stalls: BTreeMap::new(),
        }
    }

    pub(super) fn sent(&mut self, op: Op, due: Instant, now: Instant) {
        if self.window.contains(&due) {
            self.classes.entry(op.class).or_default().lag.record(now - due);
        }
    }

    pub(super) fn unsent(&mut self, op: Op) {
        self.classes.entry(op.class).or_default().unsent += 1;
    }

    pub(super) fn complete(&mut self, completion: &Completion) {
        let Completion { op, due, ended, ref outcome } = *completion;
        let tally = self.classes.entry(op.class).or_default();
        let stall = self.stalls.entry((op.place.volume, op.class)).or_default();
        let stalled_since = stall.observe(due, ended, matches!(outcome, Outcome::Success));
        tally.longest_stall = tally.longest_stall.max(ended - stalled_since.max(self.window.start));
        match outcome {
            Outcome::Success => {
                tally.answered += 1;
                tally.answered_bytes += u64::from(op.len);
                if self.window.contains(&due) {
                    tally.latency.record(ended - due);
                    let second = (self.opened + (due - self.window.start)).as_secs();
                    tally
                        .timeline
                        .entry(second)
                        .or_insert_with(Durations::coarse)
                        .record(ended - due);
                }
                if self.window.contains(&ended) {
                    tally.completed += 1;
                    tally.bytes += u64::from(op.len);
                }
            }
            Outcome::Error => tally.errors += 1,
            Outcome::Wrong(place, fault) => {
                tally.answered += 1;
                tally.answered_bytes += u64::from(op.len);
                tally.wrong += 1;
                if tally.examples.len() < EXAMPLES {
                    let (site, volume) = (&self.site, &self.volumes.get(place.volume).name);
                    let offset = place.offset;
                    tally.examples.push(format!("site {site}, {volume} at {offset}: {fault}"));
                }
            }
        }
    }

    pub(super) fn finish(self) -> Tallies {
        self.classes.into_iter().map(|(class, tally)| ((self.site.clone(), class), tally)).collect()
    }
}

/// Follows one class of requests to one volume. Errors do not end a stall.
#[derive(Default)]
struct Stall {
    last_success: Option<Instant>,
    failing_since: Option<Instant>,
}

impl Stall {
    /// Returns since when something has been due and nothing has succeeded.
    fn observe(&mut self, due: Instant, ended: Instant, succeeded: bool) -> Instant {
        let wanted = self.failing_since.map_or(due, |failing| failing.min(due));
        let since = self.last_success.map_or(wanted, |success| success.max(wanted));
        if succeeded {
            *self = Stall { last_success: Some(ended), failing_since: None };
        } else {
            self.failing_since = Some(wanted);
        }
        since
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_spans_errors_but_not_idleness_or_successes() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut stall = Stall::default();
        for (due, ended, succeeded, since) in [
            (0, 2, true, 0),
            (1, 9, true, 2),
            (100, 101, false, 100),
            (200, 201, false, 100),
            (300, 305, true, 100),
            (400, 401, true, 400),
        ] {
            assert_eq!(stall.observe(at(due), at(ended), succeeded), at(since));
        }
    }
}
