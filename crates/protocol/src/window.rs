//! A cap on bytes in flight that follows the speed of whatever lies behind it.

use std::ops::RangeInclusive;
use std::time::Duration;

const RESERVE: u64 = 4 << 20;

/// A third of the time in which a write expires.
const STALE: Duration = Duration::from_millis(500);

/// It grows while it is in use and answers are prompt, and shrinks while they are late, so that a
/// slow link or disk gets a short queue instead of requests that expire in a long one.
///
/// What lies behind it may serve in turns, so that most answers are prompt while one busy volume's
/// line grows without end. So a **stale** answer shrinks it much faster, and bars growth until a
/// whole window has been prompt.
pub(crate) struct Window {
    in_flight: u64,
    limit: u64,
    bounds: RangeInclusive<u64>,
    prompt: Duration,
    /// The bytes that must yet be answered promptly before it may grow.
    probation: u64,
}

impl Window {
    pub(crate) fn new(bounds: RangeInclusive<u64>, prompt: Duration) -> Window {
        Window { in_flight: 0, limit: *bounds.start(), bounds, prompt, probation: 0 }
    }

    /// The window for hosts' requests.
    pub(crate) fn for_requests() -> Window {
        Window::new(1 << 20..=32 << 20, Duration::from_millis(150))
    }

    pub(crate) fn in_flight(&self) -> u64 {
        self.in_flight
    }

    pub(crate) fn has_room(&self) -> bool {
        self.in_flight < self.limit
    }

    /// A `use_reserve` user may go a little beyond the limit, so that one which is stuck with the whole
    /// window does not stop the others.
    pub(crate) fn has_room_for(&self, use_reserve: bool) -> bool {
        self.in_flight < self.limit + if use_reserve { RESERVE } else { 0 }
    }

    pub(crate) fn take(&mut self, bytes: u64) {
        self.in_flight += bytes;
    }

    /// Gives back bytes whose fate says nothing about speed.
    pub(crate) fn cancel(&mut self, bytes: u64) {
        self.in_flight = self.in_flight.checked_sub(bytes).expect("more given back than taken");
    }

    pub(crate) fn complete(&mut self, bytes: u64, took: Duration) {
        if took > STALE {
            self.limit = self.limit.saturating_sub(4 * bytes);
            self.probation = self.limit;
        } else if took > self.prompt {
            self.limit = self.limit.saturating_sub(bytes / 2);
        } else if self.probation > 0 {
            self.probation = self.probation.saturating_sub(bytes);
        } else if self.in_flight * 2 > self.limit {
            self.limit += bytes;
        }
        self.limit = self.limit.clamp(*self.bounds.start(), *self.bounds.end());
        self.cancel(bytes);
    }
}

/// What a request with this much data counts for. Even an empty one takes room.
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

    /// One volume takes whatever room there is, and has one turn in ten. A turn is a millisecond.
    /// What expires is sent again, the oldest first.
    #[test]
    fn prompt_answers_to_others_do_not_make_a_busy_volume_s_writes_expire_for_ever() {
        let (mut window, mut line) = (Window::for_requests(), VecDeque::new());
        let mut turned_back = BinaryHeap::new();
        for now in 0..30_000 {
            while window.has_room() {
                window.take(BULK_PART);
                line.push_back((turned_back.pop().map_or(now, |Reverse(first)| first), now));
            }
            if now % 10 > 0 {
                window.take(BULK_PART);
                window.complete(BULK_PART, Duration::from_millis(1));
                continue;
            }
            while let Some((first, sent)) = line.pop_front() {
                assert!(now - first < 7500, "one that was first sent at {first} ms has failed");
                let took = Duration::from_millis(now - sent);
                window.complete(BULK_PART, took);
                if took < REQUEST_LIFE {
                    break;
                }
                turned_back.push(Reverse(first));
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
