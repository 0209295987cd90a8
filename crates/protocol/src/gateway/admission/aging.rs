//! Keeps a large request, which would fill its flow's in-flight limit, from overtaking much older
//! ones.
//!
//! Connections are admitted in round robin, one request each. Without aging, a host that keeps
//! writing 32 MiB would let another connection admit only one small write every few seconds, and
//! that connection's queue would time out.

use std::time::Duration;

use crate::types::time::Instant;

/// A request counts as much older than another if it arrived more than this much earlier.
const AGE_MARGIN: Duration = Duration::from_millis(500);

/// How long the oldest request is remembered after it was last seen. This lets its connection
/// present the next request.
const REMEMBER_FOR: Duration = Duration::from_millis(100);

/// Tracks the oldest recent request of one flow.
#[derive(Clone, Copy, Default)]
pub(super) struct Aging {
    /// When the oldest recent request arrived, and when it was last seen.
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

    pub(super) fn longest_wait(&self, now: Instant) -> Duration {
        self.oldest_at(now).map_or(Duration::ZERO, |oldest| now.since(oldest))
    }

    fn oldest_at(&self, now: Instant) -> Option<Instant> {
        self.oldest.filter(|(_, seen)| now < *seen + REMEMBER_FOR).map(|(oldest, _)| oldest)
    }
}
