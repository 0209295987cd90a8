//! How many bytes of requests the gateway may hold at once.
//!
//! Each group has a small share of its own, so that ordinary requests go on however many groups are
//! stalled. Beyond that it borrows from a pool, but only while it has borrowed less than remains.
//! So a stalled group takes about half the pool, a second half of the rest, and so on. A group's bulk
//! has an account of its own, so that it never keeps the same group's small requests out.

use std::collections::HashMap;

use twinsite_protocol::types::class::Class;
use twinsite_protocol::types::ids::GroupId;

/// It keeps 10 Gb/s busy for 50 ms, and 100 Mb/s can clear it before any request expires.
const POOL: u64 = 64 << 20;

const OWN_SHARE: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct MemoryBudget {
    lent: u64,
    held: HashMap<(GroupId, Class), u64>,
}

impl MemoryBudget {
    /// The pool does not ask how large a request is, so that small ones cannot starve a large one.
    pub(super) fn has_room(&self, group: GroupId, bytes: u64) -> bool {
        let held = self.held.get(&(group, Class::of(bytes))).copied().unwrap_or(0);
        held + bytes <= OWN_SHARE || borrowed(held) + self.lent < POOL
    }

    pub(super) fn take(&mut self, group: GroupId, bytes: u64) {
        let held = self.held.entry((group, Class::of(bytes))).or_default();
        self.lent += borrowed(*held + bytes) - borrowed(*held);
        *held += bytes;
    }

    pub(super) fn release(&mut self, group: GroupId, bytes: u64) {
        let held =
            self.held.get_mut(&(group, Class::of(bytes))).expect("only what was taken is released");
        self.lent -= borrowed(*held) - borrowed(*held - bytes);
        *held -= bytes;
        if *held == 0 {
            self.held.remove(&(group, Class::of(bytes)));
        }
    }
}

fn borrowed(held: u64) -> u64 {
    held.saturating_sub(OWN_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_groups_are_bounded_and_leave_room_for_others() {
        let mut memory_budget = MemoryBudget::default();
        for stalled in (1..100).map(GroupId) {
            while memory_budget.has_room(stalled, 1 << 20) {
                memory_budget.take(stalled, 1 << 20);
            }
            assert!(memory_budget.lent <= POOL + (1 << 20));
            assert!(
                memory_budget
                    .has_room(GroupId(0), if stalled.0 < 4 { 32 << 20 } else { OWN_SHARE })
            );
        }
        assert_eq!(memory_budget.held[&(GroupId(1), Class::Bulk)], POOL / 2 + (1 << 20));
    }

    #[test]
    fn one_stalled_group_leaves_room_whatever_the_size_of_its_requests() {
        for bytes in (1..=64).map(|halves| halves << 19) {
            let mut memory_budget = MemoryBudget::default();
            while memory_budget.has_room(GroupId(1), bytes) {
                memory_budget.take(GroupId(1), bytes);
            }
            assert!(
                memory_budget.has_room(GroupId(2), 32 << 20)
                    && memory_budget.has_room(GroupId(1), 4096)
            );
        }
    }
}
