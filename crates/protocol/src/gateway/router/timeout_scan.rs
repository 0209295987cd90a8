//! A set that is scanned for timeouts. A large set is scanned over several ticks.

use std::hash::Hash;

use crate::util::tables::Set;

/// The least number of items that one tick visits, if the scan has that many left.
const BATCH_MIN: usize = 256;

/// The most ticks that one scan takes. Two scans fit between a request's deadline and the promised
/// 10 s.
const TICKS_PER_SCAN: usize = 8;

pub(super) struct TimeoutScan<T> {
    items: Set<T>,
    /// The items that the current scan has yet to visit.
    due: Vec<T>,
    /// How many items each tick of the current scan visits.
    batch_len: usize,
}

impl<T> Default for TimeoutScan<T> {
    fn default() -> TimeoutScan<T> {
        TimeoutScan { items: Set::default(), due: Vec::new(), batch_len: 0 }
    }
}

impl<T: Copy + Eq + Hash> TimeoutScan<T> {
    pub(super) fn insert(&mut self, item: T) {
        self.items.insert(item);
    }

    /// Visits this tick's batch of items, and removes those for which `stays` returns false.
    pub(super) fn visit(&mut self, mut stays: impl FnMut(T) -> bool) {
        if self.due.is_empty() {
            self.due.extend(&self.items);
            self.batch_len = self.due.len().div_ceil(TICKS_PER_SCAN).max(BATCH_MIN);
        }
        for item in self.due.drain(self.due.len().saturating_sub(self.batch_len)..) {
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
    fn a_scan_visits_every_item_once_however_many_there_are() {
        for (count, ticks) in [(BATCH_MIN, 1), (12_001, TICKS_PER_SCAN)] {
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
