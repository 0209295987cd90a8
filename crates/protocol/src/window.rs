//! A congestion window: a limit on bytes in flight that adapts to the latency of the answers.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The bytes by which a user with nothing in flight may exceed the limit.
const RESERVE: u64 = 4 << 20;

/// An answer that takes longer than this is very late. It is a third of a write's lifetime.
const VERY_LATE: Duration = Duration::from_millis(500);

/// A request that is sent with at most this much in flight has no queue of the window's own before it.
const CALM: u64 = 256 << 10;

/// A limit on bytes in flight. It grows while it is at least half used and answers meet the target
/// latency, and shrinks while they miss it. A slow link or disk therefore gets a short queue,
/// instead of a long one in which requests expire.
///
/// The server may serve volumes round robin, so that most answers are quick while the queue of one
/// busy volume keeps growing. A very late answer therefore shrinks the limit much faster, and
/// prevents growth until a whole window of bytes has met the target.
pub(crate) struct Window {
    in_flight: u64,
    limit: u64,
    bounds: RangeInclusive<u64>,
    target_latency: Duration,
    /// The bytes that must still be answered within the target latency before the limit may grow.
    recovery_bytes: u64,
    /// If there is one, the target is at most twice it.
    usual: Option<UsualLatency>,
}

/// The mean latency of the requests that are sent into a [`CALM`] window. A flood has none, so it cannot
/// make its own queue seem usual.
#[derive(Default)]
struct UsualLatency {
    mean: Option<Duration>,
    /// The bytes in flight that were sent so, and the others that were sent before the last of them.
    calm: u64,
    ahead: u64,
}

impl UsualLatency {
    fn take(&mut self, bytes: u64, in_flight: u64) {
        if in_flight <= CALM {
            (self.ahead, self.calm) = (in_flight - self.calm, self.calm + bytes);
        }
    }

    /// Answers are taken to come in the order of their requests.
    fn release(&mut self, bytes: u64, took: Option<Duration>) {
        let ahead = bytes.min(self.ahead);
        let calm = (bytes - ahead).min(self.calm);
        (self.ahead, self.calm) = (self.ahead - ahead, self.calm - calm);
        if let Some(took) = took.filter(|_| calm > 0) {
            self.mean = Some(self.mean.map_or(took, |mean| (mean * 15 + took) / 16));
        }
    }
}

impl Window {
    pub(crate) fn new(bounds: RangeInclusive<u64>, target_latency: Duration) -> Window {
        let (in_flight, recovery_bytes, usual) = Default::default();
        Window { in_flight, limit: *bounds.start(), bounds, target_latency, recovery_bytes, usual }
    }

    /// The window for hosts' requests.
    pub(crate) fn for_requests() -> Window {
        Window::new(1 << 20..=32 << 20, Duration::from_millis(150))
    }

    /// The same, for requests that share one first-in, first-out queue. Their backlog stays in front of the
    /// window, where those of other groups pass it.
    pub(crate) fn with_a_short_queue() -> Window {
        Window { usual: Some(UsualLatency::default()), ..Window::for_requests() }
    }

    pub(crate) fn in_flight(&self) -> u64 {
        self.in_flight
    }

    pub(crate) fn has_room(&self) -> bool {
        self.in_flight < self.limit
    }

    /// With `use_reserve`, the caller may exceed the limit by [`RESERVE`]. This keeps a stalled
    /// shard that holds the whole window from blocking the others.
    pub(crate) fn has_room_for(&self, use_reserve: bool) -> bool {
        self.in_flight < self.limit + if use_reserve { RESERVE } else { 0 }
    }

    pub(crate) fn take(&mut self, bytes: u64) {
        self.usual.iter_mut().for_each(|it| it.take(bytes, self.in_flight));
        self.in_flight += bytes;
    }

    /// Releases bytes without taking a latency sample.
    pub(crate) fn cancel(&mut self, bytes: u64) {
        self.release(bytes, None);
    }

    fn release(&mut self, bytes: u64, took: Option<Duration>) {
        self.usual.iter_mut().for_each(|it| it.release(bytes, took));
        self.in_flight = self.in_flight.checked_sub(bytes).expect("more bytes released than taken");
    }

    /// Releases bytes whose answer took `took`, and adjusts the limit.
    pub(crate) fn complete(&mut self, bytes: u64, took: Duration) {
        let usual = self.usual.as_ref().and_then(|it| it.mean);
        if took > VERY_LATE {
            self.limit = self.limit.saturating_sub(4 * bytes);
            self.recovery_bytes = self.limit;
        } else if took > self.target_latency || usual.is_some_and(|usual| took > 2 * usual) {
            self.limit = self.limit.saturating_sub(bytes / 2);
        } else if self.recovery_bytes > 0 {
            self.recovery_bytes = self.recovery_bytes.saturating_sub(bytes);
        } else if self.in_flight * 2 > self.limit {
            // Doubling in each round would overshoot a target that is so near.
            let has_queue = usual.is_some_and(|usual| took > usual * 5 / 4);
            self.limit += if has_queue { bytes / 8 } else { bytes };
        }
        self.limit = self.limit.clamp(*self.bounds.start(), *self.bounds.end());
        self.release(bytes, Some(took));
    }
}

/// The bytes that a request with this payload takes of a window. The fixed overhead bounds the
/// number of empty requests.
pub(crate) fn cost(payload: u64) -> u64 {
    payload + 512
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::{BinaryHeap, VecDeque};

    use super::*;
    use crate::types::class::BULK_PART;
    use crate::types::time::REQUEST_LIFE;

    /// The server serves one request each millisecond. One volume fills the window, but gets only
    /// every tenth turn. Its writes that expire are resent, the oldest first.
    #[test]
    fn quick_answers_to_others_do_not_make_a_busy_volume_s_writes_expire_for_ever() {
        let (mut window, mut queue) = (Window::for_requests(), VecDeque::new());
        let mut expired = BinaryHeap::new();
        for now in 0..30_000 {
            while window.has_room() {
                window.take(BULK_PART);
                queue.push_back((expired.pop().map_or(now, |Reverse(first)| first), now));
            }
            if now % 10 > 0 {
                window.take(BULK_PART);
                window.complete(BULK_PART, Duration::from_millis(1));
                continue;
            }
            while let Some((first, sent)) = queue.pop_front() {
                assert!(now - first < 7500, "one that was first sent at {first} ms has failed");
                let took = Duration::from_millis(now - sent);
                window.complete(BULK_PART, took);
                if took < REQUEST_LIFE {
                    break;
                }
                expired.push(Reverse(first));
            }
        }
    }

    /// Floods a server that takes 20 µs for each write, at the end of that `trip`. Returns the writes that
    /// it answers in the last of 20 s, and their longest latency.
    fn flood(mut window: Window, trip: u64) -> (u64, u64) {
        let (mut queue, mut idle_at, mut now) = (VecDeque::new(), 0, 0);
        let (mut answered, mut longest) = (0, 0);
        while now < 20_000_000 {
            while window.has_room() {
                window.take(cost(4096));
                idle_at = now.max(idle_at) + 20;
                queue.push_back((now, idle_at + trip));
            }
            let sent;
            (sent, now) = queue.pop_front().unwrap();
            window.complete(cost(4096), Duration::from_micros(now - sent));
            if now >= 19_000_000 {
                (answered, longest) = (answered + 1, longest.max(now - sent));
            }
        }
        (answered, longest)
    }

    #[test]
    fn a_flood_keeps_the_server_busy_with_a_queue_as_long_as_the_trip() {
        assert!(flood(Window::for_requests(), 2000).1 > 100_000);
        for trip in [2000, 10_000, 50_000] {
            let (answered, longest) = flood(Window::with_a_short_queue(), trip);
            assert!(answered > 49_000 && longest < trip * 7 / 2, "{trip}: {answered}, {longest}");
        }
    }

    #[test]
    fn it_grows_again_after_a_stall() {
        let mut window = Window::for_requests();
        for took in [2000].into_iter().chain([2; 20]).map(Duration::from_millis) {
            while window.has_room() {
                window.take(BULK_PART);
            }
            for _ in 0..window.in_flight() / BULK_PART {
                window.complete(BULK_PART, took);
            }
        }
        assert!(window.limit > 16 << 20, "{}", window.limit);
    }
}
