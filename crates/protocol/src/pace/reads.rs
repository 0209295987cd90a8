//! The [`Pace`] of a node's answers to the hosts' reads.

use std::collections::VecDeque;
use std::time::Duration;

use super::Pace;
use crate::types::store::QueryId;
use crate::types::time::Instant;
use crate::wire::message::Preference;

/// A read is overdue once the store has had it for this long.
const OVERDUE: Duration = Duration::from_millis(500);

/// The store has failed if it answers fewer than [`ANSWERS_MIN`] overdue reads in this much time with
/// one overdue. Reads from the cache are never overdue, so they cannot hide a slow disk.
const PERIOD: Duration = Duration::from_secs(3);
const ANSWERS_MIN: u32 = 150;

/// From this point of a period on, a store is behind while it has answered less than its share.
const BEHIND_AFTER: Duration = Duration::from_millis(250);

/// It counts as behind for this much longer. Gateways keep most of a long queue to themselves, so
/// even a disk that is never idle has moments with no read overdue.
const BEHIND_FOR: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct ReadPace {
    pace: Pace,
    /// The time for which the process has run without a pause.
    clock: Instant,
    /// The last query by each recent tick at which there was a new one.
    asked: VecDeque<(Instant, QueryId)>,
    /// The queries up to this one should have been answered.
    due: QueryId,
    /// How much of the present period has passed, and the overdue reads that were answered in it.
    overdue_for: Duration,
    answers: u32,
    behind_until: Instant,
}

impl ReadPace {
    /// What the node's routes should say of its reads, unless they are in good order.
    pub(crate) fn verdict(&self, now: Instant) -> Option<Preference> {
        match now < self.behind_until {
            true => Some(Preference::BehindOnReads),
            false => self.pace.holds_out(now).then_some(Preference::SlowToRead),
        }
    }

    pub(crate) fn note_answer(&mut self, id: QueryId) {
        self.answers += u32::from(id <= self.due);
    }

    /// Accounts for the `span` since the last tick. `last` is the latest query, and `is_pending` says
    /// whether a host's read up to the given one is unanswered.
    pub(crate) fn tick(
        &mut self,
        now: Instant,
        span: Duration,
        last: QueryId,
        is_pending: impl FnOnce(QueryId) -> bool,
    ) {
        self.clock = self.clock + span;
        if last > self.asked.back().map_or(self.due, |(_, id)| *id) {
            self.asked.push_back((self.clock, last));
        }
        while let Some((_, id)) = self.asked.pop_front_if(|it| self.clock.since(it.0) >= OVERDUE) {
            self.due = id;
        }
        if !is_pending(self.due) {
            self.overdue_for = self.overdue_for.saturating_sub(span / 2);
            if self.overdue_for.is_zero() {
                self.answers = 0;
            }
            return self.pace.rest(now, span);
        }
        self.overdue_for += span;
        if self.overdue_for >= BEHIND_AFTER
            && PERIOD * self.answers < self.overdue_for * ANSWERS_MIN
        {
            self.behind_until = now + BEHIND_FOR;
        }
        if self.overdue_for >= PERIOD {
            self.overdue_for = Duration::ZERO;
            match std::mem::take(&mut self.answers) < ANSWERS_MIN {
                true => self.pace.account(now, PERIOD, Duration::ZERO, PERIOD),
                false => self.pace.rest(now, PERIOD),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::time::TICK;

    /// When a store fails that answers `rate` reads a second from an endless queue, if within a minute.
    fn failure_at(rate: u64) -> Option<Duration> {
        let mut reads = ReadPace::default();
        (1..2400).find_map(|tick| {
            let now = Instant(0) + TICK * tick as u32;
            (rate * (tick - 1) / 40..rate * tick / 40)
                .for_each(|id| reads.note_answer(QueryId(id)));
            reads.tick(now, TICK, QueryId(u64::MAX), |due| due > QueryId(0));
            reads.pace.holds_out(now).then_some(now.since(Instant(0)))
        })
    }

    #[test]
    fn only_the_rate_of_reads_decides_however_long_the_queue_is() {
        for rate in [0, 10, 48] {
            assert!(failure_at(rate).is_some_and(|at| at < Duration::from_secs(4)));
        }
        assert_eq!(failure_at(52), None);
    }
}
