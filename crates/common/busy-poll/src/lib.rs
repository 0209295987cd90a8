//! Decides when a thread on the write path busy-polls for work instead of sleeping.
//!
//! A wake-up adds about 60 µs to a write, and costs the waker too. Polling avoids that but occupies a
//! core. A thread therefore polls only just after work or just before more is due, and only
//! while the machine has cores to spare.

mod chores;
pub mod errands;
mod replies;
mod rhythm;
mod scheduling;

use std::ops::Range;
use std::time::{Duration, Instant};

pub use self::chores::{await_chore, note_work};
use self::replies::Replies;
use self::rhythm::PERIODS;
pub use self::rhythm::Rhythm;
pub use self::scheduling::{wake_patiently, wake_promptly};

/// The polling that each piece of work earns. Under load, that covers the gap until the next.
const POLL_FOR: Duration = Duration::from_micros(200);

/// What is not used is saved up to this, so that one thread's stall does not send all others to sleep.
const POLL_FOR_MAX: Duration = Duration::from_millis(5);

/// A thread stops polling after so many polls in a row have found no work. It starts again when work
/// comes so soon that a poll would have found it.
const MISSES_MAX: u32 = 3;

/// A yield that takes this long means that the thread lost its core. A yield that takes longer than the
/// second counts as no more, since the whole machine may have stood still.
const PREEMPTED_AFTER: Duration = Duration::from_micros(500);
const LOSS_MAX: Duration = Duration::from_millis(5);

/// The machine is crowded once a thread has lost more than one part in this many of its time for a
/// while. A few losses must not end the polling: threads that sleep are woken on each other's cores,
/// and lose more. See `journal/polling-through-stalls.md`.
const LOSS_SHARE: u32 = 4;
const LOSS_SPAN: Duration = Duration::from_millis(200);

/// A thread then stops polling for so long, because the scheduler runs a thread that wakes up sooner
/// than one that has yielded.
const BACKOFF: Duration = Duration::from_secs(2);

/// A thread follows its process's rhythm for so long after a request has reached the thread itself.
const FOLLOW_FOR: Duration = Duration::from_millis(25);

/// What has passed through a thread in one piece of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Relayed {
    pub request: bool,
    pub reply: bool,
}

/// One thread's busy-polling state.
///
/// The thread calls [`worked`](BusyPoll::worked) during each piece of work that is likely to be
/// followed by more, and [`should_poll`](BusyPoll::should_poll) whenever it is idle.
#[derive(Clone, Copy, Debug)]
pub struct BusyPoll {
    allowed: bool,
    /// When the thread was first idle after its last work.
    idle_since: Option<Instant>,
    /// How long it may poll from then on.
    credit: Duration,
    misses: u32,
    /// When the time that it has lost will be within its share.
    in_debt_until: Instant,
    /// The earliest time at which polling may start.
    not_before: Instant,
    replies: Replies,
    /// The rhythm of its last arrival, and the time of that.
    arrival: Option<(&'static Rhythm, Instant)>,
}

impl BusyPoll {
    pub fn new(allowed: bool) -> BusyPoll {
        let (not_before, replies) = (Instant::now(), Replies::default());
        BusyPoll {
            allowed,
            idle_since: None,
            credit: POLL_FOR,
            misses: MISSES_MAX,
            in_debt_until: not_before,
            not_before,
            replies,
            arrival: None,
        }
    }

    /// Counts as work. A thread that calls it must set the [`alarm`](BusyPoll::alarm) before it sleeps.
    pub fn relayed(&mut self, Relayed { request, reply }: Relayed) {
        let now = Instant::now();
        if reply {
            self.replies.note_reply(now);
        }
        if request {
            self.replies.note_request(now);
        }
        self.worked();
    }

    /// Notes that a request has just arrived. A thread that calls it must set the alarm too.
    pub fn arrived(&mut self, rhythm: &'static Rhythm) {
        self.arrived_at(Instant::now(), rhythm);
    }

    /// How soon a thread that is about to sleep should wake by itself, and poll.
    pub fn alarm(&self) -> Option<Duration> {
        self.allowed.then(Instant::now).and_then(|now| self.alarm_at(now))
    }

    pub fn worked(&mut self) {
        if self.idle_since.is_some() {
            self.worked_at(Instant::now());
        }
    }

    /// Returns whether the caller should check for work again instead of sleeping. Before returning
    /// true, it yields the core to any other thread that wants it.
    pub fn should_poll(&mut self) -> bool {
        let now = self.allowed.then(Instant::now).filter(|now| self.should_poll_at(*now));
        if let Some(before) = now {
            std::thread::yield_now();
            self.resumed(before, Instant::now());
        }
        now.is_some()
    }

    fn arrived_at(&mut self, now: Instant, rhythm: &'static Rhythm) {
        // A busy thread writes to nothing that others share.
        if self.arrival.replace((rhythm, now)).is_none_or(|(_, last)| now - last >= PERIODS.start) {
            rhythm.note_arrival(now);
        }
    }

    fn next_arrival(&self) -> Option<Range<Instant>> {
        let (rhythm, last) = self.arrival?;
        rhythm.foresee().filter(|due| due.start < last + FOLLOW_FOR)
    }

    fn alarm_at(&self, now: Instant) -> Option<Duration> {
        let foreseen = self.replies.foresee().into_iter().chain(self.next_arrival());
        let ahead = foreseen.filter(|due| now < due.start && self.not_before < due.end);
        ahead.map(|due| due.start - now).min()
    }

    fn worked_at(&mut self, now: Instant) {
        let gap = self.idle_since.take().map_or(Duration::ZERO, |since| now - since);
        self.misses = if gap < self.credit { 0 } else { MISSES_MAX.min(self.misses + 1) };
        self.credit = (self.credit.saturating_sub(gap) + POLL_FOR).min(POLL_FOR_MAX);
    }

    fn should_poll_at(&mut self, now: Instant) -> bool {
        let since = *self.idle_since.get_or_insert(now);
        self.not_before <= now
            && match self.replies.foresee().filter(|due| now < due.end) {
                _ if self.next_arrival().is_some_and(|due| due.contains(&now)) => true,
                Some(due) => due.start <= now,
                None => self.misses < MISSES_MAX && now - since < self.credit,
            }
    }

    fn resumed(&mut self, left: Instant, now: Instant) {
        if now - left > PREEMPTED_AFTER {
            self.in_debt_until =
                self.in_debt_until.max(now) + (now - left).min(LOSS_MAX) * LOSS_SHARE;
            if self.in_debt_until > now + LOSS_SPAN {
                // The debt stands meanwhile, so a machine that is still crowded soon shows it.
                (self.not_before, self.in_debt_until) = (now + BACKOFF, now + BACKOFF + LOSS_SPAN);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Works ten times, each after an idle `gap`, and returns in how many of the gaps it polled.
    fn polls(busy_poll: &mut BusyPoll, now: &mut Instant, gap: Duration) -> u32 {
        let poll_and_work = |_| {
            let has_polled = busy_poll.should_poll_at(*now);
            *now += gap;
            busy_poll.worked_at(*now);
            u32::from(has_polled)
        };
        (0..10).map(poll_and_work).sum()
    }

    #[test]
    fn polling_continues_during_steady_work_and_ends_soon_after() {
        let (mut busy_poll, mut now) = (BusyPoll::new(true), Instant::now());
        assert_eq!(polls(&mut busy_poll, &mut now, POLL_FOR / 2), 9);
        assert!(busy_poll.should_poll_at(now));
        assert!(!busy_poll.should_poll_at(now + POLL_FOR_MAX));
    }

    #[test]
    fn work_with_gaps_never_starts_polling_and_soon_ends_it() {
        let (mut busy_poll, mut now) = (BusyPoll::new(true), Instant::now());
        assert_eq!(polls(&mut busy_poll, &mut now, MS), 0);
        polls(&mut busy_poll, &mut now, POLL_FOR / 2);
        assert_eq!(polls(&mut busy_poll, &mut now, MS), 1 + MISSES_MAX);
    }

    /// Waits for a reply for each of these µs, ten times over. Returns for the last time how often it
    /// was polling when the reply came, and for how many µs it polled.
    fn await_replies(waits: &[u64]) -> (usize, usize) {
        let (mut busy_poll, mut now, mut tally) = (BusyPoll::new(true), Instant::now(), (0, 0));
        for _ in 0..10 {
            tally = waits.iter().fold((0, 0), |(found, polled), wait| {
                busy_poll.replies.note_request(now);
                let times = (0..*wait).map(|micros| now + Duration::from_micros(micros));
                let polls = times.filter(|at| busy_poll.should_poll_at(*at)).count();
                now += Duration::from_micros(*wait);
                let is_found = busy_poll.should_poll_at(now);
                busy_poll.replies.note_reply(now);
                busy_poll.worked_at(now);
                (found + usize::from(is_found), polled + polls)
            });
        }
        tally
    }

    #[test]
    fn replies_that_take_about_as_long_are_found_by_a_short_poll() {
        assert_eq!(await_replies(&[1700, 1750, 1720]), (3, 520));
        assert_eq!(await_replies(&[1700, 1700, 1700, 4000]), (3, 900));
    }

    #[test]
    fn uneven_or_slow_replies_are_not_polled_for() {
        assert_eq!(await_replies(&[500, 3000, 1200, 800, 2100]), (0, 0));
        assert_eq!(await_replies(&[10_000]), (0, 0));
    }

    /// Gives 100 requests to the first `busy` of four lanes in turn, after each of these gaps of µs in turn.
    /// Lanes wake only by their alarms. Returns how many of the last 50 found their lane polling, and
    /// for how many µs all lanes polled meanwhile.
    fn await_requests(gaps: &[u64], busy: usize) -> (usize, usize) {
        let rhythm = &*Box::leak(Box::default());
        let (mut lanes, mut now) = ([BusyPoll::new(true); 4], Instant::now());
        lanes.iter_mut().for_each(|lane| lane.arrived_at(now, rhythm));
        let (mut found, mut polled) = (0, 0);
        for (request, gap) in (0..100).zip(gaps.iter().cycle()) {
            let arrival = now + Duration::from_micros(*gap);
            for (number, lane) in lanes.iter_mut().enumerate().filter(|_| request >= 50) {
                let Some(delay) = lane.alarm_at(now) else { continue };
                let times = (0..).map(|micros| now + delay + Duration::from_micros(micros));
                polled += times.take_while(|at| *at < arrival && lane.should_poll_at(*at)).count();
                found += usize::from(number == request % busy && lane.should_poll_at(arrival));
            }
            now = arrival;
            lanes[request % busy].arrived_at(now, rhythm);
            assert!(!lanes.iter_mut().any(|lane| lane.should_poll_at(now)));
        }
        assert!(lanes.iter().all(|lane| lane.alarm_at(now + PERIODS.end).is_none()));
        (found, polled)
    }

    #[test]
    fn steady_requests_find_their_lane_awake_and_only_lanes_in_use_wake() {
        assert_eq!(await_requests(&[1800], 1), (50, 50 * 110));
        assert_eq!(await_requests(&[1800], 4), (50, 4 * 50 * 110));
        assert_eq!(await_requests(&[1750, 1800, 1850, 1780, 1830], 4).0, 50);
    }

    #[test]
    fn uneven_or_rare_requests_are_not_polled_for() {
        assert_eq!(await_requests(&[600, 3000, 1200, 800, 2100], 4), (0, 0));
        assert_eq!(await_requests(&[10_000], 1), (0, 0));
    }

    #[test]
    fn a_thread_with_steady_work_polls_through_a_stall_of_its_sender() {
        let (mut busy_poll, mut now) = (BusyPoll::new(true), Instant::now());
        polls(&mut busy_poll, &mut now, POLL_FOR / 10);
        polls(&mut busy_poll, &mut now, POLL_FOR / 10);
        assert!(busy_poll.should_poll_at(now) && busy_poll.should_poll_at(now + 3 * MS));
    }

    #[test]
    fn polling_backs_off_only_while_much_time_is_lost() {
        let (mut busy_poll, mut now) = (BusyPoll::new(true), Instant::now());
        let mut lose = |lost, every| {
            for _ in 0..100 {
                now += every;
                busy_poll.resumed(now - lost, now);
            }
            polls(&mut busy_poll, &mut now, POLL_FOR / 2) > 0
        };
        assert!(lose(3 * MS, 20 * MS) && lose(500 * MS, 1000 * MS));
        assert!(!lose(3 * MS, 6 * MS));
        assert!(lose(PREEMPTED_AFTER, BACKOFF / 100));
    }
}
