//! Notices when a shard's writes have stood still, as they do in any outage that holds them up.

use super::UNCHECKED_WAIT_MAX;
use crate::types::time::Instant;

/// A shard that has no writes stands still too.
#[derive(Default)]
pub(super) struct Stalls {
    last_commit: Option<Instant>,
    last_end: Instant,
}

impl Stalls {
    pub(super) fn note_commit(&mut self, now: Instant) {
        (self.last_end, self.last_commit) = (self.last(now), Some(now));
    }

    /// The last moment of the latest stall.
    pub(super) fn last(&self, now: Instant) -> Instant {
        let goes_on = self.last_commit.is_some_and(|it| now.since(it) <= UNCHECKED_WAIT_MAX);
        if goes_on { self.last_end } else { now }
    }
}
