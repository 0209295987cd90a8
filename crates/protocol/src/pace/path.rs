//! The [`Pace`] of the path from one peer, over all the connections that it has had.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Pace, time_for};
use crate::types::class::BULK_PART;
use crate::types::deadlines::{DETECTION_MAX, are_in_order};
use crate::types::ids::Incarnation;
use crate::types::time::{Instant, LEASE};

/// A message is overdue this long after a heartbeat has told of it. Both take the same path, so this
/// is time in a queue, whatever the distance. Windows shrink to keep their queues not much longer.
const OVERDUE: Duration = Duration::from_millis(100);

/// The least that a path must carry while messages are overdue, in bytes a second.
const RATE_MIN: u64 = 256 << 10;

/// The deficit at which a path has failed. One stall that is too short to close a connection
/// does not reach it.
const DEFICIT_MAX: Duration = Duration::from_millis(3500);
const _: () = assert!(are_in_order(&[DEFICIT_MAX.saturating_add(OVERDUE), DETECTION_MAX]));

/// A [`Backlog`] ends once no message has been overdue for this long.
const BACKLOG_GAP: Duration = Duration::from_millis(750);

/// A path that has carried nothing for this long, not even a heartbeat, is silent rather than slow.
const SILENCE: Duration = Duration::from_millis(300);

/// Silences are no longer excused once so many have held messages up, on average less than this far apart.
const SILENCES_MAX: u32 = 3;
const SILENCES_APART: Duration = Duration::from_millis(1250);

/// A connection proves itself by lasting this long, if no log entry commits over it sooner.
const PROOF: Duration = Duration::from_secs(3);

/// The most heartbeats that are remembered. Few arrive before the first is overdue.
const ANNOUNCED_MAX: usize = 8;

/// A time in which the path has nearly always had messages to carry. One that is just below the minimum
/// would take any length of time to reach [`DEFICIT_MAX`], while the requests behind it time out.
/// Silences are left out, since the deficit and the connection's timeout judge those, unless they keep coming.
#[derive(Default)]
struct Backlog {
    age: Duration,
    /// For how much of that time no message was known to be on its way.
    idle: Duration,
    since_overdue: Duration,
    earned: Duration,
    /// The most by which `earned` has been behind `age`.
    worst: Duration,
    /// The time since anything arrived. It is not yet part of `age`, because it may become a silence.
    quiet: Duration,
    /// Whether a heartbeat has arrived since the last tick.
    has_heartbeat: bool,
    /// Whether no message was known to be on its way when `quiet` began.
    was_idle: bool,
    /// How many silences have held messages up, and for how long in all.
    silences: u32,
    silent: Duration,
}

impl Backlog {
    /// Returns whether the path has failed. One that catches up after a stall has not.
    fn account(&mut self, span: Duration, earned: Duration, is_idle: bool) -> bool {
        // This process has stood still, so the silence may be its own.
        if span >= SILENCE {
            (self.silences, self.silent) = (0, Duration::ZERO);
        }
        self.quiet += span;
        let is_silence = self.quiet >= SILENCE;
        let has_heartbeat = std::mem::take(&mut self.has_heartbeat);
        // Messages may resume later than heartbeats do.
        if earned.is_zero() && (is_silence || !has_heartbeat) {
            return false;
        }
        let quiet = std::mem::take(&mut self.quiet);
        let span = if is_silence { quiet.min(earned) } else { quiet };
        if is_silence && !self.was_idle {
            (self.silences, self.silent) = (self.silences + 1, self.silent + quiet - span);
        }
        self.was_idle = is_idle;
        (self.age, self.earned) = (self.age + span, self.earned + earned);
        self.idle += if is_idle { span } else { Duration::ZERO };
        let flaps = self.silences >= SILENCES_MAX && self.age < SILENCES_APART * self.silences;
        let spent = if flaps { self.age + self.silent } else { self.age };
        let behind = spent.saturating_sub(self.earned + time_for(BULK_PART, RATE_MIN));
        let is_worse = behind > self.worst;
        self.worst = self.worst.max(behind);
        is_worse && !is_idle && spent >= DETECTION_MAX && self.idle < spent / 5
    }

    fn has_ended(&self) -> bool {
        // No heartbeat tells of the messages that are sent during a silence.
        let gap = if self.silences > 0 { BACKLOG_GAP + LEASE } else { BACKLOG_GAP };
        self.since_overdue > gap
            || self.earned > self.age + self.silent + time_for(2 * BULK_PART, RATE_MIN)
    }
}

#[derive(Default)]
pub(crate) struct PathPace {
    pace: Pace,
    backlog: Option<Backlog>,
    /// The run of the node at the other end. Other peers do not tell theirs.
    incarnation: Option<Incarnation>,
    /// When the last connection closed.
    closed: Option<Instant>,
    /// The pace before that connection was charged, while the charge can be taken back.
    before_close: Option<Pace>,
    /// The deficit that has been added since then.
    charged: Duration,
    /// Whether a log entry has committed over the present connection.
    has_committed: bool,
    /// Whether a stall has closed a connection, and no padding has arrived since.
    is_untested: bool,
    /// How many messages the peer had sent on it, by each recent heartbeat, and when that arrived.
    announced: VecDeque<(u64, Instant)>,
    /// How many of them should have arrived by now.
    due: u64,
    /// The bytes that have arrived since the last tick.
    bytes: u64,
    /// The bytes that have ever arrived on this lane, and on the node's others as last heard.
    arrived: u64,
    arrived_elsewhere: Option<u64>,
    /// How many bytes of this lane's have not yet let those of other lanes count.
    unmatched: u64,
}

impl PathPace {
    pub(crate) fn has_failed(&self) -> bool {
        self.pace.failed
    }

    /// Whether it has this `deficit`, and has not failed yet.
    pub(crate) fn is_failing_by(&self, deficit: Duration) -> bool {
        !self.pace.failed && self.pace.deficit >= deficit
    }

    pub(crate) fn joins_nodes(&self) -> bool {
        self.incarnation.is_some()
    }

    /// A stall that closes a connection can have a copy removed before the path counts as failed. If
    /// nothing has been committed since, its resync tests nothing, so it must not be admitted at once.
    pub(crate) fn holds_out(&self, now: Instant) -> bool {
        self.pace.holds_out(now) || self.pace.deficit > DEFICIT_MAX / 2
    }

    pub(crate) fn note_announced(&mut self, now: Instant, sent: u64) {
        if let Some(backlog) = &mut self.backlog {
            backlog.has_heartbeat = true;
        }
        let last = self.announced.back().map_or(self.due, |(last, _)| *last);
        if sent > last && self.announced.len() < ANNOUNCED_MAX {
            self.announced.push_back((sent, now));
        }
    }

    pub(crate) fn note_arrival(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.arrived += bytes;
        self.unmatched = RATE_MIN.min(self.unmatched + bytes);
    }

    pub(crate) fn arrived(&self) -> u64 {
        self.arrived
    }

    /// The lanes of two nodes share one path, so what has `arrived` on the `others` counts too. That
    /// holds only as far as this lane gets half of an even share, or a connection that alone carries
    /// next to nothing would never fail.
    pub(crate) fn hear_other_lanes(&mut self, others: u64, arrived: impl FnOnce() -> u64) {
        let arrived = (!self.pace.deficit.is_zero() || self.backlog.is_some()).then(arrived);
        let before = std::mem::replace(&mut self.arrived_elsewhere, arrived);
        let new = arrived.zip(before).map_or(0, |(now, before)| now.saturating_sub(before));
        let per_own_byte = 2 * others + 1;
        let counted = new.min(self.unmatched * per_own_byte);
        self.unmatched -= counted.div_ceil(per_own_byte);
        self.bytes += counted;
    }

    pub(crate) fn note_stall(&mut self) {
        self.is_untested = self.joins_nodes();
    }

    pub(crate) fn note_padding(&mut self, bytes: u64) {
        self.is_untested = false;
        self.note_arrival(bytes);
    }

    /// Whether the peer should send a large message. After a stall, the next connection might
    /// otherwise carry only small ones for a while, and pay the deficit back.
    pub(crate) fn wants_padding(&self) -> bool {
        self.pace.failed || self.is_untested
    }

    pub(crate) fn note_commit(&mut self) {
        self.has_committed = true;
    }

    /// Connections that ended with a node's earlier runs say nothing about the path.
    pub(crate) fn note_incarnation(&mut self, incarnation: Incarnation) {
        if self.incarnation.replace(incarnation).is_some_and(|last| last != incarnation) {
            (self.pace, self.closed, self.is_untested) = (Pace::default(), None, false);
        }
    }

    /// A connection between nodes that ends before it has proved itself has wasted all the time
    /// since the last one ended, however promptly it carried its first messages. It does not
    /// `count` if it was never up, or if this process has withdrawn.
    pub(crate) fn note_close(&mut self, now: Instant, counts: bool) {
        if counts && self.joins_nodes() {
            self.before_close = Some(self.pace.clone());
            if let Some(closed) = self.closed.filter(|_| !self.is_proven(now)) {
                let wasted = now.since(closed).saturating_sub(self.charged);
                self.pace.account(now, wasted, Duration::ZERO, DEFICIT_MAX);
            }
            (self.closed, self.charged) = (Some(now), Duration::ZERO);
        }
        (self.has_committed, self.due, self.bytes) = (false, 0, 0);
        self.announced.clear();
    }

    /// The last connection ended because one of its ends stood still, which says nothing about the path.
    pub(crate) fn excuse_close(&mut self) {
        if let (Some(_), Some(before)) = (self.closed.take(), self.before_close.take()) {
            self.pace = before;
        }
    }

    /// Accounts for the `span` since the last tick. `received` counts the messages of the present
    /// connection, if there is one.
    pub(crate) fn tick(&mut self, now: Instant, span: Duration, received: Option<u64>) {
        while let Some((sent, _)) = self.announced.pop_front_if(|(_, at)| now.since(*at) > OVERDUE)
        {
            self.due = sent;
        }
        let earned = time_for(std::mem::take(&mut self.bytes), RATE_MIN);
        let is_overdue = received.is_some_and(|received| received < self.due);
        if is_overdue {
            self.backlog.get_or_insert_default().since_overdue = Duration::ZERO;
        }
        self.backlog.take_if(|it| it.has_ended() || self.pace.failed);
        if let Some(backlog) = &mut self.backlog {
            let announced = self.announced.back().map_or(self.due, |(last, _)| *last);
            backlog.since_overdue += span;
            if backlog.account(span, earned, received.is_none_or(|it| it >= announced)) {
                return self.pace.account(now, DEFICIT_MAX, Duration::ZERO, DEFICIT_MAX);
            }
        }
        if is_overdue {
            self.charged += span;
            self.pace.account(now, span, earned, DEFICIT_MAX);
        } else if self.is_proven(now) {
            self.pace.account(now, Duration::ZERO, earned, DEFICIT_MAX);
            self.pace.rest(now, span);
        }
    }

    fn is_proven(&self, now: Instant) -> bool {
        self.has_committed || self.closed.is_none_or(|closed| now.since(closed) >= PROOF)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::time::TICK;

    /// When a path fails that carries `rate` bytes a second from an endless queue, if within a minute.
    fn failure_at(rate: u64) -> Option<Duration> {
        let mut path = PathPace::default();
        path.note_announced(Instant(0), u64::MAX);
        (1..2400).map(|ticks| TICK * ticks).find(|elapsed| {
            path.note_arrival(rate / 40);
            path.tick(Instant(0) + *elapsed, TICK, Some(0));
            path.has_failed()
        })
    }

    #[test]
    fn only_the_rate_decides_however_long_the_queue_is() {
        assert!(failure_at(0).is_some_and(|at| at < Duration::from_millis(4100)));
        assert!(failure_at(125_000).is_some_and(|at| at < Duration::from_secs(7)));
        assert_eq!(failure_at(2 * RATE_MIN), None);
    }

    #[test]
    fn a_path_that_is_somewhat_below_the_minimum_fails_in_time() {
        for percent in [30, 50, 75, 90, 95] {
            let at = failure_at(RATE_MIN * percent / 100);
            assert!(at.is_some_and(|at| at < DETECTION_MAX + 2 * OVERDUE), "{percent}%: {at:?}");
        }
        assert_eq!(failure_at(RATE_MIN * 101 / 100), None);
    }

    #[test]
    fn a_narrow_path_that_catches_up_after_a_stall_does_not_fail() {
        let mut path = PathPace::default();
        path.note_announced(Instant(0), u64::MAX);
        for ticks in 1..2400 {
            path.note_arrival(if ticks < 115 { 0 } else { RATE_MIN / 32 });
            path.tick(Instant(0) + TICK * ticks, TICK, Some(0));
            assert!(!path.has_failed());
        }
    }

    /// Whether a path fails that carries `rate` bytes a second, except for 0.7 s in every so many ticks.
    fn fails_with_gaps(rate: u64, period: u32, are_silent: bool) -> bool {
        let mut path = PathPace::default();
        (0..500).any(|ticks| {
            let (now, is_gap) = (Instant(0) + TICK * ticks, ticks % period >= period - 28);
            if !(is_gap && are_silent) && ticks % 4 == 0 {
                path.note_announced(now, u64::MAX);
            }
            path.note_arrival(if is_gap { 0 } else { rate / 40 });
            path.tick(now, TICK, Some(0));
            path.has_failed()
        })
    }

    #[test]
    fn short_silences_do_not_fail_a_path_that_is_just_above_the_minimum() {
        for (percent, period) in [(101, 228), (110, 228), (124, 108)] {
            assert!(!fails_with_gaps(RATE_MIN * percent / 100, period, true), "{percent}%");
        }
        assert!(fails_with_gaps(RATE_MIN * 95 / 100, 228, true), "it is too slow between them");
        assert!(fails_with_gaps(RATE_MIN * 101 / 100, 228, false), "heartbeats pass meanwhile");
    }

    /// When a path fails that carries `rate` bytes a second, and is silent for 0.4 s in every 0.9.
    fn failure_when_flapping(rate: u64) -> Option<Duration> {
        let (mut path, mut received) = (PathPace::default(), 0);
        let failure = (0..2400).find(|ticks| {
            let now = Instant(0) + TICK * *ticks;
            if ticks % 36 < 20 {
                received += 1;
                path.note_arrival(rate / 40);
                if ticks % 4 == 0 {
                    path.note_announced(now, received + 10);
                }
            }
            path.tick(now, TICK, Some(received));
            path.has_failed()
        });
        failure.map(|ticks| TICK * ticks)
    }

    #[test]
    fn a_flapping_path_fails_in_time_unless_it_keeps_the_minimum_on_average() {
        for percent in [101, 114, 150] {
            let at = failure_when_flapping(RATE_MIN * percent / 100);
            assert!(at.is_some_and(|at| at < Duration::from_secs(5)), "{percent}%: {at:?}");
        }
        assert_eq!(failure_when_flapping(RATE_MIN * 185 / 100), None);
    }

    /// Whether a lane fails that carries `own` bytes a second, while three others carry `others` in all.
    fn fails_beside_other_lanes(own: u64, others: u64) -> bool {
        let mut path = PathPace::default();
        path.note_announced(Instant(0), u64::MAX);
        (1..2400).any(|ticks| {
            path.note_arrival(own / 40);
            path.hear_other_lanes(3, || others / 40 * u64::from(ticks));
            path.tick(Instant(0) + TICK * ticks, TICK, Some(0));
            path.has_failed()
        })
    }

    #[test]
    fn the_lanes_of_a_path_earn_its_minimum_together() {
        assert!(!fails_beside_other_lanes(RATE_MIN / 3, RATE_MIN));
        assert!(fails_beside_other_lanes(RATE_MIN / 6, RATE_MIN / 2), "the path is too slow");
        assert!(fails_beside_other_lanes(RATE_MIN / 32, 100 * RATE_MIN), "this lane alone is");
    }

    /// Whether ten connections of a second each make the path fail.
    fn fails_in_churn(each_connection: impl Fn(&mut PathPace, u32)) -> bool {
        let mut path = PathPace::default();
        (0..10).any(|second| {
            path.note_incarnation(path.incarnation.unwrap_or(Incarnation(0)));
            each_connection(&mut path, second);
            path.note_close(Instant(u64::from(second) * 1_000_000), true);
            path.has_failed()
        })
    }

    #[test]
    fn short_connections_count_only_if_nothing_commits_and_the_peer_has_not_restarted() {
        assert!(fails_in_churn(|_, _| {}));
        assert!(!fails_in_churn(|path, _| path.note_commit()));
        assert!(!fails_in_churn(|path, second| path.note_incarnation(Incarnation(second))));
    }
}
