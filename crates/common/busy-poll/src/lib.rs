//! When a thread on a write's path polls for its next work instead of sleeping.
//!
//! A write wakes six threads in turn, and each wake-up costs it about 60 µs. A thread that has stayed
//! awake costs it nothing, but takes a core. So it stays awake only while that pays: work is coming
//! steadily, and nobody else wants the core. See `journal/keeping-vigil.md`.

use std::time::{Duration, Instant};

/// How long after its last work a thread polls. It spans a round trip and a sync.
const POLL_FOR: Duration = Duration::from_millis(3);

/// How long work must have come with no gap of a [`POLL_FOR`]. A lone write is not worth a vigil.
const STEADY_FOR: Duration = Duration::from_millis(10);

/// A gap this long between two looks means that another thread has had the core. A poller must wait
/// its turn to get it back, where a sleeper would be let in at once.
const PREEMPTED_AFTER: Duration = Duration::from_micros(500);

/// It then sleeps as usual for this many times what it lost, up to a limit.
const BACKOFF_FACTOR: u32 = 200;
const BACKOFF_MAX: Duration = Duration::from_secs(2);

/// Its owner calls [`worked`](Vigil::worked) after each piece of work that promises more, and
/// [`should_poll`](Vigil::keep) whenever it finds nothing to do.
#[derive(Clone, Copy, Debug)]
pub struct BusyPoll {
    allowed: bool,
    worked_at: Instant,
    /// It does not poll before this.
    not_before: Instant,
}

impl BusyPoll {
    pub fn new(allowed: bool) -> BusyPoll {
        let now = Instant::now();
        BusyPoll { allowed, worked_at: now, not_before: now + STEADY_FOR }
    }

    pub fn worked(&mut self) {
        if self.allowed {
            self.worked_at_time(Instant::now());
        }
    }

    /// Whether to look again at once. If so, any other thread that wants the core has had it first.
    pub fn should_poll(&mut self) -> bool {
        let should_poll = self.allowed && self.should_poll_at(Instant::now());
        if should_poll {
            let before = Instant::now();
            std::thread::yield_now();
            self.resumed(before, Instant::now());
        }
        should_poll
    }

    fn worked_at_time(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.worked_at, now) > POLL_FOR {
            self.not_before = self.not_before.max(now + STEADY_FOR);
        }
    }

    fn should_poll_at(&self, now: Instant) -> bool {
        self.not_before <= self.worked_at && now < self.worked_at + POLL_FOR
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

    /// Works every `gap` for `long`, and returns when it last did.
    fn work(busy_poll: &mut BusyPoll, gap: Duration, long: Duration) -> Instant {
        let end = busy_poll.worked_at + long;
        while busy_poll.worked_at < end {
            busy_poll.worked_at_time(busy_poll.worked_at + gap);
        }
        busy_poll.worked_at
    }

    #[test]
    fn it_is_kept_between_steady_work_and_ends_soon_after() {
        let mut busy_poll = BusyPoll::new(true);
        let early = work(&mut busy_poll, 2 * MS, 4 * MS);
        assert!(!busy_poll.should_poll_at(early + MS));
        let last = work(&mut busy_poll, 2 * MS, STEADY_FOR);
        assert!(busy_poll.should_poll_at(last + 2 * MS));
        assert!(!busy_poll.should_poll_at(last + POLL_FOR));
    }

    #[test]
    fn work_with_gaps_in_it_never_begins_one() {
        let mut busy_poll = BusyPoll::new(true);
        let last = work(&mut busy_poll, POLL_FOR + MS, 100 * STEADY_FOR);
        assert!(!busy_poll.should_poll_at(last));
    }

    #[test]
    fn it_retreats_from_a_core_that_others_want_and_comes_back() {
        let mut busy_poll = BusyPoll::new(true);
        let last = work(&mut busy_poll, MS, 2 * STEADY_FOR);
        busy_poll.resumed(last, last + PREEMPTED_AFTER);
        assert!(busy_poll.should_poll_at(last + PREEMPTED_AFTER));

        busy_poll.resumed(last, last + MS);
        let last = work(&mut busy_poll, MS, BACKOFF_FACTOR * MS / 2);
        assert!(!busy_poll.should_poll_at(last));
        let last = work(&mut busy_poll, MS, BACKOFF_FACTOR * MS);
        assert!(busy_poll.should_poll_at(last));
    }
}
