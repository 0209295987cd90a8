//! Graceful shutdown, which hands a node's groups over a limited number at a time.
//!
//! A group stalls from the proposal that removes this node until that proposal is active. If
//! thousands went together, each would wait for all the others' work.

use std::time::Duration;

use crate::types::ids::GroupId;
use crate::types::time::Instant;
use crate::util::tables::Map;

const UNDER_WAY_MAX: usize = 256;

/// How long a handover counts as under way. One that takes longer may never end, so the next
/// begins.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct Shutdown {
    waiting: Vec<GroupId>,
    under_way: Map<GroupId, Instant>,
}

impl Shutdown {
    pub(super) fn of(groups: impl Iterator<Item = GroupId>) -> Shutdown {
        // In a fixed order, nodes that stop together ask to leave a group at the same time, so that
        // it is handed to neither of them.
        let mut waiting: Vec<_> = groups.collect();
        waiting.sort();
        Shutdown { waiting, under_way: Map::default() }
    }

    pub(super) fn begin_next(&mut self, now: Instant) -> Option<GroupId> {
        let group = self.waiting.pop_if(|_| self.under_way.len() < UNDER_WAY_MAX)?;
        self.under_way.insert(group, now);
        Some(group)
    }

    pub(super) fn finish(&mut self, group: GroupId) {
        self.under_way.swap_remove(&group);
    }

    pub(super) fn pass_over_stragglers(&mut self, now: Instant) {
        self.under_way.retain(|_, began| now.since(*began) < HANDOVER_TIMEOUT);
    }

    pub(super) fn has_begun_all(&self) -> bool {
        self.waiting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_goes_when_another_is_done_or_overdue() {
        let mut shutdown = Shutdown::of((0..1000).map(GroupId));
        let begin = |it: &mut Shutdown, now| std::iter::from_fn(|| it.begin_next(now)).count();
        assert_eq!(begin(&mut shutdown, Instant(0)), UNDER_WAY_MAX);
        shutdown.finish(GroupId(999));
        assert_eq!(begin(&mut shutdown, Instant(1)), 1);
        shutdown.pass_over_stragglers(Instant(0) + HANDOVER_TIMEOUT);
        assert_eq!(begin(&mut shutdown, Instant(0) + HANDOVER_TIMEOUT), UNDER_WAY_MAX - 1);
        assert!(!shutdown.has_begun_all());
    }
}
