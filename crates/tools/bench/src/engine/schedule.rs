//! When each request of a job falls due.

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use crate::load::{Op, Pace};

/// Past these bounds a request waits in the schedule, which still counts as latency.
const REQUESTS_MAX: usize = 16_384;
const BYTES_MAX: u64 = 128 << 20;

/// How long after the end an overloaded job may go on sending what had fallen due.
const OVERTIME: Duration = Duration::from_secs(10);

pub(super) struct Schedule {
    ops: Box<dyn Iterator<Item = Op> + Send>,
    /// Absent in a closed loop.
    arrivals: Option<Arrivals>,
    depth: usize,
    end: Option<Instant>,
    finished: bool,
    requests: usize,
    bytes: u64,
}

/// A Poisson process, as many independent hosts make.
struct Arrivals {
    next: Instant,
    per_second: f64,
    /// The mean length of a burst.
    burst: f64,
    rng: SmallRng,
}

impl Arrivals {
    fn pop(&mut self) -> Instant {
        let due = self.next;
        if self.rng.random_bool(1.0 / self.burst) {
            let gap = self.rng.sample::<f64, _>(Exp1) * self.burst / self.per_second;
            self.next += Duration::from_secs_f64(gap);
        }
        due
    }
}

impl Schedule {
    pub(super) fn new(
        ops: Box<dyn Iterator<Item = Op> + Send>,
        pace: Pace,
        start: Instant,
        end: Option<Instant>,
    ) -> Schedule {
        let (arrivals, depth) = match pace {
            Pace::Open { per_second, burst, seed } => {
                let rng = SmallRng::seed_from_u64(seed);
                (Some(Arrivals { next: start, per_second, burst, rng }), REQUESTS_MAX)
            }
            Pace::Closed { depth } => (None, depth),
        };
        Schedule { ops, arrivals, depth, end, finished: false, requests: 0, bytes: 0 }
    }

    /// The next request that may be sent, and when it should have been.
    pub(super) fn pop(&mut self, now: Instant) -> Option<(Op, Instant)> {
        let due = self.arrivals.as_ref().map_or(now, |arrivals| arrivals.next);
        self.finished |= self.end.is_some_and(|end| due >= end || now >= end + OVERTIME);
        if !self.may_send() || due > now {
            return None;
        }
        let Some(op) = self.ops.next() else {
            self.finished = true;
            return None;
        };
        self.arrivals.as_mut().map(Arrivals::pop);
        self.requests += 1;
        self.bytes += u64::from(op.len);
        Some((op, due))
    }

    pub(super) fn complete(&mut self, op: Op) {
        self.requests -= 1;
        self.bytes -= u64::from(op.len);
    }

    /// When to call [`Schedule::pop`] again, unless only a reply can help.
    pub(super) fn wake_at(&self, now: Instant) -> Option<Instant> {
        self.may_send().then(|| self.arrivals.as_ref().map_or(now, |arrivals| arrivals.next))
    }

    pub(super) fn is_done(&self) -> bool {
        self.finished && self.requests == 0
    }

    /// The requests that fell due in `window` but were never sent.
    pub(super) fn unsent(self, window: Range<Instant>) -> impl Iterator<Item = Op> {
        let Range { start, end } = window;
        let dues =
            self.arrivals.into_iter().flat_map(|mut a| std::iter::repeat_with(move || a.pop()));
        let missed = dues.take_while(move |due| *due < end).filter(move |due| *due >= start);
        missed.zip(self.ops).map(|(_, op)| op)
    }

    fn may_send(&self) -> bool {
        !self.finished && self.requests < self.depth && self.bytes < BYTES_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::Place;
    use crate::load::Class;

    const OP: Op = Op { class: Class::Write, place: Place { volume: 0, offset: 0 }, len: 4096 };
    const SECOND: Duration = Duration::from_secs(1);

    fn one_second_of(pace: Pace) -> (Schedule, Instant) {
        let start = Instant::now();
        (Schedule::new(Box::new(std::iter::repeat(OP)), pace, start, Some(start + SECOND)), start)
    }

    #[test]
    fn a_stall_delays_requests_but_not_the_times_they_were_due() {
        let (mut schedule, start) =
            one_second_of(Pace::Open { per_second: 10_000.0, burst: 1.0, seed: 1 });
        let late = start + 2 * SECOND;
        let dues: Vec<_> = std::iter::from_fn(|| schedule.pop(late)).map(|(_, due)| due).collect();
        let early = dues.iter().filter(|due| **due < start + SECOND / 2).count();
        assert!(dues.len().abs_diff(10_000) < 400 && early.abs_diff(5000) < 300);
    }

    #[test]
    fn what_an_overloaded_job_never_sends_is_counted() {
        let (mut schedule, start) =
            one_second_of(Pace::Open { per_second: 50_000.0, burst: 1.0, seed: 1 });
        assert_eq!(std::iter::from_fn(|| schedule.pop(start + SECOND)).count(), REQUESTS_MAX);
        let unsent = schedule.unsent(start..start + SECOND).count();
        assert!((unsent + REQUESTS_MAX).abs_diff(50_000) < 1000);
    }

    #[test]
    fn a_closed_loop_keeps_its_depth() {
        let (mut schedule, start) = one_second_of(Pace::Closed { depth: 3 });
        assert_eq!(std::iter::from_fn(|| schedule.pop(start)).count(), 3);
        schedule.complete(OP);
        assert_eq!(std::iter::from_fn(|| schedule.pop(start)).count(), 1);
    }
}
