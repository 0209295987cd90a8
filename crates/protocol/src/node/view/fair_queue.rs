//! Writes that wait to be admitted. Each volume has a line of its own, and the lines take turns.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::types::ids::VolumeId;

pub(super) struct FairQueue<T> {
    /// By volume, and then in order of arrival.
    waiting: BTreeMap<(VolumeId, u64), T>,
    arrivals: u64,
    served_last: VolumeId,
}

impl<T> Default for FairQueue<T> {
    fn default() -> FairQueue<T> {
        FairQueue { waiting: BTreeMap::new(), arrivals: 0, served_last: VolumeId::default() }
    }
}

impl<T> FairQueue<T> {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn push(&mut self, volume: VolumeId, item: T) {
        self.arrivals += 1;
        self.waiting.insert((volume, self.arrivals), item);
    }

    pub(super) fn pop(&mut self) -> Option<T> {
        let later =
            self.waiting.range((Bound::Excluded((self.served_last, u64::MAX)), Bound::Unbounded));
        let key = *later.chain(&self.waiting).next()?.0;
        self.served_last = key.0;
        self.waiting.remove(&key)
    }

    /// Takes the first of the line that was served last, so that it need not wait for another turn.
    pub(super) fn pop_again(&mut self) -> Option<T> {
        let line = (self.served_last, 0)..=(self.served_last, u64::MAX);
        let key = *self.waiting.range(line).next()?.0;
        self.waiting.remove(&key)
    }

    pub(super) fn into_items(self) -> impl Iterator<Item = T> {
        self.waiting.into_values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_line_does_not_keep_a_short_one_waiting() {
        let mut lines = FairQueue::default();
        for item in [10, 11, 12, 13, 20, 21, 30] {
            lines.push(VolumeId(item / 10), item);
        }
        assert!(std::iter::from_fn(|| lines.pop()).eq([10, 20, 30, 11, 21, 12, 13]));
    }

    #[test]
    fn a_line_can_keep_its_turn() {
        let mut lines = FairQueue::default();
        [10, 11, 20].into_iter().for_each(|item| lines.push(VolumeId(item / 10), item));
        let popped = [lines.pop(), lines.pop_again(), lines.pop_again(), lines.pop()];
        assert_eq!(popped, [Some(10), Some(11), None, Some(20)]);
    }
}
