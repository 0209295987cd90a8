//! Decides when a thread on the write path busy-polls for work instead of sleeping.
//!
//! A wake-up adds about 60 µs to a write, and costs the waker too. Polling avoids that but occupies a
//! core. A thread therefore polls only just after work or just before it is expected, and only
//! while no other thread wants the core.

mod rhythm;
mod scheduling;

use std::ops::Range;
use std::time::{Duration, Instant};

use self::rhythm::Rhythm;
pub use self::scheduling::{wake_patiently, wake_promptly};

/// How long a thread polls after its last work. Under load, that covers the gap until the next.
const POLL_FOR: Duration = Duration::from_micros(200);

/// A thread stops polling after so many polls in a row have found no work. It starts again when work
/// comes so soon that a poll would have found it.
const MISSES_MAX: u32 = 3;

/// A yield that takes this long means that another thread ran on the core. Polling then adds
/// latency, because the scheduler runs a thread that wakes up sooner than one that has yielded.
const PREEMPTED_AFTER: Duration = Duration::from_micros(500);

/// After it was preempted, a thread stops polling for this many times the time that it lost, up to
/// [`BACKOFF_MAX`].
const BACKOFF_FACTOR: u32 = 200;
const BACKOFF_MAX: Duration = Duration::from_secs(2);

/// One thread's busy-polling state.
///
/// The thread calls [`worked`](BusyPoll::worked) during each piece of work that is likely to be
/// followed by more, and [`should_poll`](BusyPoll::should_poll) whenever it is idle.
#[derive(Clone, Debug)]
pub struct BusyPoll {
    allowed: bool,
    /// When the thread was first idle after its last work.
    idle_since: Option<Instant>,
    misses: u32,
    /// The earliest time at which polling may start.
    not_before: Instant,
    rhythm: Option<Rhythm>,
    /// When to poll, if the next work is foreseen.
    expected: Option<Range<Instant>>,
}

impl BusyPoll {
    pub fn new(allowed: bool) -> BusyPoll {
        let (misses, not_before) = (MISSES_MAX, Instant::now());
        BusyPoll { allowed, idle_since: None, misses, not_before, rhythm: None, expected: None }
    }

    /// For a thread that asks for the [`alarm`](BusyPoll::alarm) before it sleeps.
    pub fn with_alarm(self) -> BusyPoll {
        BusyPoll { rhythm: Some(Rhythm::default()), ..self }
    }

    /// How soon a thread that is about to sleep should wake by itself, and poll.
    pub fn alarm(&self) -> Option<Duration> {
        self.expected.as_ref()?.start.checked_duration_since(Instant::now())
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

    fn worked_at(&mut self, now: Instant) {
        let gap = self.idle_since.take().map_or(Duration::ZERO, |since| now - since);
        self.misses = if gap < POLL_FOR { 0 } else { MISSES_MAX.min(self.misses + 1) };
        self.rhythm.iter_mut().for_each(|rhythm| rhythm.note(gap));
        self.expected = None;
    }

    fn should_poll_at(&mut self, now: Instant) -> bool {
        if self.idle_since.is_none() && self.not_before <= now {
            let foreseen = self.rhythm.as_ref().and_then(Rhythm::foresee);
            self.expected = foreseen.map(|it| now + it.start..now + it.end);
        }
        let since = *self.idle_since.get_or_insert(now);
        self.not_before <= now
            && match &self.expected {
                Some(expected) => expected.contains(&now),
                None => self.misses < MISSES_MAX && now - since < POLL_FOR,
            }
    }

    fn resumed(&mut self, left: Instant, now: Instant) {
        if now - left > PREEMPTED_AFTER {
            self.not_before = now + ((now - left) * BACKOFF_FACTOR).min(BACKOFF_MAX);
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
        assert!(!busy_poll.should_poll_at(now + POLL_FOR));
    }

    #[test]
    fn work_with_gaps_never_starts_polling_and_soon_ends_it() {
        let (mut busy_poll, mut now) = (BusyPoll::new(true), Instant::now());
        assert_eq!(polls(&mut busy_poll, &mut now, MS), 0);
        polls(&mut busy_poll, &mut now, POLL_FOR / 2);
        assert_eq!(polls(&mut busy_poll, &mut now, MS), MISSES_MAX);
    }

    /// Works after each of the `gaps`, in µs, ten times over. Returns for the last time how often it
    /// was polling when work came, and for how many µs it polled.
    fn follow(gaps: &[u64]) -> (usize, usize) {
        let (mut busy_poll, mut now) = (BusyPoll::new(true).with_alarm(), Instant::now());
        let mut tally = (0, 0);
        for _ in 0..10 {
            tally = gaps.iter().fold((0, 0), |(found, polled), gap| {
                let times = (0..*gap).map(|micros| now + Duration::from_micros(micros));
                let polls = times.filter(|at| busy_poll.should_poll_at(*at)).count();
                now += Duration::from_micros(*gap);
                let is_found = busy_poll.should_poll_at(now);
                busy_poll.worked_at(now);
                (found + usize::from(is_found), polled + polls)
            });
        }
        tally
    }

    #[test]
    fn work_that_has_a_rhythm_is_found_by_a_short_poll() {
        for gaps in [&[1700, 1750, 1720][..], &[1600, 40], &[1500, 400, 1550, 380]] {
            let (found, polled) = follow(gaps);
            assert!(found == gaps.len() && polled < 200 * gaps.len(), "{gaps:?}");
        }
    }

    #[test]
    fn work_without_a_rhythm_or_with_a_slow_one_is_not_polled_for() {
        assert_eq!(follow(&[500, 3000, 1200, 800, 2100]), (0, 0));
        assert_eq!(follow(&[25_000]), (0, 0));
    }

    #[test]
    fn polling_backs_off_after_preemption_and_then_resumes() {
        let (mut busy_poll, mut now) = (BusyPoll::new(true), Instant::now());
        busy_poll.resumed(now, now + PREEMPTED_AFTER);
        assert_eq!(polls(&mut busy_poll, &mut now, POLL_FOR / 2), 9);
        busy_poll.resumed(now, now + MS);
        now += BACKOFF_FACTOR * MS / 2;
        assert_eq!(polls(&mut busy_poll, &mut now, POLL_FOR / 2), 0);
        now += BACKOFF_FACTOR * MS;
        assert_eq!(polls(&mut busy_poll, &mut now, POLL_FOR / 2), 10);
    }
}
