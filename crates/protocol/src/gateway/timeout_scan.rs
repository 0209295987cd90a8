//! A set whose items are looked in on at every tick, or every few ticks when there are many.

use std::hash::Hash;

use crate::util::tables::Set;

/// So many are visited at each tick in any case.
const SHARE_MIN: usize = 256;

/// How long a round may take. Two of them fit between a request's deadline and the promised 10 s.
const TICKS_PER_ROUND: usize = 8;

pub(super) struct TimeoutScan<T> {
    items: Set<T>,
    /// What is left of this round, and how much of it a tick takes.
    due: Vec<T>,
    share: usize,
}

impl<T> Default for TimeoutScan<T> {
    fn default() -> TimeoutScan<T> {
        TimeoutScan { items: Set::default(), due: Vec::new(), share: 0 }
    }
}

impl<T: Copy + Eq + Hash> TimeoutScan<T> {
    pub(super) fn insert(&mut self, item: T) {
        self.items.insert(item);
    }

    /// Visits this tick's share, and keeps those for which `stays` holds.
    pub(super) fn visit(&mut self, mut stays: impl FnMut(T) -> bool) {
        if self.due.is_empty() {
            self.due.extend(&self.items);
            self.share = self.due.len().div_ceil(TICKS_PER_ROUND).max(SHARE_MIN);
        }
        for item in self.due.drain(self.due.len().saturating_sub(self.share)..) {
            if !stays(item) {
                self.items.swap_remove(&item);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_visits_every_item_once_however_many_there_are() {
        for (count, ticks) in [(SHARE_MIN, 1), (12_001, TICKS_PER_ROUND)] {
            let (mut timeout_scan, mut visited) = (TimeoutScan::default(), Vec::new());
            (0..count).for_each(|item| timeout_scan.insert(item));
            for _ in 0..ticks {
                timeout_scan.visit(|item| {
                    visited.push(item);
                    item % 2 == 0
                });
            }
            visited.sort();
            assert!(visited.into_iter().eq(0..count));
            assert_eq!(timeout_scan.items.len(), count.div_ceil(2));
        }
    }
}
