//! Counts what became of requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Durations;
use super::connection::{Completion, Outcome};
use super::worker::Times;
use crate::load::{Class, Op};
use crate::target::Volumes;

/// How many wrong answers are described. All of them are counted.
pub(crate) const EXAMPLES: usize = 10;

/// The statistics of each site and class.
pub(crate) type StatsByClass = BTreeMap<String, BTreeMap<Class, Stats>>;

pub(crate) fn merge(total: &mut StatsByClass, part: StatsByClass) {
    for (site, classes) in part {
        let total = total.entry(site).or_default();
        classes.iter().for_each(|(class, stats)| total.entry(*class).or_default().add(stats));
    }
}

/// The statistics of every site and class, one after another.
pub(crate) fn each(all: &StatsByClass) -> impl Iterator<Item = (Class, &Stats)> {
    all.values().flatten().map(|(class, stats)| (*class, stats))
}

/// "The window" is the time that is measured, after the warm-up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stats {
    /// The time from when a request was due until its success, for those due in the window.
    pub(crate) latency: Durations,
    /// The same latencies, for a profile's busiest 1% of groups and for all other groups.
    #[serde(default)]
    pub(crate) by_group: [Durations; 2],
    /// The time from when a request was due until the generator's thread got to it.
    pub(crate) lateness: Durations,
    /// The requests that were due in each second since the start of the warm-up.
    pub(crate) timeline: BTreeMap<u64, Second>,
    /// How many requests were due in the window.
    pub(crate) offered: u64,
    /// How many of those were dropped without being sent.
    pub(crate) unsent: u64,
    /// How many requests succeeded in the window, whenever they were due, and their bytes.
    pub(crate) carried: u64,
    pub(crate) carried_bytes: u64,
    /// The longest time for which requests to one volume were due while none succeeded.
    pub(crate) longest_stall: Duration,
    /// These three counts include the warm-up.
    pub(crate) answered: u64,
    pub(crate) errors: u64,
    pub(crate) wrong: u64,
    pub(crate) examples: Vec<String>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    pub(crate) unix_time: u64,
    pub(crate) latency: Durations<2>,
    /// The requests that got an error, or that were never sent.
    pub(crate) failed: u64,
}

impl Stats {
    pub(crate) fn add(&mut self, other: &Stats) {
        self.latency.add(&other.latency);
        self.by_group.iter_mut().zip(&other.by_group).for_each(|(ours, theirs)| ours.add(theirs));
        self.lateness.add(&other.lateness);
        for (index, other) in &other.timeline {
            let second = self.timeline.entry(*index).or_default();
            second.unix_time = second.unix_time.max(other.unix_time);
            second.latency.add(&other.latency);
            second.failed += other.failed;
        }
        self.offered += other.offered;
        self.unsent += other.unsent;
        self.carried += other.carried;
        self.carried_bytes += other.carried_bytes;
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.answered += other.answered;
        self.errors += other.errors;
        self.wrong += other.wrong;
        self.examples.extend_from_slice(&other.examples);
    }

    /// Moves the timeline this many seconds later.
    pub(crate) fn shift(&mut self, seconds: u64) {
        let timeline = std::mem::take(&mut self.timeline).into_iter();
        self.timeline = timeline.map(|(index, second)| (index + seconds, second)).collect();
    }
}

/// Keeps the statistics of one thread.
pub(super) struct Recorder<'a> {
    site: String,
    volumes: &'a Volumes,
    start: Instant,
    /// The wall clock at `start`, in seconds since 1970.
    unix_start: u64,
    window: Range<Instant>,
    classes: BTreeMap<Class, Stats>,
    stalls: FxHashMap<(u32, Class), Stall>,
}

impl<'a> Recorder<'a> {
    pub(super) fn new(site: String, volumes: &'a Volumes, times: &Times) -> Self {
        Recorder {
            site,
            volumes,
            start: times.start,
            unix_start: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
            window: times.window.clone(),
            classes: BTreeMap::new(),
            stalls: FxHashMap::default(),
        }
    }

    /// Notes that a request was taken from the schedule at `now`.
    pub(super) fn taken(&mut self, op: Op, due: Instant, now: Instant) {
        if self.window.contains(&due) {
            let stats = self.classes.entry(op.class).or_default();
            stats.offered += 1;
            stats.lateness.record(now - due);
        }
    }

    pub(super) fn complete(&mut self, completion: &Completion) {
        let Completion { op, due, ended, ref outcome } = *completion;
        let stats = self.classes.entry(op.class).or_default();
        let stall = self.stalls.entry((op.place.volume, op.class)).or_default();
        let succeeded = matches!(outcome, Outcome::Success);
        let stalled_since = stall.observe(due, ended, succeeded);
        stats.longest_stall = stats.longest_stall.max(ended - stalled_since.max(self.window.start));
        if !self.window.is_empty() {
            let index = (due - self.start).as_secs();
            let second = stats.timeline.entry(index).or_default();
            second.unix_time = self.unix_start + index;
            if succeeded {
                second.latency.record(ended - due);
            } else {
                second.failed += 1;
            }
        }
        match outcome {
            Outcome::Success => {
                stats.answered += 1;
                if self.window.contains(&due) {
                    stats.latency.record(ended - due);
                    stats.by_group[usize::from(!op.in_busiest_group)].record(ended - due);
                }
                if self.window.contains(&ended) {
                    stats.carried += 1;
                    stats.carried_bytes += u64::from(op.len);
                }
            }
            Outcome::Error => stats.errors += 1,
            Outcome::Unsent if self.window.is_empty() => stats.errors += 1,
            Outcome::Unsent => stats.unsent += u64::from(self.window.contains(&due)),
            Outcome::Wrong(place, fault) => {
                stats.answered += 1;
                stats.wrong += 1;
                if stats.examples.len() < EXAMPLES {
                    let (site, volume) = (&self.site, &self.volumes.get(place.volume).name);
                    let offset = place.offset;
                    stats.examples.push(format!("site {site}, {volume} at {offset}: {fault}"));
                }
            }
        }
    }

    pub(super) fn finish(self) -> StatsByClass {
        StatsByClass::from([(self.site, self.classes)])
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
