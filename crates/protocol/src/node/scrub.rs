//! The background scrub's round of a node's groups. Its steps are those of `view/verify.rs`.

use std::time::Duration;

use crate::ids::GroupId;
use crate::tables::Map;
use crate::time::Instant;

pub(super) struct Scrub {
    group: GroupId,
    next_step: Instant,
    pause: Duration,
}

impl Scrub {
    pub(super) fn new(now: Instant, first: GroupId, pause: Duration) -> Scrub {
        Scrub { group: first, next_step: now + pause, pause }
    }

    /// The group that should take a step now, if it is time for one.
    pub(super) fn take_due(&mut self, now: Instant) -> Option<GroupId> {
        (now >= self.next_step).then(|| {
            self.next_step = now + self.pause;
            self.group
        })
    }

    /// That group has no more steps to take, or has gone.
    pub(super) fn move_on<T>(&mut self, groups: &Map<GroupId, T>) {
        let later = groups.get_index_of(&self.group).and_then(|done| groups.get_index(done + 1));
        self.group = later.or(groups.first()).map(|(group, _)| *group).unwrap_or_default();
    }
}
