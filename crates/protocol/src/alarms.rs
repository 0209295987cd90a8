//! Wake-up calls for the few groups that are waiting for something. An idle group has none.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::ids::GroupId;
use crate::time::Instant;

/// Keeps each group's earliest alarm. A group that wakes sets again whatever it still needs.
#[derive(Default)]
pub(crate) struct Alarms {
    by_time: BTreeSet<(Instant, GroupId)>,
    by_group: FxHashMap<GroupId, Instant>,
}

impl Alarms {
    pub(crate) fn set(&mut self, group: GroupId, at: Instant) {
        if self.by_group.get(&group).is_some_and(|earlier| *earlier <= at) {
            return;
        }
        if let Some(later) = self.by_group.insert(group, at) {
            self.by_time.remove(&(later, group));
        }
        self.by_time.insert((at, group));
    }

    pub(crate) fn cancel(&mut self, group: GroupId) {
        if let Some(at) = self.by_group.remove(&group) {
            self.by_time.remove(&(at, group));
        }
    }

    pub(crate) fn pop_due(&mut self, now: Instant) -> Option<GroupId> {
        self.by_time.first().filter(|(at, _)| *at <= now)?;
        let (_, group) = self.by_time.pop_first()?;
        self.by_group.remove(&group);
        Some(group)
    }
}
