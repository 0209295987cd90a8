//! A round-robin queue for writes that wait to be admitted to the log.

use std::collections::VecDeque;

use crate::types::ids::VolumeId;

/// A first-in, first-out queue for each volume. The volumes are served in turn.
#[repr(C)]
pub(super) struct FairQueue<T> {
    len: usize,
    served_last: VolumeId,
    /// The item of a queue that has had only one since it was empty. That then touches no other memory.
    only: Option<(VolumeId, T)>,
    /// In the order of the volumes. None is empty.
    queues: Vec<(VolumeId, VecDeque<T>)>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> FairQueue<T> {
        FairQueue { only: None, queues: Vec::new(), len: 0, served_last: VolumeId::default() }
    }
}

impl<T> FairQueue<T> {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn find(&self, volume: VolumeId) -> Result<usize, usize> {
        self.queues.binary_search_by_key(&volume, |(volume, _)| *volume)
    }

    #[inline(always)]
    pub(super) fn push(&mut self, volume: VolumeId, item: T) {
        self.len += 1;
        match self.len {
            1 => self.only = Some((volume, item)),
            _ => self.push_behind(volume, item),
        }
    }

    #[inline(never)]
    fn push_behind(&mut self, volume: VolumeId, item: T) {
        for (volume, item) in self.only.take().into_iter().chain([(volume, item)]) {
            let at = self.find(volume).unwrap_or_else(|at| {
                self.queues.insert(at, (volume, VecDeque::with_capacity(1)));
                at
            });
            self.queues[at].1.push_back(item);
        }
    }

    #[inline(always)]
    pub(super) fn pop(&mut self) -> Option<T> {
        if let Some((volume, item)) = self.only.take() {
            (self.served_last, self.len) = (volume, 0);
            return Some(item);
        }
        let later = self.queues.partition_point(|(volume, _)| *volume <= self.served_last);
        self.served_last = self.queues.get(later).or(self.queues.first())?.0;
        self.pop_again()
    }

    /// Pops another item of the volume that was served last, without moving on to the next volume.
    pub(super) fn pop_again(&mut self) -> Option<T> {
        let item = match self.only.take_if(|(volume, _)| *volume == self.served_last) {
            Some((_, item)) => item,
            None => {
                let at = self.find(self.served_last).ok()?;
                let item = self.queues[at].1.pop_front()?;
                if self.queues[at].1.is_empty() {
                    self.queues.remove(at);
                }
                item
            }
        };
        self.len -= 1;
        Some(item)
    }

    pub(super) fn extract_if(&mut self, leaves: impl Fn(&T) -> bool) -> Vec<T> {
        let mut left = Vec::from_iter(self.only.take_if(|(_, it)| leaves(it)).map(|(_, it)| it));
        self.queues.retain_mut(|(_, queue)| {
            let (leaving, staying) = queue.drain(..).partition(&leaves);
            *queue = staying;
            left.extend(leaving);
            !queue.is_empty()
        });
        self.len -= left.len();
        left
    }

    pub(super) fn into_items(self) -> impl Iterator<Item = T> {
        let only = self.only.into_iter().map(|(_, item)| item);
        only.chain(self.queues.into_iter().flat_map(|(_, queue)| queue))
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
    fn many_volumes_leave_few_queues_behind() {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|item| queue.push(VolumeId(1 + item / 2), item));
        assert!(queue.extract_if(|item| item % 2 == 1).into_iter().eq((1..1000).step_by(2)));
        assert_eq!(queue.len(), 500);
        assert!(std::iter::from_fn(|| queue.pop()).eq((0..1000).step_by(2)));
        assert!(queue.is_empty() && queue.queues.is_empty());
    }

    #[test]
    fn a_volume_can_keep_its_turn() {
        let mut queue = FairQueue::default();
        [10, 11, 20].into_iter().for_each(|item| queue.push(VolumeId(item / 10), item));
        let popped = [queue.pop(), queue.pop_again(), queue.pop_again(), queue.pop()];
        assert_eq!(popped, [Some(10), Some(11), None, Some(20)]);
    }
}
