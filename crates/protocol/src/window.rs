//! A congestion window: a limit on bytes in flight that adapts to the latency of the answers.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The bytes by which a user with nothing in flight may exceed the limit.
const RESERVE: u64 = 4 << 20;

/// An answer that takes longer than this is very late. It is a third of a write's lifetime.
const VERY_LATE: Duration = Duration::from_millis(500);

/// The longest target latency that makes few answers very late.
const UNHURRIED: Duration = Duration::from_millis(350);

/// A request and its answer that spend longer than this between two processes of one site have queued for a lane.
/// A disturbed machine causes shorter delays without any queue.
const TRANSIT_MAX: Duration = Duration::from_millis(20);

/// So many bytes keep full lanes busy, in large batches. Any more only leave the processors' caches while they
/// wait in the sockets, which makes each dearer. See `journal/a-window-for-full-lanes.md`.
const FULL_LANES_LIMIT: u64 = 4 << 20;

/// A window grows beyond that only while less than one part in so many of its bytes have queued.
const QUEUED_ONE_IN: u64 = 16;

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
}

impl Window {
    pub(crate) fn new(bounds: RangeInclusive<u64>, target_latency: Duration) -> Window {
        Window { in_flight: 0, limit: *bounds.start(), bounds, target_latency, recovery_bytes: 0 }
    }

    /// The window for hosts' requests.
    pub(crate) fn for_requests() -> Window {
        Window::new(1 << 20..=32 << 20, Duration::from_millis(150))
    }

    pub(crate) fn in_flight(&self) -> u64 {
        self.in_flight
    }

    pub(crate) fn limit(&self) -> u64 {
        self.limit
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
        self.in_flight += bytes;
    }

    /// Releases bytes without taking a latency sample.
    pub(crate) fn cancel(&mut self, bytes: u64) {
        self.in_flight = self.in_flight.checked_sub(bytes).expect("more bytes released than taken");
    }

    /// Notes how long a request that is about to be completed has spent on its way to a near node and back. A slow
    /// disk or a long link adds nothing to that time, so they still get the large window that they need.
    pub(crate) fn note_transit(&mut self, bytes: u64, transit: Duration) {
        if transit > TRANSIT_MAX && self.limit >= FULL_LANES_LIMIT {
            self.limit = FULL_LANES_LIMIT.max(self.limit - bytes);
            self.recovery_bytes = self.recovery_bytes.max(QUEUED_ONE_IN * bytes);
        }
    }

    /// Releases bytes whose answer took `took`, and adjusts the limit.
    pub(crate) fn complete(&mut self, bytes: u64, took: Duration) {
        self.adjust(bytes, took, self.target_latency);
    }

    /// The same for an answer that has a `target` of its own, if that is the shorter.
    pub(crate) fn complete_within(&mut self, bytes: u64, took: Duration, target: Duration) {
        self.adjust(bytes, took, self.target_latency.min(target));
    }

    /// The same for a request that has queued where it delays no small one, and so only must not expire.
    pub(crate) fn complete_unhurried(&mut self, bytes: u64, took: Duration) {
        self.adjust(bytes, took, UNHURRIED);
    }

    fn adjust(&mut self, bytes: u64, took: Duration, target: Duration) {
        if took > VERY_LATE {
            self.limit = self.limit.saturating_sub(4 * bytes);
            self.recovery_bytes = self.limit;
        } else if took > target {
            self.limit = self.limit.saturating_sub(bytes / 2);
        } else if self.recovery_bytes > 0 {
            self.recovery_bytes = self.recovery_bytes.saturating_sub(bytes);
        } else if self.in_flight * 2 > self.limit {
            self.limit += bytes;
        }
        self.limit = self.limit.clamp(*self.bounds.start(), *self.bounds.end());
        self.cancel(bytes);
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
