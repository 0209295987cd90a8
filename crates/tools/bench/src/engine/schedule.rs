//! When each request of a job falls due.

use std::iter::Peekable;
use std::time::{Duration, Instant};

use super::QUEUE_TIME_MAX;
use crate::load::{Op, Requests};

pub(super) struct Schedule {
    source: Source,
    start: Instant,
    end: Option<Instant>,
    finished: bool,
    /// The requests that have been taken from the schedule and are not yet complete.
    outstanding: usize,
}

enum Source {
    Open(Peekable<Box<dyn Iterator<Item = (Duration, Op)> + Send>>),
    Closed { depth: usize, ops: Box<dyn Iterator<Item = Op> + Send> },
}

impl Schedule {
    pub(super) fn new(requests: Requests, start: Instant, end: Option<Instant>) -> Schedule {
        let source = match requests {
            Requests::Open(requests) => Source::Open(requests.peekable()),
            Requests::Closed { depth, ops } => Source::Closed { depth, ops },
        };
        Schedule { source, start, end, finished: false, outstanding: 0 }
    }

    /// Takes the next request if it is due, and returns it with the time at which it was due.
    pub(super) fn pop(&mut self, now: Instant) -> Option<(Op, Instant)> {
        let due = self.next_due(now).filter(|due| *due <= now)?;
        let op = match &mut self.source {
            Source::Open(requests) => requests.next().map(|(_, op)| op),
            Source::Closed { ops, .. } => ops.next(),
        };
        self.finished = op.is_none();
        self.outstanding += usize::from(op.is_some());
        Some((op?, due))
    }

    pub(super) fn complete(&mut self) {
        self.outstanding -= 1;
    }

    /// When the next request is due. Returns nothing if there is none, or if it waits for a reply.
    pub(super) fn next_due(&mut self, now: Instant) -> Option<Instant> {
        if self.finished {
            return None;
        }
        let due = match &mut self.source {
            Source::Open(requests) => requests.peek().map(|(time, _)| self.start + *time),
            Source::Closed { depth, .. } if self.outstanding >= *depth => return None,
            Source::Closed { .. } => Some(now),
        };
        let in_time =
            |due: &Instant| self.end.is_none_or(|end| *due < end && now < end + QUEUE_TIME_MAX);
        let due = due.filter(in_time);
        self.finished = due.is_none();
        due
    }

    pub(super) fn is_done(&self) -> bool {
        self.finished && self.outstanding == 0
    }

    /// The requests that were due before the end, but that the thread was too slow to reach.
    pub(super) fn unsent(self) -> impl Iterator<Item = (Op, Instant)> {
        let requests = match self.source {
            Source::Open(requests) => Some(requests),
            Source::Closed { .. } => None,
        };
        let requests =
            requests.into_iter().flatten().map(move |(time, op)| (op, self.start + time));
        requests.take_while(move |(_, due)| self.end.is_some_and(|end| *due < end))
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat;

    use super::*;
    use crate::check::Place;
    use crate::load::Class;

    const OP: Op = Op::new(Class::Write, Place { volume: 0, offset: 0 }, 4096);
    const SECOND: Duration = Duration::from_secs(1);

    fn one_second_of(requests: Requests) -> (Schedule, Instant) {
        let start = Instant::now();
        (Schedule::new(requests, start, Some(start + SECOND)), start)
    }

    #[test]
    fn a_stall_delays_requests_but_not_the_times_they_were_due() {
        let (mut schedule, start) = one_second_of(Requests::poisson(10_000.0, 1, repeat(OP)));
        let late = start + 2 * SECOND;
        let dues: Vec<_> = std::iter::from_fn(|| schedule.pop(late)).map(|(_, due)| due).collect();
        let early = dues.iter().filter(|due| **due < start + SECOND / 2).count();
        assert!(dues.len().abs_diff(10_000) < 400 && early.abs_diff(5000) < 300);
    }

    #[test]
    fn what_a_slow_thread_never_reaches_is_counted() {
        let (mut schedule, start) = one_second_of(Requests::poisson(50_000.0, 1, repeat(OP)));
        let sent = std::iter::from_fn(|| schedule.pop(start + SECOND / 2)).count();
        assert_eq!(schedule.pop(start + SECOND + QUEUE_TIME_MAX), None);
        assert!((sent + schedule.unsent().count()).abs_diff(50_000) < 1000);
    }

    #[test]
    fn a_closed_loop_keeps_its_depth() {
        let (mut schedule, start) = one_second_of(Requests::closed(3, repeat(OP)));
        assert_eq!(std::iter::from_fn(|| schedule.pop(start)).count(), 3);
        schedule.complete();
        assert_eq!(std::iter::from_fn(|| schedule.pop(start)).count(), 1);
    }
}
