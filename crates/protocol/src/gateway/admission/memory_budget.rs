//! Limits the bytes of requests that the gateway holds in memory.
//!
//! Each group has a small reserved share, so that its small requests proceed however many other
//! groups are stalled. Beyond that share, a group borrows from a common pool, but only while it has
//! borrowed less than remains there (a dynamic threshold, as in a switch's shared buffer). One
//! stalled group therefore takes about half the pool, a second takes half of the rest, and so on. A
//! group's large and small requests are counted separately, so the large cannot block the small.

use crate::types::class::Class;
use crate::types::ids::GroupId;
use crate::util::tables::Map;

/// The size of the common pool in bytes. It keeps a 10 Gb/s link busy for 50 ms, and a 100 Mb/s
/// link can drain it before any request times out.
const POOL: u64 = 64 << 20;

const OWN_SHARE: u64 = 256 << 10;

/// The bytes that each group and class holds, and the total that they have borrowed from the pool.
#[derive(Default)]
pub(super) struct MemoryBudget {
    lent: u64,
    held: Map<(GroupId, Class), u64>,
}

impl MemoryBudget {
    /// Whether a request of `bytes` may be admitted. The test for the pool ignores the request's
    /// size, so that small requests cannot starve a large one.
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
            self.held.swap_remove(&(group, Class::of(bytes)));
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
