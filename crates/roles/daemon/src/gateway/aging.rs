//! Keeps a request that would shut its line from passing much older ones.
//!
//! Connections take turns, a request at a time. Beside a host that keeps writing 32 MiB, one with a
//! queue of smaller writes would get a turn every few seconds, and its queue would run out of time.

use std::time::{Duration, Instant};

/// Requests that came closer together than this are not told apart.
const AGE_MARGIN: Duration = Duration::from_millis(500);

/// Long enough for a connection that has had its turn to come back with its next request.
const REMEMBER_FOR: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default)]
pub(super) struct Aging {
    /// When the oldest request that has lately been seen came, and when it was last seen.
    oldest: Option<(Instant, Instant)>,
}

impl Aging {
    pub(super) fn see(&mut self, now: Instant, since: Instant) {
        if self.oldest_at(now).is_none_or(|oldest| since <= oldest) {
            self.oldest = Some((since, now));
        }
    }

    pub(super) fn has_much_older(&self, now: Instant, since: Instant) -> bool {
        self.oldest_at(now).is_some_and(|oldest| oldest + AGE_MARGIN < since)
    }

    fn oldest_at(&self, now: Instant) -> Option<Instant> {
        self.oldest.filter(|(_, seen)| now < *seen + REMEMBER_FOR).map(|(oldest, _)| oldest)
    }
}
