//! How many bytes of requests the machine may have at once.
//!
//! A group gets more only while it holds less than remains free. So a stalled group takes half the
//! pool at most, a second half of the rest, and so on. Beside that, each has a small share of its
//! own, so that ordinary requests go on however many groups are stalled.

use std::collections::HashMap;

use twinsite_protocol::ids::GroupId;

/// With one largest request on top, still well below what a connection lets pile up.
const POOL: u64 = 128 << 20;

const OWN_SHARE: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Budget {
    total: u64,
    held: HashMap<GroupId, u64>,
}

impl Budget {
    /// The pool does not ask how large a request is, so that small ones cannot starve a large one.
    pub(super) fn has_room(&self, group: GroupId, bytes: u64) -> bool {
        let held = self.held.get(&group).copied().unwrap_or(0);
        held + bytes <= OWN_SHARE || held + self.total < POOL
    }

    pub(super) fn take(&mut self, group: GroupId, bytes: u64) {
        self.total += bytes;
        *self.held.entry(group).or_default() += bytes;
    }

    pub(super) fn release(&mut self, group: GroupId, bytes: u64) {
        self.total -= bytes;
        let held = self.held.get_mut(&group).expect("only what was taken is released");
        *held -= bytes;
        if *held == 0 {
            self.held.remove(&group);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_groups_are_bounded_and_leave_room_for_others() {
        let mut budget = Budget::default();
        for stalled in (1..100).map(GroupId) {
            while budget.has_room(stalled, 1 << 20) {
                budget.take(stalled, 1 << 20);
            }
            assert!(budget.total <= POOL);
            assert!(budget.has_room(GroupId(0), if stalled.0 < 4 { 32 << 20 } else { OWN_SHARE }));
        }
        assert_eq!(budget.held[&GroupId(1)], POOL / 2);
    }
}
