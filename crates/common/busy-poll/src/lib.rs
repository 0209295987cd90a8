//! Decides when a thread on the write path busy-polls for work instead of sleeping.
//!
//! A write wakes six threads one after another, and each wake-up adds about 60 µs. Polling avoids
//! that delay but occupies a core. A thread therefore polls only while work arrives steadily and no
//! other thread wants the core. See `journal/keeping-vigil.md`.

use std::time::{Duration, Instant};

/// How long a thread polls after its last work. This covers a round trip and a disk sync.
const POLL_FOR: Duration = Duration::from_millis(3);

/// Polling starts once work has arrived for this long with no gap longer than [`POLL_FOR`].
const STEADY_FOR: Duration = Duration::from_millis(10);

/// A yield that takes this long means that another thread ran on the core. Polling then adds
/// latency, because the scheduler runs a thread that wakes up sooner than one that has yielded.
const PREEMPTED_AFTER: Duration = Duration::from_micros(500);

/// After it was preempted, a thread stops polling for this many times the time that it lost, up to
/// [`BACKOFF_MAX`].
const BACKOFF_FACTOR: u32 = 200;
const BACKOFF_MAX: Duration = Duration::from_secs(2);

/// One thread's busy-polling state.
///
/// The thread calls [`worked`](BusyPoll::worked) after each piece of work that is likely to be
/// followed by more, and [`should_poll`](BusyPoll::should_poll) whenever it is idle.
#[derive(Clone, Copy, Debug)]
pub struct BusyPoll {
    allowed: bool,
    worked_at: Instant,
    /// The earliest time at which polling may start.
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

    /// Returns whether the caller should check for work again instead of sleeping. Before returning
    /// true, it yields the core to any other thread that wants it.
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
    fn polling_continues_during_steady_work_and_ends_soon_after() {
        let mut busy_poll = BusyPoll::new(true);
        let early = work(&mut busy_poll, 2 * MS, 4 * MS);
        assert!(!busy_poll.should_poll_at(early + MS));
        let last = work(&mut busy_poll, 2 * MS, STEADY_FOR);
        assert!(busy_poll.should_poll_at(last + 2 * MS));
        assert!(!busy_poll.should_poll_at(last + POLL_FOR));
    }

    #[test]
    fn work_with_gaps_never_starts_polling() {
        let mut busy_poll = BusyPoll::new(true);
        let last = work(&mut busy_poll, POLL_FOR + MS, 100 * STEADY_FOR);
        assert!(!busy_poll.should_poll_at(last));
    }

    #[test]
    fn polling_backs_off_after_preemption_and_then_resumes() {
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
