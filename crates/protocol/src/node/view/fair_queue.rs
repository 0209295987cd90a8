//! A round-robin queue for writes that wait to be admitted to the log.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::types::ids::VolumeId;

/// A first-in, first-out queue for each volume. The volumes are served in turn.
pub(super) struct FairQueue<T> {
    /// The items, ordered by volume and then by arrival.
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

    /// Pops another item of the volume that was served last, without moving on to the next volume.
    pub(super) fn pop_again(&mut self) -> Option<T> {
        let keys = (self.served_last, 0)..=(self.served_last, u64::MAX);
        let key = *self.waiting.range(keys).next()?.0;
        self.waiting.remove(&key)
    }

    pub(super) fn extract_if(&mut self, leaves: impl Fn(&T) -> bool) -> impl Iterator<Item = T> {
        self.waiting.extract_if(.., move |_, item| leaves(item)).map(|(_, item)| item)
    }

    pub(super) fn into_items(self) -> impl Iterator<Item = T> {
        self.waiting.into_values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_queue_does_not_delay_a_short_one() {
        let mut queue = FairQueue::default();
        for item in [10, 11, 12, 13, 20, 21, 30] {
            queue.push(VolumeId(item / 10), item);
        }
        assert!(std::iter::from_fn(|| queue.pop()).eq([10, 20, 30, 11, 21, 12, 13]));
    }

    #[test]
    fn a_volume_can_keep_its_turn() {
        let mut queue = FairQueue::default();
        [10, 11, 20].into_iter().for_each(|item| queue.push(VolumeId(item / 10), item));
        let popped = [queue.pop(), queue.pop_again(), queue.pop_again(), queue.pop()];
        assert_eq!(popped, [Some(10), Some(11), None, Some(20)]);
    }
}
