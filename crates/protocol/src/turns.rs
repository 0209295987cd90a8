//! A queue that holds each item at most once.

use std::collections::{BTreeSet, VecDeque};

pub(crate) struct Turns<T> {
    order: VecDeque<T>,
    queued: BTreeSet<T>,
}

impl<T> Default for Turns<T> {
    fn default() -> Turns<T> {
        Turns { order: VecDeque::new(), queued: BTreeSet::new() }
    }
}

impl<T: Copy + Ord> Turns<T> {
    pub(crate) fn push(&mut self, item: T) {
        if self.queued.insert(item) {
            self.order.push_back(item);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        let item = self.order.pop_front()?;
        self.queued.remove(&item);
        Some(item)
    }
}
