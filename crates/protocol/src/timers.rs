//! A timer queue with at most one timer for each group. An idle group has none.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::types::ids::GroupId;
use crate::types::time::Instant;

/// Keeps only the earliest timer of each group. When that fires, the group must set any later timer
/// again.
///
/// Timers for the same instant fire in the order in which they were set. After a partition that is
/// the order of the groups in memory, which causes fewer cache misses than the order of their
/// random ids.
#[derive(Default)]
pub(crate) struct Timers {
    by_time: BTreeMap<Slot, GroupId>,
    by_group: FxHashMap<GroupId, Slot>,
    last_serial: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Slot {
    at: Instant,
    serial: u64,
}

impl Timers {
    pub(crate) fn set(&mut self, group: GroupId, at: Instant) {
        if self.by_group.get(&group).is_some_and(|earlier| earlier.at <= at) {
            return;
        }
        self.last_serial += 1;
        let slot = Slot { at, serial: self.last_serial };
        if let Some(later) = self.by_group.insert(group, slot) {
            self.by_time.remove(&later);
        }
        self.by_time.insert(slot, group);
    }

    pub(crate) fn cancel(&mut self, group: GroupId) {
        if let Some(slot) = self.by_group.remove(&group) {
            self.by_time.remove(&slot);
        }
    }

    /// When the first timer fires.
    pub(crate) fn next_due(&self) -> Instant {
        self.by_time.first_key_value().map_or(Instant(u64::MAX), |(slot, _)| slot.at)
    }

    pub(crate) fn pop_due(&mut self, now: Instant) -> Option<GroupId> {
        let group = self.by_time.first_entry().filter(|first| first.key().at <= now)?.remove();
        self.by_group.remove(&group);
        Some(group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_group_s_earliest_timer_fires_by_time_and_then_in_the_order_set() {
        let mut timers = Timers::default();
        for (group, at) in [(7, 9), (5, 2), (3, 2), (5, 3), (7, 1), (4, 2), (6, 2), (8, 4)] {
            timers.set(GroupId(group), Instant(at));
        }
        timers.cancel(GroupId(4));
        let mut fired = |now| Vec::from_iter(std::iter::from_fn(|| timers.pop_due(Instant(now))));
        assert_eq!(fired(3), [7, 5, 3, 6].map(GroupId));
        assert_eq!(fired(9), [GroupId(8)]);
    }
}
